// Signs, submits and follows payments on a snownet network.
export { Client, type ClientOptions } from "./client.js";
export { ChainReplacedError, OutcomeUnknownError, RefusedError, SnownetError, UnavailableError } from "./errors.js";
export { type Assignment, FileNonceStore, type NonceStore, type Payout } from "./nonce-store.js";
export { Payer } from "./payouts.js";
export type { Account, Network, Result, StatementEntry, StatementPage } from "./responses.js";
export { Signer, type Transaction } from "./signing.js";
