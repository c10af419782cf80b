// The panel that explains what became of a transfer, and of its rival in a conflict.

import { createElement, createPanelLink, formatCount, formatNumber } from "./dom.js";

/** The `to` of an opening. */
const NEW_ACCOUNT = 0xffffffff;

/** @type {Record<string, string>} Explanations by rejection reason or status. */
const EXPLANATIONS = {
  accepted: "It was the first transfer in block order to use its nonce, and the amount has moved.",
  nonce_conflict: "Another transfer used its nonce first. It moved nothing, and never will.",
  insufficient_funds: "It used its nonce, but the account's balance was below the amount. It moved nothing.",
  nonce_expired: "Its nonce has expired unused. It moved nothing, and never will.",
  pending: "A node holds it and keeps forwarding it, and no accepted block has used its nonce yet.",
  pruned: "Its nonce is settled, but no reachable node still stores which transfer used it.",
  unknown: "Its nonce is unused at the queried nodes. It was never submitted, or it is pending at another node.",
  unavailable: "No node can tell now. The transfer may have been accepted, or may still be.",
};

/** @type {Record<string, string>} */
const STATUS_CLASSES = { accepted: "good", rejected: "bad", pending: "warning" };

/** @param {TransferResult} result @returns {HTMLElement} */
export function createStatusBadge({ status, reason }) {
  return createElement("span", `badge ${STATUS_CLASSES[status] ?? "muted"}`, reason ? `${status}: ${reason}` : status);
}

/** @param {string} title @param {(Node | string)[]} content @returns {HTMLElement} */
function createStep(title, ...content) {
  return createElement("div", "step", createElement("h3", "", title), ...content);
}

/** @param {number} account @param {Labels} labels @returns {HTMLElement} */
export function createAccountLink(account, { names }) {
  return createPanelLink("account", String(account), names[account] ? `${account} "${names[account]}"` : String(account));
}

/** @param {string} minorUnits @param {Labels} labels @returns {string} */
export function formatAmount(minorUnits, { amounts }) {
  return amounts[minorUnits] || formatNumber(BigInt(minorUnits));
}

/** @param {TransferOutcome} transfer @returns {boolean} */
function isKeyReplacement(transfer) {
  return transfer.public_key !== undefined && transfer.to === transfer.from;
}

/** @param {TransferOutcome} transfer @param {Labels} labels @returns {(string | HTMLElement)[]} */
function describeEffect(transfer, labels) {
  if (isKeyReplacement(transfer)) return [" replaces its key by ", createElement("code", "", transfer.public_key ?? "")];
  const receiver = transfer.to !== NEW_ACCOUNT ? [" to account ", createAccountLink(transfer.to, labels)]
    : transfer.account === undefined ? [" to a new account"] : [" to the new account ", createAccountLink(transfer.account, labels)];
  return [" pays ", createElement("b", "", formatAmount(transfer.amount, labels)), ...receiver];
}

/** @param {TransferOutcome} transfer @returns {string} */
function explainOutcome(transfer) {
  if (transfer.status === "accepted" && isKeyReplacement(transfer)) return "It was the first transfer in block order to use its nonce. It moved nothing, and has set the key.";
  return EXPLANATIONS[transfer.reason ?? ""] ?? EXPLANATIONS[transfer.status] ?? "";
}

/** @param {string} title @param {TransferOutcome} transfer @param {Labels} labels @returns {HTMLElement} */
function createTransferStep(title, transfer, labels) {
  return createStep(title, createStatusBadge(transfer),
    createElement("p", "", "Account ", createAccountLink(transfer.from, labels), ...describeEffect(transfer, labels),
      ` with nonce ${transfer.nonce}${transfer.reference ? ` and reference ${transfer.reference}` : ""}.`),
    createElement("p", "muted", explainOutcome(transfer)),
    createElement("code", "", createPanelLink("transfer", transfer.id)));
}

/** @param {number} height @param {TransferReport["block"]} block @returns {HTMLElement} */
function createBlockStep(height, block) {
  const title = `Decided by block ${formatNumber(height)}`;
  if (!block) return createStep(title, createElement("p", "muted", "The block could not be read from a serving node."));
  return createStep(title,
    createElement("p", "", "Proposed by ", block.proposer ? createPanelLink("node", block.proposer) : `validator ${block.proposer_id}`, `, with ${formatCount(block.transfer_count, "transfer")}.`),
    createElement("code", "muted", block.id));
}

/** @param {TransferReport} report @returns {HTMLElement} */
function createAnswersStep({ answers, has_disagreement }) {
  const groups = Map.groupBy(answers, (answer) => JSON.stringify([answer.status, answer.reason, answer.height, answer.message]));
  return createStep(`Answers of ${formatCount(answers.length, "node")}`,
    has_disagreement ? createElement("p", "bad", "The nodes' final answers differ. Run snownet audit.") : "",
    ...[...groups.values()].sort((a, b) => b.length - a.length).map((group) => createElement("p", "",
      createStatusBadge(group[0]), group[0].height ? ` at height ${formatNumber(group[0].height)}` : "",
      createElement("div", "", ...group.flatMap((answer) => [createPanelLink("node", answer.node), " "])),
      createElement("div", "muted", group[0].message ?? [...new Set(group.map((answer) => answer.site))].sort().join(", ")))));
}

/** @param {TransferReport | undefined} report @returns {boolean} */
export function isFinal(report) {
  return ["accepted", "rejected"].includes(report?.subject?.status ?? "");
}

/** @param {TransferReport} report @returns {HTMLElement[]} */
export function createTransferReport(report) {
  const { subject, winner, block, labels } = report;
  const steps = [subject
    ? createTransferStep(winner ? "Loser of the conflict" : isKeyReplacement(subject) ? "Key replacement" : "Payment", subject, labels)
    : createStep(`Account ${report.account}, nonce ${report.nonce}`, createElement("p", "muted",
      report.is_unavailable ? "No node can tell now whether a transfer used this nonce." : "No queried node knows a transfer that used this nonce."))];
  if (winner) steps.push(createTransferStep("Winner of the nonce", winner, labels));
  if (subject?.height && subject.reason !== "nonce_expired") steps.push(createBlockStep(subject.height, block));
  return [...steps, createAnswersStep(report)];
}
