// Element construction and number formatting. A string always becomes a text node, never markup.

/** @typedef {Node | string} Content */

/** @param {string} id @returns {HTMLElement} */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {string} className @param {Content[]} children @returns {HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {Element} parent @param {Element | null} element @returns {HTMLElement | undefined} The link or button in parent that does what element does. */
export function findEquivalent(parent, element) {
  if (!(element instanceof HTMLElement)) return undefined;
  if (element.isConnected) return element;
  const { panel, value, tag } = element.dataset;
  return [.../** @type {NodeListOf<HTMLElement>} */ (parent.querySelectorAll("[data-panel], [data-tag]"))]
    .find(({ dataset }) => dataset.panel === panel && dataset.value === value && dataset.tag === tag);
}

/**
 * Calls change. If that removes the focused element, the focus moves to its replacement, or else to parent.
 * @param {HTMLElement} parent @param {() => void} change
 */
export function preserveFocus(parent, change) {
  const focused = document.activeElement;
  change();
  if (!focused || focused.isConnected) return;
  parent.tabIndex = -1;
  (findEquivalent(parent, focused) ?? parent).focus({ preventScroll: true });
}

/**
 * Replaces the children of parent, keeping those that are unchanged, so that they keep their text
 * selection across polls.
 * @param {HTMLElement} parent @param {HTMLElement[]} children
 */
export function updateChildren(parent, children) {
  preserveFocus(parent, () => {
    children.forEach((child, index) => {
      const current = parent.children[index];
      if (!current) parent.append(child);
      else if (!current.isEqualNode(child)) current.replaceWith(child);
    });
    while (parent.children.length > children.length) parent.lastElementChild?.remove();
  });
}

/**
 * Returns a link that opens a panel. main.js handles its clicks.
 * @param {"node" | "transfer" | "account"} panel @param {string} value @param {string} [text] @returns {HTMLElement}
 */
export function createPanelLink(panel, value, text = value) {
  const link = createElement("a", "", text);
  link.setAttribute("href", `#${new URLSearchParams({ [panel]: value })}`);
  Object.assign(link.dataset, { panel, value });
  return link;
}

const numberFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

/** @param {number | bigint | null | undefined} value @returns {string} */
export function formatNumber(value) {
  return value == null ? "–" : numberFormat.format(value);
}

/** @param {number} count @param {string} noun @returns {string} */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * A node measures its lag from a peer's report, so one that is cut off or has just started has none.
 * @param {number} lagBlocks @param {number} lagMs @returns {string}
 */
export function formatLag(lagBlocks, lagMs) {
  if (lagBlocks === 0) return `lag ${formatNumber(lagMs)} ms`;
  return `${formatCount(lagBlocks, "block")} behind${lagMs > 0 ? `, lag ${formatNumber(lagMs)} ms` : ""}`;
}

/** @param {number} unixMs @returns {string} The local time, as HH:MM:SS. */
export function formatTime(unixMs) {
  return new Date(unixMs).toTimeString().slice(0, 8);
}

/** @param {Sample | undefined} sample @param {SeriesKey} key @returns {string} With ">" if the value is only the histogram's highest bound. */
export function formatSample(sample, key) {
  const isCapped = key === "p50_ms" ? sample?.is_p50_capped : key === "p99_ms" && sample?.is_p99_capped;
  return (isCapped ? "> " : "") + formatNumber(sample?.[key]);
}
