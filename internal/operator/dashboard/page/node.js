// The panel with one node's detail.

import { createElement, formatCount, formatLag, formatNumber, formatTime } from "./dom.js";
import { createSwatch } from "./grid.js";

/** @param {number} bytes @returns {string} */
function formatMebibytes(bytes) {
  return `${formatNumber(bytes / 2 ** 20)} MiB`;
}

/** @param {NodeStatus} node @param {number} networkHeight @returns {[string, string | undefined][]} */
function listReportedFields({ name, lag_ms, detail }, networkHeight) {
  if (!detail) return [];
  const { sync, counters = {} } = detail;
  const roles = {
    voter: detail.voting, "not voting": !detail.voting, "not in the roster": !detail.member, archive: detail.archive,
    proposer: detail.proposer === name, backup: detail.backup === name, collector: detail.collectors?.includes(name),
  };
  return [
    ["Height", `${formatNumber(detail.accepted_height)} of ${formatNumber(Math.max(networkHeight, detail.accepted_height))}, ${formatLag(Math.max(0, networkHeight - detail.accepted_height), lag_ms)}`],
    ["Sync", sync?.phase && `${sync.phase}: ${formatCount(sync.lag_blocks, "block")} left, about ${formatNumber(sync.eta_ms / 1000)} s`],
    ["Roles", Object.entries(roles).filter(([, hasRole]) => hasRole).map(([role]) => role).join(", ")],
    ["Live peers", `${formatNumber(detail.live_count)} of ${formatNumber(detail.roster_size)}`],
    ["Transfers", `${formatNumber(detail.pending_transfers)} pending, ${formatNumber(detail.pooled_transfers)} pooled`],
    ["Poll rounds", `${formatNumber(counters.rounds)}, ${formatNumber(counters.round_timeouts)} timed out`],
    ["Decided by", `${formatNumber(counters.sampled_acceptances)} sampled, ${formatNumber(counters.counted_acceptances)} counted, ${formatNumber(counters.adopted_acceptances)} adopted`],
    ["Bottleneck", detail.bottleneck],
    ["Demoted", detail.demotions?.map(({ name, fault }) => `${name} ${fault}`).join("; ")],
    ["History", `from ${formatNumber(detail.history_from_height)}, snapshot at ${formatNumber(detail.snapshot_height)}`],
    ["Usage", `${formatMebibytes(detail.memory_bytes)} RAM, ${formatMebibytes(detail.disk_bytes)} disk, ${formatNumber(detail.cpu_seconds)} s CPU`],
    ["Started", `${new Date(detail.started_at_unix_ms).toDateString()} ${formatTime(detail.started_at_unix_ms)}`],
  ];
}

/** @param {NodeStatus} node @param {number} networkHeight @returns {HTMLElement[]} */
export function createNodeDetail(node, networkHeight) {
  const fields = [
    ["Site", node.site], ["Host", node.host], ["Release", node.release], ...listReportedFields(node, networkHeight),
    ["PID", node.pid ? String(node.pid) : ""], ["API", node.api_url], ["Data", node.data_directory],
  ];
  const warnings = [...(node.cuts || node.link_faults ? ["partitioned or slowed by an operator"] : []), ...(node.detail?.warnings ?? [])];
  return [
    createElement("div", "verdict", createSwatch(node.health), " ", createElement("b", "", node.health.replace("_", " ")), node.reason && `: ${node.reason}`),
    ...warnings.map((warning) => createElement("div", "warning", warning)),
    ...fields.flatMap(([label = "", value]) => value ? [createElement("div", "field", createElement("span", "muted", label), createElement("span", "", value))] : []),
  ];
}
