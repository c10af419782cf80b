// Fetches the server's documents and handles input. The URL fragment names the open panels, as
// #node=NAME&transfer=ID&account=INDEX@CURSOR, so a view can be bookmarked or sent.

import { AccountView } from "./account.js";
import { drawCharts } from "./charts.js";
import { createElement, findEquivalent, formatTime, getElement, updateChildren } from "./dom.js";
import { drawGrid, moveGridFocus } from "./grid.js";
import { createNodeDetail } from "./node.js";
import { drawSummary } from "./summary.js";
import { createTransferReport, isFinal } from "./transfer.js";

const FETCH_TIMEOUT_MS = 10_000;
const MAX_REFRESH_INTERVAL_MS = 1000;
/** After a final answer, only the list of the nodes' answers can change. */
const FINAL_REFRESH_INTERVAL_MS = 10_000;

const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));
const queryInput = /** @type {HTMLInputElement} */ (getElement("transfer-query"));
const filter = { tag: "", text: "" };
/** @type {Overview | undefined} */
let overview;
/** @type {{query: string, report: TransferReport, unixMs: number} | undefined} The look-up that the panel shows. */
let lookup;
let pendingLookupCount = 0;
/** The account panel is refreshed from this time on. A full page is refreshed rarely, since only the balance can change. */
let accountExpiryUnixMs = 0;
/** @type {AccountView | undefined} */
let accountView;
/** @type {Map<string, Element | null>} The element that opened each panel, which gets the focus back. */
const openers = new Map();

/** @param {string} path @param {Record<string, string>} [query] @returns {Promise<any>} */
async function fetchJSON(path, query) {
  const response = await fetch(query ? `${path}?${new URLSearchParams(query)}` : path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** @param {unknown} error @returns {string} */
function getMessage(error) {
  return error instanceof Error ? error.message.trim() : String(error);
}

/** @returns {URLSearchParams} */
function getOpenPanels() {
  return new URLSearchParams(location.hash.slice(1));
}

/** @param {string} panel @param {string} value The panel's subject, or "" to close it. */
function setPanel(panel, value) {
  const panels = getOpenPanels();
  if (value) panels.set(panel, value);
  else panels.delete(panel);
  history.pushState(null, "", `#${panels}`);
  const opener = document.activeElement;
  void (panel === "node" ? refreshNode() : panel === "account" ? refreshAccount() : refreshTransfer()).then(() => scrollToPanel(panel));
  redrawGrid();
  if (!value) {
    (findEquivalent(document.body, openers.get(panel) ?? null) ?? (panel === "node" ? filterInput : queryInput)).focus();
    return;
  }
  if (!getElement(panel).contains(opener)) openers.set(panel, opener === document.body ? null : opener);
  // A cell or an input keeps the focus, so that the next node or query is one key away.
  if (opener instanceof HTMLAnchorElement) getElement(panel).focus({ preventScroll: true });
}

/** @param {string} panel */
function scrollToPanel(panel) {
  if (!getElement(panel).hidden) getElement(panel).scrollIntoView({ block: "nearest" });
}

/** Shows the panels that the URL names. */
async function followURL() {
  redrawGrid();
  await Promise.all([refreshNode(), refreshTransfer(), refreshAccount()]);
  scrollToPanel("node");
  scrollToPanel("account");
  scrollToPanel("transfer");
}

/**
 * Fills container with what load returns for the panel's subject, or with its error.
 * @param {string} panel @param {HTMLElement} container @param {(value: string) => Promise<HTMLElement[]>} load
 */
async function refreshPanel(panel, container, load) {
  const value = getOpenPanels().get(panel) ?? "";
  getElement(panel).hidden = !value;
  if (container.dataset.subject !== value) {
    container.dataset.subject = value;
    updateChildren(container, [createElement("p", "muted", "Loading…")]);
  }
  if (!value) return;
  const children = await load(value).catch((error) => [createElement("p", "bad", getMessage(error))]);
  if (container.dataset.subject === value) updateChildren(container, children);
}

function refreshNode() {
  getElement("node-name").textContent = `Node ${getOpenPanels().get("node")}`;
  return refreshPanel("node", getElement("node-detail"), async (name) =>
    createNodeDetail(await fetchJSON("api/node", { name }), overview?.accepted_height ?? 0));
}

function refreshAccount() {
  return refreshPanel("account", getElement("account-report"), async (query) => {
    accountExpiryUnixMs = Date.now() + FINAL_REFRESH_INTERVAL_MS;
    const view = accountView = accountView?.query === query ? accountView : new AccountView(query, (query) => fetchJSON("api/account", { query }));
    try {
      return await view.refresh();
    } finally {
      if (!view.isFullPage) accountExpiryUnixMs = 0;
    }
  });
}

function refreshTransfer() {
  return refreshPanel("transfer", getElement("transfer-report"), async (query) => {
    if (lookup?.query !== query) lookup = undefined;
    pendingLookupCount++;
    try {
      /** @type {TransferReport} */
      const report = await fetchJSON("api/transfer", { query });
      // A final answer stays true while the network is down, or only a node that lacks its block answers. After a recovery it may be gone.
      const isUncertain = report.is_unavailable || (!isFinal(report) && !report.answers.some((answer) => answer.status === "unknown"));
      const current = lookup?.query === query && isFinal(lookup.report) && isUncertain ? lookup : { query, report, unixMs: Date.now() };
      if (query === getOpenPanels().get("transfer")) lookup = current;
      return createTransferReport(current.report);
    } finally {
      pendingLookupCount--;
      getElement("transfer-time").textContent = lookup ? `as of ${formatTime(lookup.unixMs)}` : "";
    }
  });
}

function redrawGrid() {
  drawGrid(overview?.nodes ?? [], filter, getOpenPanels().get("node"));
}

/** @param {string} problem Why the page is out of date, or "". */
function drawConnection(problem) {
  const polledAt = overview?.polled_at_unix_ms ? formatTime(overview.polled_at_unix_ms) : "";
  Object.assign(getElement("connection"), { className: `badge ${problem ? "bad" : "good"}`, textContent: `${problem ? "stale" : "live"} ${polledAt}` });
  Object.assign(getElement("error"), { hidden: !problem, textContent: problem });
  document.body.classList.toggle("stale", problem !== "");
}

async function refreshOverview() {
  try {
    /** @type {Overview} */
    const latest = await fetchJSON("api/overview");
    if (overview && latest.genesis_hash !== overview.genesis_hash) lookup = accountView = undefined;
    overview = latest;
    getElement("directory").textContent = latest.directory;
    drawConnection(latest.error ? `The network could not be read: ${latest.error}` : "");
    drawSummary(latest);
    drawCharts(latest);
    redrawGrid();
    void refreshNode();
    if (Date.now() >= accountExpiryUnixMs) void refreshAccount();
    const isCurrent = lookup && isFinal(lookup.report) && lookup.query === getOpenPanels().get("transfer") && Date.now() - lookup.unixMs < FINAL_REFRESH_INTERVAL_MS;
    if (pendingLookupCount === 0 && !isCurrent) void refreshTransfer();
  } catch (error) {
    drawConnection(`snownet dashboard does not answer (${getMessage(error)}). Retrying.`);
  }
}

async function refreshContinuously() {
  await refreshOverview();
  void followURL(); // The grid now has its height, so the panels stay where they are scrolled to.
  for (;;) {
    const intervalMs = Math.min(overview?.poll_interval_ms ?? Infinity, MAX_REFRESH_INTERVAL_MS);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
    if (!document.hidden || !overview) await refreshOverview();
  }
}

document.addEventListener("click", (event) => {
  const target = /** @type {Element} */ (event.target).closest("[data-panel], [data-tag]");
  if (!(target instanceof HTMLElement) || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  const { panel, value = "", tag = "" } = target.dataset;
  if (panel) return setPanel(panel, value);
  filter.tag = filter.tag === tag ? "" : tag;
  redrawGrid();
});
filterInput.addEventListener("input", () => {
  filter.text = filterInput.value;
  redrawGrid();
});
filterInput.addEventListener("keydown", (event) => {
  const name = filterInput.value.trim();
  if (event.key === "Enter" && overview?.nodes?.some((node) => node.name === name)) setPanel("node", name);
});
getElement("transfer-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = queryInput.value.trim();
  // A number may also be a customer's name, whereas the panel's own links hold indexes.
  if (/^(\d{1,10}|(index|name):.+)$/.test(query)) setPanel("account", `search:${query}`);
  else setPanel("transfer", query);
});
getElement("grid").addEventListener("keydown", moveGridFocus);
getElement("close-node").addEventListener("click", () => setPanel("node", ""));
getElement("close-transfer").addEventListener("click", () => setPanel("transfer", ""));
getElement("close-account").addEventListener("click", () => setPanel("account", ""));
window.addEventListener("popstate", () => void followURL());

void refreshContinuously();
