// The panel with an account's balance and a part of its statement.

import { createElement, createPanelLink, formatNumber } from "./dom.js";
import { createAccountLink, createStatusBadge, formatAmount } from "./transfer.js";

const MAX_ROW_COUNT = 100;
/** This bounds the load of one refresh while the panel is behind. */
const MAX_PAGES_PER_REFRESH = 20;

/** @param {string} tag @param {(Node | string)[]} cells @returns {HTMLElement} */
function createRow(tag, ...cells) {
  return createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
}

/** @param {number} account @param {StatementTransfer} transfer @param {Labels} labels @returns {(string | HTMLElement)[]} */
function describeCounterparty(account, { kind, from, to }, labels) {
  if (kind === "set_key") return ["key replacement"];
  if (to === from) return [kind ? "opening" : "to itself"];
  if (from === account) return [kind ? "opening of " : "to ", createAccountLink(to, labels)];
  return [kind ? "opened by " : "from ", createAccountLink(from, labels)];
}

/** @param {number} account @param {StatementTransfer} transfer @param {Labels} labels @returns {HTMLElement} */
function createTransferRow(account, transfer, labels) {
  return createRow("td", formatNumber(transfer.height), transfer.time_unix_ms ? new Date(transfer.time_unix_ms).toLocaleString("sv") : "–",
    createElement("span", "", ...describeCounterparty(account, transfer, labels)), transfer.kind === "set_key" ? "–" : formatAmount(transfer.amount, labels),
    createPanelLink("transfer", transfer.id, transfer.nonce), createStatusBadge(transfer));
}

/** Shows the page that a query names. If that begins at a block or reaches the head, it follows the statement, and keeps the latest rows. */
export class AccountView {
  /** @type {HTMLElement[]} */
  #rows = [];
  #fromHeight = 0;
  /** The last refresh has shown a page that cannot grow. */
  isFullPage = false;
  /** The query for the page after #rows, while the view follows. */
  #nextQuery = "";

  /** @param {string} query @param {(query: string) => Promise<AccountReport>} fetchReport */
  constructor(query, fetchReport) {
    this.query = query;
    this.fetchReport = fetchReport;
  }

  get #isFollowing() {
    return this.#nextQuery !== "";
  }

  /** @returns {Promise<HTMLElement[]>} */
  async refresh() {
    this.isFullPage = false;
    let report = await this.#readPage();
    for (let pageCount = 1; pageCount < MAX_PAGES_PER_REFRESH && this.#isFollowing && report.page?.has_more; pageCount++) report = await this.#readPage();
    const { account, page, page_error, labels } = report;
    this.isFullPage = page !== null && !this.#isFollowing;
    const summary = createElement("p", "", "Account ", createAccountLink(account.index, labels), " has ", createElement("b", "", formatAmount(account.balance, labels)),
      `, and its next nonce is ${account.next_nonce}.`);
    if (!page) return [summary, createElement("p", "bad", page_error ?? "")];
    const createLink = (/** @type {string} */ cursor, /** @type {string} */ text) => createPanelLink("account", `${account.index}${cursor}`, text);
    const start = `from height ${formatNumber(this.#fromHeight)}`;
    const extent = !this.#isFollowing ? `Transfers ${start}. ` : this.#rows.length < MAX_ROW_COUNT ? `Every transfer ${start} on. ` : `The latest ${MAX_ROW_COUNT} transfers. `;
    const navigation = createElement("p", "muted", extent,
      this.#isFollowing && page.has_more ? createElement("b", "", `Read only up to height ${formatNumber(page.through_height)} of ${formatNumber(page.accepted_height)}. `) : "",
      createLink("", "Oldest"), " · ", createLink(`@${page.accepted_height + 1}-0`, "From now on"), " · ", createLink("@1-0", "Latest"),
      ...this.#isFollowing ? [] : [" · ", createLink(`@${page.next_cursor}`, "Next page")]);
    return [summary, navigation, this.#rows.length === 0 ? createElement("p", "muted", "No transfers.") : createElement("table", "",
      createRow("th", "Height", "Time", "Account", "Amount", "Nonce", "Status"), ...this.#rows.map((row) => row.cloneNode(true)))];
  }

  /** @returns {Promise<AccountReport>} */
  async #readPage() {
    const nextQuery = this.#nextQuery;
    const report = await this.fetchReport(nextQuery || this.query);
    const { account, page, labels } = report;
    if (nextQuery !== this.#nextQuery) return report; // An overlapping refresh has read this page.
    if (report.is_chain_replaced) this.#nextQuery = "";
    if (!page) return report;
    const rows = page.transfers.map((transfer) => createTransferRow(account.index, transfer, labels));
    this.#rows = [...nextQuery ? this.#rows : [], ...rows].slice(-MAX_ROW_COUNT);
    if (!nextQuery) this.#fromHeight = page.from_height;
    if (nextQuery || !page.has_more || /@\d+-0$/.test(this.query)) this.#nextQuery = `${account.index}@${page.next_cursor}`;
    return report;
  }
}
