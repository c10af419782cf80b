// Stores the nonce of each payout.
import { closeSync, fstatSync, openSync, readSync, writeSync } from "node:fs";
import { open } from "node:fs/promises";
import { dirname } from "node:path";
import { crc32 } from "node:zlib";
import type { Document } from "./responses.js";

const SECTOR_SIZE = 512;
const CHUNK_SIZE = 1 << 20;
const NEWLINE = 10;
const RECORD_PREFIX = /^(\{("\w+": ?("[^"{}]*"|\d+), ?)*("\w*|"\w+"(: ?("[^"{}]*"?|\d*))?)?)?$/;
const PAYOUT_FIELDS = new Set(["reference", "receiver", "amount", "receiver_key", "min_nonce", "checksum"]);

export interface Payout {
  /** The caller's number for the payout, from 1. */
  reference: bigint;
  receiver: number;
  amount: bigint;
  /** The key with which `receiver` was opened. An opened account needs it, since a recovery can give its index to another owner. */
  receiverKey?: string;
}

export interface Assignment {
  payout: Payout;
  nonce: bigint;
}

export interface NonceStore {
  /**
   * Returns the payout and the nonce that are stored for `payout.reference`. For a new reference, it first stores `payout` with the next
   * nonce, atomically and durably. `payerID` names the network and the account. Its nonces are consecutive, from one result of `getFirstNonce`.
   */
  assignNonce(payerID: string, payout: Payout, getFirstNonce: () => Promise<bigint>): Promise<Assignment>;
}

function extendChecksum(checksum: number, { reference, receiver, amount, receiverKey = "" }: Payout): number {
  return crc32(`${reference}:${receiver}:${amount}:${receiverKey}`, checksum);
}

function decodePayout(record: Document): Payout {
  if (!("receiver" in record)) throw new RangeError("the payout lacks a receiver");
  return { reference: BigInt(record.reference), receiver: record.receiver, amount: BigInt(record.amount), ...(record.receiver_key && { receiverKey: record.receiver_key }) };
}

/**
 * Returns the record that begins at the file's `offset`, or undefined if it is torn. Throws for what no crash leaves.
 * A crash cuts a record short, or zeroes it from the end of a record or the start of a sector to the end of a sector or of the line.
 */
function parseLine(line: Buffer, offset: number): Document | undefined {
  const zeroStart = line.includes(0) ? line.indexOf(0) : line.length;
  const text = line.toString("utf8", 0, zeroStart);
  const isComplete = text.endsWith("}");
  let zeroEnd = zeroStart;
  while (line[zeroEnd] === 0) zeroEnd++;
  const startsAtBoundary = isComplete || (offset + zeroStart) % SECTOR_SIZE === 0;
  if (zeroEnd < line.length && (!startsAtBoundary || (offset + zeroEnd) % SECTOR_SIZE !== 0)) throw new Error("its zero bytes do not fill a sector");
  return !isComplete && RECORD_PREFIX.test(text) ? undefined : JSON.parse(text);
}

/**
 * A NonceStore for one account, in an append-only file on a local disk. Processes can share the file.
 *
 * Each record is a newline and a JSON object. The first has `payer_id` and `first_nonce`. The others get their nonces in the
 * order in which their references first appear, so skipping one would shift all later nonces. Only a torn record is skipped,
 * which was never synced and so never used. Any other damage makes every call fail.
 *
 * `min_nonce` follows the nonces that were durable when its record was written. `checksum` is the CRC-32 of the header, their
 * payouts and the record's own, so it also covers earlier records that have no checksum.
 */
export class FileNonceStore implements NonceStore {
  readonly #path: string;
  readonly #assignments = new Map<bigint, Assignment>();
  /** Element N covers the header and the first N payouts. */
  readonly #checksums: number[] = [];
  #header: { payerID: string; firstNonce: bigint } | undefined;
  #hasPayoutBeforeHeader = false;
  /** It passes a record only once that is added, and adding one again has no effect. */
  #offset = 0;
  #syncedCount: number | undefined;
  /** Concurrent calls share these two, so that thousands of them write one header and hold one descriptor. */
  #firstNonceRequest: Promise<bigint> | undefined;
  #runningSync: Promise<void> | undefined;

  constructor(path: string) {
    this.#path = path;
  }

  async assignNonce(payerID: string, payout: Payout, getFirstNonce: () => Promise<bigint>): Promise<Assignment> {
    this.#updateFile();
    if (!this.#header) {
      if (this.#hasPayoutBeforeHeader) throw new Error(`the nonce store ${this.#path} is damaged: it has payouts, but no record with first_nonce`);
      const firstNonce = await (this.#firstNonceRequest ??= getFirstNonce().finally(() => (this.#firstNonceRequest = undefined)));
      if (!this.#header) this.#updateFile({ payer_id: payerID, first_nonce: `${firstNonce}` });
    }
    const header = this.#header!;
    if (header.payerID !== payerID) throw new RangeError(`${this.#path} belongs to the network and account ${header.payerID}, not to ${payerID}`);
    if (this.#syncedCount === undefined) await this.#syncRecords();
    // Python would compute another checksum for a key that is no string, and none for one with a lone surrogate.
    const key = typeof payout.receiverKey === "string" ? Buffer.from(payout.receiverKey).toString() : "";
    const fields = { reference: `${payout.reference}`, receiver: payout.receiver, amount: `${payout.amount}`, receiver_key: key || undefined };
    // A record that does not read back with its checksum would make the store unusable.
    const stored = decodePayout(JSON.parse(JSON.stringify(fields)));
    if (!this.#assignments.has(stored.reference)) {
      const proof = { min_nonce: `${header.firstNonce + BigInt(this.#syncedCount!)}`, checksum: this.#formatChecksum(this.#syncedCount!, stored) };
      this.#updateFile({ ...fields, ...proof });
    }
    // The record may be that of another process, which has not synced it yet.
    await this.#syncRecords();
    return this.#assignments.get(stored.reference)!;
  }

  #formatChecksum(syncedCount: number, payout: Payout): string {
    return extendChecksum(this.#checksums[syncedCount]!, payout).toString(16).padStart(8, "0");
  }

  /** Makes the payouts that have been read durable. */
  async #syncRecords(): Promise<void> {
    const requiredCount = this.#assignments.size;
    const syncFile = async () => {
      const payoutCount = this.#assignments.size;
      for (const path of [this.#path, dirname(this.#path)]) {
        const file = await open(path);
        await file.sync().finally(() => file.close());
      }
      this.#syncedCount = payoutCount;
    };
    while ((this.#syncedCount ?? -1) < requiredCount) await (this.#runningSync ??= syncFile().finally(() => (this.#runningSync = undefined)));
  }

  /** Appends `record`, if there is one, and reads the new records. It is synchronous, so concurrent calls take turns. */
  #updateFile(record?: object): void {
    const descriptor = openSync(this.#path, "a+");
    try {
      if (fstatSync(descriptor).size < this.#offset) throw new Error(`the nonce store ${this.#path} was truncated or deleted; expected at least ${this.#offset} bytes`);
      const text = `\n${JSON.stringify(record)}`;
      if (record && writeSync(descriptor, text) !== Buffer.byteLength(text)) throw new Error(`incomplete write to ${this.#path}`);
      this.#readRecords(descriptor);
    } finally {
      closeSync(descriptor);
    }
  }

  #readRecords(descriptor: number): void {
    let data = Buffer.alloc(0);
    for (let unreadSize = fstatSync(descriptor).size - this.#offset; unreadSize > 0; unreadSize -= CHUNK_SIZE) {
      const chunk = Buffer.allocUnsafe(Math.min(unreadSize, CHUNK_SIZE));
      data = Buffer.concat([data, chunk.subarray(0, readSync(descriptor, chunk, 0, chunk.length, this.#offset + data.length))]);
      for (let end; (end = data.indexOf(NEWLINE)) >= 0; data = data.subarray(end + 1)) {
        this.#addLine(data.subarray(0, end));
        this.#offset += end + 1;
      }
    }
    // The last record may be incomplete, so the next call reads it again.
    this.#addLine(data);
  }

  #addLine(line: Buffer): void {
    try {
      const record = parseLine(line, this.#offset);
      if (record !== undefined) this.#addRecord(record);
    } catch (cause) {
      throw new Error(`the nonce store ${this.#path} is damaged: the record at byte ${this.#offset} is invalid: ${(cause as Error).message}`, { cause });
    }
  }

  #addRecord(record: Document): void {
    const names = Object.keys(record);
    if (names.length === 2 && "payer_id" in record && "first_nonce" in record) {
      if (this.#header) return;
      this.#checksums[0] = crc32(`${record.payer_id}:${record.first_nonce}`);
      this.#header = { payerID: record.payer_id, firstNonce: BigInt(record.first_nonce) };
      return;
    }
    if (!names.every((name) => PAYOUT_FIELDS.has(name))) throw new Error("it has an unknown field");
    const payout = decodePayout(record);
    const payoutCount = this.#assignments.size;
    if ("min_nonce" in record || "checksum" in record) {
      const syncedCount = this.#header ? Number(BigInt(record.min_nonce) - this.#header.firstNonce) : -1;
      if (syncedCount < 0 || syncedCount > payoutCount || record.checksum !== this.#formatChecksum(syncedCount, payout)) {
        throw new Error("its checksum does not match, so it or an earlier record is changed or missing");
      }
    }
    if (!this.#header) {
      this.#hasPayoutBeforeHeader = true;
    } else if (!this.#assignments.has(payout.reference)) {
      this.#checksums[payoutCount + 1] = extendChecksum(this.#checksums[payoutCount]!, payout);
      this.#assignments.set(payout.reference, { payout, nonce: this.#header.firstNonce + BigInt(payoutCount) });
    }
  }
}
