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

function updateNode(node, source) {
  if (node instanceof Text) {
    node.data = source.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes) node.setAttribute(name, value);
  updateChildren(node, [...source.childNodes]);
}

// Descendants that have not changed stay in the document, with their focus, selection and scroll position.
export function updateChildren(parent, children) {
  const unused = [...parent.childNodes];
  const takeUnused = (predicate) => {
    const index = unused.findIndex(predicate);
    return index < 0 ? null : unused.splice(index, 1)[0];
  };
  const equalNodes = children.map((child) => takeUnused((node) => node.isEqualNode(child)));
  const nodes = children.map((child, index) => {
    if (equalNodes[index]) return equalNodes[index];
    const node = takeUnused(({ nodeName }) => nodeName === child.nodeName);
    if (node) updateNode(node, child);
    return node ?? child;
  });
  for (const node of unused) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

export const setText = (id, text) => updateChildren(getElement(id), [new Text(text)]);

// group is one of ServiceStatus.unknown_figures. source is a status or a sample of the history.
export const isUnknown = (source, group) => source.unknown_figures.includes(group);

export const isTtftMissed = (traffic, targetS) => targetS !== null && traffic.ttft_p99_s > targetS;
