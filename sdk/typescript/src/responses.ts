// The API's answers, with amounts and nonces as bigints.

export type Document = Record<string, any>;

export interface Network {
  genesisHash: string;
  accountCount: number;
  genesisAccountCount: number;
  endpoints: string[];
}

export interface Account {
  balance: bigint;
  nextNonce: bigint;
  publicKey: string;
  /** The key with which the account was opened, unless it is in the genesis. */
  openingKey?: string;
  /** Whether a transfer to the account must name `openingKey`, because a recovery or a restore preceded its opening. */
  needsOpeningKey?: boolean;
  acceptedHeight: number;
}

/** A final outcome. `pruned` means that the network has discarded the block that says which transaction used the nonce. */
export interface Result {
  id: string;
  status: "accepted" | "rejected" | "pruned";
  height?: number;
  reason?: string;
  /** The index of the account that an accepted opening created. */
  account?: number;
  /** The first height at which a new key counts. */
  keyHeight?: number;
}

/** A transaction from or to an account. It has moved `amount` only if `status` is `accepted`. */
export interface StatementEntry {
  id: string;
  kind: "transfer" | "open_account" | "set_key";
  sender: number;
  receiver: number;
  amount: bigint;
  nonce: bigint;
  reference: bigint;
  status: "accepted" | "rejected";
  reason?: string;
  height: number;
  /** Pass it as `after` to resume after this entry. */
  cursor: string;
}

export interface StatementPage {
  entries: StatementEntry[];
  nextCursor: string;
  hasMore: boolean;
}

export function parseNetwork({ genesis_hash, account_count, genesis_account_count, endpoints }: Document): Network {
  const urls = endpoints.map((endpoint: Document) => endpoint.api_url);
  return { genesisHash: genesis_hash, accountCount: account_count, genesisAccountCount: genesis_account_count, endpoints: urls };
}

export function parseAccount({ balance, next_nonce, public_key, opening_key, needs_opening_key, accepted_height }: Document): Account {
  const opening = { openingKey: opening_key, needsOpeningKey: needs_opening_key };
  return { balance: BigInt(balance), nextNonce: BigInt(next_nonce), publicKey: public_key, ...opening, acceptedHeight: accepted_height };
}

export function parseResult({ id, status, height, reason, account, key_height }: Document): Result {
  return { id, status, height, reason, account, keyHeight: key_height };
}

function parseStatementEntry({ id, kind = "transfer", from, to, amount, nonce, reference = 0, status, reason, height, cursor }: Document): StatementEntry {
  return { id, kind, sender: from, receiver: to, amount: BigInt(amount), nonce: BigInt(nonce), reference: BigInt(reference), status, reason, height, cursor };
}

export function parseStatementPage({ transfers, next_cursor, has_more }: Document): StatementPage {
  return { entries: transfers.map(parseStatementEntry), nextCursor: next_cursor, hasMore: has_more };
}
