// Formatting, and creation of elements. Every value from the controller is inserted as text.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function formatNumber(value, digitCount = 0, unit = "") {
  if (value === null) return "–";
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value.toLocaleString("en", options) + unit;
}

export function formatPercent(ratio, digitCount = 0) {
  return formatNumber(ratio === null ? null : ratio * 100, digitCount, "%");
}

export function formatTime(unixSeconds) {
  return new Date(unixSeconds * 1000).toLocaleTimeString("en-GB");
}

export const isTtftMissed = (traffic, targetS) => targetS !== null && traffic.ttft_p99_s > targetS;
