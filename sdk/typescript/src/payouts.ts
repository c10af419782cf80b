// Pays each payout exactly once, by tying it to one nonce before anything is sent.
import { closeSync, fstatSync, openSync, readSync, writeSync } from "node:fs";
import { open } from "node:fs/promises";
import { dirname } from "node:path";
import type { Client } from "./client.js";
import type { Result } from "./responses.js";
import type { Signer } from "./signing.js";

export interface Payout {
  /** The caller's number for the payout, from 1. */
  reference: bigint;
  receiver: number;
  amount: bigint;
  /** The key with which `receiver` was opened, in lower case. Only an opened account has one, since a recovery can give its index to another owner. */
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

/**
 * A NonceStore for one account, in an append-only file on a local disk. Processes can share the file.
 *
 * Each record is a newline and a JSON object. The first has `payer_id` and `first_nonce`. The others get their nonces in the
 * order in which their references first appear. A power loss can zero any unsynced bytes, so a record ends at a zero
 * byte. One that does not parse was never synced, and so was never used.
 */
export class FileNonceStore implements NonceStore {
  readonly #path: string;
  readonly #assignments = new Map<bigint, Assignment>();
  #header: { payer_id: string; first_nonce: string } | undefined;
  #offset = 0;

  constructor(path: string) {
    this.#path = path;
  }

  async assignNonce(payerID: string, payout: Payout, getFirstNonce: () => Promise<bigint>): Promise<Assignment> {
    this.#updateFile();
    if (!this.#header) this.#updateFile({ payer_id: payerID, first_nonce: `${await getFirstNonce()}` });
    if (this.#header?.payer_id !== payerID) throw new RangeError(`${this.#path} belongs to the network and account ${this.#header?.payer_id}, not to ${payerID}`);
    if (!this.#assignments.has(payout.reference)) {
      this.#updateFile({ reference: `${payout.reference}`, receiver: payout.receiver, amount: `${payout.amount}`, receiver_key: payout.receiverKey });
    }
    // The record may be that of another process, which has not synced it yet.
    for (const path of [this.#path, dirname(this.#path)]) {
      const file = await open(path);
      await file.sync().finally(() => file.close());
    }
    return this.#assignments.get(payout.reference)!;
  }

  /** Appends `record`, if there is one, and reads the new records. It is synchronous, so concurrent calls take turns. */
  #updateFile(record?: object): void {
    const descriptor = openSync(this.#path, "a+");
    try {
      const text = `\n${JSON.stringify(record)}`;
      if (record && writeSync(descriptor, text) !== Buffer.byteLength(text)) throw new Error(`incomplete write to ${this.#path}`);
      const buffer = Buffer.alloc(fstatSync(descriptor).size - this.#offset);
      const data = buffer.subarray(0, readSync(descriptor, buffer, 0, buffer.length, this.#offset));
      // The last record may be incomplete, so the next call reads it again.
      this.#offset += Math.max(0, data.lastIndexOf("\n"));
      for (const line of data.toString().split("\n")) this.#addRecord(line);
    } finally {
      closeSync(descriptor);
    }
  }

  #addRecord(line: string): void {
    let record;
    try {
      record = JSON.parse(line.split("\0", 1)[0]!);
    } catch {
      return;
    }
    if (record.payer_id) {
      this.#header ??= record;
    } else if (this.#header && !this.#assignments.has(BigInt(record.reference))) {
      const payout = { reference: BigInt(record.reference), receiver: record.receiver, amount: BigInt(record.amount), ...(record.receiver_key && { receiverKey: record.receiver_key }) };
      this.#assignments.set(payout.reference, { payout, nonce: BigInt(this.#header.first_nonce) + BigInt(this.#assignments.size) });
    }
  }
}

/** Pays from `account`, whose nonces only Payers with this `store` may use. */
export class Payer {
  constructor(
    private readonly client: Client,
    private readonly signer: Signer,
    private readonly account: number,
    private readonly store: NonceStore,
  ) {}

  /** Returns the final outcome of `payout`. After an error or a crash, call it again. A rejected payout needs a new reference. */
  async payOnce(payout: Payout): Promise<Result> {
    const { reference, receiver, amount, receiverKey } = payout;
    if (!reference) throw new RangeError(`reference is ${reference}; expected the payout's number, from 1`);
    const signTransfer = (nonce: bigint) => this.signer.signTransfer({ sender: this.account, receiver, amount, nonce, reference, receiverKey });
    // This checks the values before they take a nonce.
    signTransfer(0n);
    await this.#checkReceiver(payout);
    const getFirstNonce = async () => (await this.client.getAccount(this.account)).nextNonce;
    const { payout: stored, nonce } = await this.store.assignNonce(`${this.signer.genesisHash}:${this.account}`, payout, getFirstNonce);
    // A recovery can give the account of receiverKey another index. The payout keeps its nonce, so no chain pays it twice.
    if (stored.amount !== amount || stored.receiverKey !== receiverKey || (receiverKey === undefined && stored.receiver !== receiver)) {
      throw new RangeError(`reference ${reference} already belongs to a payout of ${stored.amount} to account ${stored.receiver}`);
    }
    return this.client.submitTransaction(signTransfer(nonce));
  }

  /** Keeps a payout that the network would refuse from taking a nonce. */
  async #checkReceiver({ receiver, receiverKey }: Payout): Promise<void> {
    const { openingKey } = await this.client.getAccount(receiver);
    if (receiverKey === openingKey) return;
    if (receiverKey === undefined) throw new RangeError(`receiver ${receiver} is an opened account; expected the key with which it was opened as receiverKey`);
    throw new RangeError(`receiver ${receiver} was not opened with receiverKey ${receiverKey}; findAccount returns the index of that key`);
  }
}
