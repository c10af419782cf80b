// The headline values, the outliers and the recent conflicts.

import { createElement, createPanelLink, formatCount, formatNumber, formatSample, getElement, updateChildren } from "./dom.js";
import { createSwatch } from "./grid.js";

const MAX_OUTLIER_GROUPS = 8;
const MAX_LISTED_NAMES = 6;
const POINTER_PAUSE_MS = 1500;

/** The time until which the conflicts stay as they are, because the pointer has moved over them. */
let conflictsPausedUntil = 0;
getElement("conflicts").addEventListener("pointermove", () => { conflictsPausedUntil = performance.now() + POINTER_PAUSE_MS; });

/** @param {string} label @param {string} value @param {string} note @param {string} [className] */
function createStatistic(label, value, note, className = "") {
  return createElement("div", "card", createElement("dt", "", label), createElement("dd", className, value, " ", createElement("small", "", note)));
}

/** @param {Overview} overview */
function drawStatistics(overview) {
  const nodes = overview.nodes ?? [];
  const servingCount = nodes.filter((node) => node.health === "serving" || node.health === "joining").length;
  const sample = overview.samples?.at(-1);
  updateChildren(getElement("statistics"), [
    createStatistic("Nodes serving", formatNumber(servingCount), `of ${formatNumber(nodes.length)}`,
      servingCount === nodes.length ? "good" : servingCount >= 0.8 * nodes.length ? "warning" : "bad"),
    createStatistic("Accepted height", formatNumber(overview.accepted_height),
      overview.is_height_stale ? "no node reports it now" : overview.proposer && `proposer ${overview.proposer}`),
    createStatistic("Accepted transfers", formatNumber(sample?.accepted_per_second), "a second"),
    createStatistic("Latency p50 / p99", `${formatSample(sample, "p50_ms")} / ${formatSample(sample, "p99_ms")}`, "ms"),
    createStatistic("Pending transfers", formatNumber(overview.is_height_stale ? null : overview.pending_transfers), ""),
  ]);
}

/** @param {OutlierGroup} group @returns {HTMLElement} */
function createOutlier(group) {
  const links = group.nodes.slice(0, MAX_LISTED_NAMES).flatMap((name) => [createPanelLink("node", name), " "]);
  const unlistedCount = group.nodes.length - MAX_LISTED_NAMES;
  const site = group.sites.length === 1 ? group.sites[0] : formatCount(group.sites.length, "site");
  const host = group.hosts.length === 1 ? group.hosts[0] : formatCount(group.hosts.length, "host");
  return createElement("div", "outlier",
    createSwatch(group.health), " ", createElement("b", "", `${formatNumber(group.nodes.length)} ${group.health.replace("_", " ")}`), " ",
    createElement("small", "", host === "local" ? site : `${site}, ${host}`),
    createElement("div", "muted", group.reason),
    createElement("div", "", ...links, unlistedCount > 0 ? `and ${formatNumber(unlistedCount)} more` : ""));
}

/** @param {OutlierGroup[]} groups */
function drawOutliers(groups) {
  // The server sorts by size, but one diverged node matters more than any number of slow ones.
  const sorted = groups.toSorted((a, b) => Number(b.health === "diverged") - Number(a.health === "diverged"));
  const entries = sorted.slice(0, MAX_OUTLIER_GROUPS).map(createOutlier);
  if (groups.length === 0) entries.push(createElement("div", "muted", "No node needs attention."));
  if (groups.length > MAX_OUTLIER_GROUPS) {
    entries.push(createElement("div", "muted", `${formatCount(groups.length - MAX_OUTLIER_GROUPS, "smaller group")} not shown. Run snownet status.`));
  }
  updateChildren(getElement("outliers"), entries);
}

/** @param {string[]} ids Transfer IDs: 8 bytes of the genesis hash, from (4), to (4), amount (8), nonce (8) and any reference (8). */
function drawConflicts(ids) {
  const list = getElement("conflicts");
  // Under load the list changes at every poll, which would move a link away from the pointer.
  if (performance.now() < conflictsPausedUntil || list.matches(":has(:focus-visible)")) return;
  const entries = ids.filter((id) => /^[0-9a-f]{64}([0-9a-f]{16})?$/.test(id)).reverse().map((id) =>
    createElement("div", "", createPanelLink("transfer", id, `account ${BigInt(`0x${id.slice(16, 24)}`)}, nonce ${BigInt(`0x${id.slice(48, 64)}`)}`)));
  updateChildren(list, entries.length > 0 ? entries : [createElement("div", "muted", "No node reports a nonce conflict.")]);
}

/** @param {Overview} overview */
export function drawSummary(overview) {
  const advice = overview.advice ?? [];
  getElement("advice").hidden = advice.length === 0;
  updateChildren(getElement("advice"), advice.map((sentence) => createElement("p", "", sentence)));
  drawStatistics(overview);
  drawOutliers(overview.outliers ?? []);
  drawConflicts(overview.conflict_ids ?? []);
}
