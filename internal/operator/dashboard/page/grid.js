// The grid of nodes by site and host, and its legend. A poll updates only the cells that changed.

import { createElement, formatCount, formatLag, formatNumber, getElement, preserveFocus, updateChildren } from "./dom.js";

/** A serving node that lags this much is marked. At 1,500 ms it reports itself as lagging. */
const MARKED_LAG_MS = 500;
/** A site with more hosts shows their names only in tooltips. */
const MAX_LABELED_HOSTS = 24;
/** Up to this many nodes, each cell shows its node's name. */
const MAX_LABELED_NODES = 150;

/**
 * The states of a cell. Each has a symbol here and a color in dashboard.css.
 * @type {Record<string, {symbol: string, label: string}>}
 */
const CELL_STATES = {
  serving: { symbol: "", label: "serving" },
  behind: { symbol: "•", label: `serving, lag ≥ ${MARKED_LAG_MS} ms` },
  joining: { symbol: "J", label: "joining" },
  lagging: { symbol: "L", label: "lagging" },
  catching_up: { symbol: "C", label: "catching up" },
  stalled: { symbol: "S", label: "stalled" },
  stopping: { symbol: "R", label: "restarting or stopping" },
  draining: { symbol: "D", label: "draining" },
  diverged: { symbol: "!", label: "diverged" },
  unreachable: { symbol: "?", label: "unreachable" },
  stopped: { symbol: "×", label: "stopped" },
};

/** @type {Map<string, HTMLElement>} The cells by node name, in the order of the grid. */
const cells = new Map();
/** The names, sites and hosts that the cells were laid out for. */
let layoutKey = "";

/** @param {NodeSummary} node @returns {string} A key of CELL_STATES. */
function getCellState(node) {
  if (node.health === "serving" && node.lag_ms >= MARKED_LAG_MS) return "behind";
  return Object.hasOwn(CELL_STATES, node.health) ? node.health : "unreachable";
}

/** @param {NodeSummary} node @returns {string[]} The legend entries that select node. */
function listTags(node) {
  return [`state:${getCellState(node)}`, `release:${node.release}`, ...(node.partitioned ? ["partitioned"] : [])];
}

/** @param {string} state A health value or a key of CELL_STATES. @returns {HTMLElement} */
export function createSwatch(state) {
  const swatch = createElement("span", "cell");
  Object.assign(swatch.dataset, { state, symbol: CELL_STATES[state]?.symbol ?? "" });
  return swatch;
}

const collator = new Intl.Collator("en", { numeric: true });

/** @param {NodeSummary[]} nodes @param {"site" | "host" | "release"} field @returns {[string, NodeSummary[]][]} */
function groupNodes(nodes, field) {
  return [...Map.groupBy(nodes, (node) => node[field])].sort(([a], [b]) => collator.compare(a, b));
}

/** @param {string} host @param {NodeSummary[]} nodes @param {boolean} isLabeled @returns {HTMLElement} */
function createHost(host, nodes, isLabeled) {
  const hostCells = nodes.map((node) => {
    const cell = createElement("button", "cell", createElement("span", "name", node.name));
    Object.assign(cell.dataset, { panel: "node", value: node.name });
    cells.set(node.name, cell);
    return cell;
  });
  const label = isLabeled ? [createElement("div", "host-name", host)] : [];
  return createElement("div", "host", ...label, createElement("div", "cells", ...hostCells));
}

/** @param {NodeSummary[]} nodes */
function layOutGrid(nodes) {
  cells.clear();
  const grid = getElement("grid");
  grid.classList.toggle("labeled", nodes.length <= MAX_LABELED_NODES);
  grid.replaceChildren(...groupNodes(nodes, "site").map(([site, siteNodes]) => {
    const hosts = groupNodes(siteNodes, "host");
    const hostElements = hosts.map(([host, hostNodes]) => createHost(host, hostNodes, host !== "local" && hosts.length <= MAX_LABELED_HOSTS));
    const size = createElement("small", "", `${formatCount(siteNodes.length, "node")} on ${formatCount(hosts.length, "host")}`);
    return createElement("div", "site", createElement("h3", "", site, " ", size), createElement("div", "hosts", ...hostElements));
  }));
}

/** @param {NodeSummary[]} nodes @param {string} selectedTag */
function drawLegend(nodes, selectedTag) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const tag of nodes.flatMap(listTags)) counts.set(tag, (counts.get(tag) ?? 0) + 1);
  /** @param {string} tag @param {(Node | string)[]} content */
  const createEntry = (tag, ...content) => {
    const entry = createElement("button", counts.has(tag) ? "" : "muted", ...content, createElement("b", "", formatNumber(counts.get(tag) ?? 0)));
    entry.dataset.tag = tag;
    entry.ariaPressed = String(tag === selectedTag);
    return entry;
  };
  const releases = groupNodes(nodes, "release").map(([release]) => release).filter(Boolean);
  updateChildren(getElement("legend"), [
    ...Object.entries(CELL_STATES).map(([state, { label }]) => createEntry(`state:${state}`, createSwatch(state), label)),
    createEntry("partitioned", createElement("span", "cell partitioned"), "partitioned or slowed"),
    ...releases.map((release) => createEntry(`release:${release}`, `release ${release}`)),
  ]);
}

/** @param {HTMLElement} element @param {Record<string, string>} attributes */
function updateAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  }
}

/**
 * Draws nodes, and dims those that lack the filter's tag or text.
 * @param {NodeSummary[]} nodes @param {{tag: string, text: string}} filter @param {string | null} selectedName
 */
export function drawGrid(nodes, filter, selectedName) {
  const nextLayoutKey = JSON.stringify(nodes.map((node) => [node.name, node.site, node.host]));
  if (nextLayoutKey !== layoutKey) {
    layoutKey = nextLayoutKey;
    preserveFocus(getElement("grid"), () => layOutGrid(nodes));
  }
  // The legend has no entry for a release that no node runs, so nothing else could clear its filter.
  if (filter.tag.startsWith("release:") && !nodes.some((node) => listTags(node).includes(filter.tag))) filter.tag = "";
  // The grid is one tab stop, and the arrow keys move inside it.
  const tabStop = cells.get(selectedName ?? "") ?? cells.values().next().value;
  const text = filter.text.trim().toLowerCase();
  let matchCount = 0;
  for (const node of nodes) {
    const cell = /** @type {HTMLElement} */ (cells.get(node.name));
    const state = getCellState(node);
    const isMatch = (!filter.tag || listTags(node).includes(filter.tag)) &&
      [node.name, node.site, node.host, node.release].some((value) => value.toLowerCase().includes(text));
    matchCount += Number(isMatch);
    const lag = state === "stopped" || state === "unreachable" ? "" : `, ${formatLag(node.lag_blocks, node.lag_ms)}`;
    const description = `${node.name}: ${node.health}${node.partitioned ? ", partitioned or slowed" : ""}${lag}\n` +
      `site ${node.site}, host ${node.host}, release ${node.release || "unknown"}`;
    updateAttributes(cell, {
      class: `cell${node.partitioned ? " partitioned" : ""}${isMatch ? "" : " dimmed"}`,
      "data-state": state, "data-symbol": CELL_STATES[state].symbol, title: description, "aria-label": description,
      "aria-current": String(node.name === selectedName), tabindex: cell === tabStop ? "0" : "-1",
    });
  }
  getElement("match-count").textContent = filter.tag || text ? `${formatNumber(matchCount)} of ${formatNumber(nodes.length)} match` : "by site and host";
  drawLegend(nodes, filter.tag);
}

/** Moves the focus to the previous or next cell that matches the filter. @param {KeyboardEvent} event */
export function moveGridFocus(event) {
  const step = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1 }[event.key];
  if (!step) return;
  event.preventDefault();
  const candidates = [...cells.values()].filter((cell) => cell === event.target || !cell.classList.contains("dimmed"));
  candidates[candidates.findIndex((cell) => cell === event.target) + step]?.focus();
}
