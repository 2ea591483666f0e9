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
  return value.toLocaleString("en", options) + unit.replace(" ", "\u00a0");
}

export function formatPercent(ratio, digitCount = 0) {
  return formatNumber(ratio === null ? null : ratio * 100, digitCount, "%");
}

export function formatTime(unixSeconds) {
  return new Date(unixSeconds * 1000).toLocaleTimeString("en-GB", { timeZone: "UTC" });
}

// The value is interpolated within a histogram's bucket.
export const formatTtft = (seconds) => (seconds === null ? "–" : `≈${seconds.toPrecision(seconds < 100 ? 2 : 3)}\u00a0s`);

// Children that have not changed stay in the document, with their focus, selection and scroll position.
export function updateChildren(parent, children) {
  const unused = [...parent.childNodes];
  const nodes = children.map((child) => {
    const index = unused.findIndex((node) => node.isEqualNode(child));
    return index < 0 ? child : unused.splice(index, 1)[0];
  });
  for (const node of unused) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

// An element whose figures change every second is held while its text is selected.
export function updateUnlessSelected(id, children) {
  const selection = getSelection();
  if (selection.isCollapsed || !selection.containsNode(getElement(id), true)) updateChildren(getElement(id), children);
}

export const setText = (id, text) => updateUnlessSelected(id, [new Text(text)]);

export const isTtftMissed = (traffic, targetS) => targetS !== null && traffic.ttft_p99_s > targetS;
