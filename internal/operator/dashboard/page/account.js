// The panel with an account's balance and one page of its statement.

import { createElement, createPanelLink, formatNumber } from "./dom.js";
import { createStatusBadge } from "./transfer.js";

/** @param {string} tag @param {(Node | string)[]} cells @returns {HTMLElement} */
function createRow(tag, ...cells) {
  return createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
}

/** @param {number} account @param {StatementTransfer} transfer @returns {HTMLElement} */
function createTransferRow(account, transfer) {
  const isOutgoing = transfer.from === account;
  const other = String(isOutgoing ? transfer.to : transfer.from);
  return createRow("td", formatNumber(transfer.height), transfer.time_unix_ms ? new Date(transfer.time_unix_ms).toLocaleString("sv") : "–",
    createElement("span", "", isOutgoing ? "to " : "from ", createPanelLink("account", other)), formatNumber(BigInt(transfer.amount)),
    createPanelLink("transfer", transfer.id, transfer.nonce), createStatusBadge(transfer));
}

/** @param {AccountReport} report @returns {HTMLElement[]} */
export function createAccountReport({ account, page, page_error }) {
  const summary = createElement("p", "", `Account ${account.index} has `, createElement("b", "", formatNumber(BigInt(account.balance))),
    `, and its next nonce is ${account.next_nonce}.`);
  if (!page) return [summary, createElement("p", "bad", page_error ?? "")];
  const navigation = createElement("p", "muted", page.has_more ? `From height ${formatNumber(page.from_height)}. ` : `Every transfer from height ${formatNumber(page.from_height)} on. `,
    createPanelLink("account", String(account.index), "Oldest"), " · ", createPanelLink("account", `${account.index}@${page.accepted_height + 1}-0`, "From now on"),
    ...page.has_more ? [" · ", createPanelLink("account", `${account.index}@${page.next_cursor}`, "Next page")] : []);
  return [summary, navigation, page.transfers.length === 0 ? createElement("p", "muted", "No transfers.") : createElement("table", "",
    createRow("th", "Height", "Time", "Account", "Amount", "Nonce", "Status"), ...page.transfers.map((transfer) => createTransferRow(account.index, transfer)))];
}
