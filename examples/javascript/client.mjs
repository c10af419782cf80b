// A snownet client for Node.js 20, without dependencies. docs/api.md describes the protocol.
import { createPrivateKey, sign } from "node:crypto";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * Amounts and nonces are decimal strings, because a JavaScript number rounds above 2^53.
 * @typedef {{from: number, to: number, amount: string, nonce: string}} Payment
 * @typedef {Payment & {signature: string}} Transfer
 * @typedef {{id: string, status: string, height?: number, reason?: string, already_known?: boolean, accepted_height: number, position: string, confirmed: boolean}} Result
 * @typedef {{id: string, height: number, transfers: (Payment & {status: string})[]}} Block
 */

/** The PKCS #8 encoding of an Ed25519 private key is this prefix and then the seed. */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/**
 * @param {Payment} payment
 * @param {string} seed The seed of `payment.from`, in hexadecimal, from `snownet keys export`.
 * @param {string} genesisHash From `GET /v1/network`.
 * @returns {Transfer}
 */
export function signPayment(payment, seed, genesisHash) {
  if (!/^[0-9a-f]{64}$/i.test(seed)) throw new Error("the seed must be 64 hexadecimal digits");
  const message = Buffer.alloc(44);
  message.write("SNT1", 0, "ascii");
  message.write(genesisHash, 4, 16, "hex");
  message.writeUInt32BE(payment.from, 20);
  message.writeUInt32BE(payment.to, 24);
  message.writeBigUInt64BE(BigInt(payment.amount), 28);
  message.writeBigUInt64BE(BigInt(payment.nonce), 36);
  const key = createPrivateKey({ key: Buffer.from(PKCS8_PREFIX + seed, "hex"), format: "der", type: "pkcs8" });
  return { ...payment, signature: sign(null, message, key).toString("hex") };
}

/** Calls one node. It repeats a request after a 429, a 503 or an unconfirmed outcome, until `signal` aborts. */
export class Client {
  /**
   * The position of the latest confirmed outcome or block. Submissions and block streams fail with `chain_replaced`
   * if the chain loses it. Store it with the outcomes, and set it to undefined to acknowledge a loss.
   * @type {string | undefined}
   */
  position;
  #nodeURL;
  #signal;

  /**
   * @param {string} nodeURL
   * @param {AbortSignal} signal
   */
  constructor(nodeURL, signal) {
    this.#nodeURL = nodeURL;
    this.#signal = signal;
  }

  /**
   * @param {string} path
   * @returns {Promise<any>}
   */
  async getJSON(path) {
    return (await this.#sendRequest(path)).json();
  }

  /**
   * Submits `transfer` until it is no longer pending. Resubmission never pays twice. The result has
   * `already_known` only if the node knew the transfer before this call.
   * @param {Transfer} transfer
   * @returns {Promise<Result>}
   */
  async submitTransfer(transfer) {
    const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(transfer) };
    let wasKnown;
    // The first submission that the node takes tells. Every later one is known because of that one.
    const noteResult = (result) => {
      if (result.status !== "refused") wasKnown ??= result.already_known === true;
    };
    for (;;) {
      const result = await (await this.#sendRequest(this.#addPosition("/v1/transfers?wait=2s"), options, noteResult)).json();
      noteResult(result);
      if ((await this.#confirmAnswer(result)) && result.status !== "pending") return { ...result, already_known: wasKnown };
    }
  }

  /**
   * Yields the accepted blocks from `height` on. If the node ends the stream, it resumes; a cause
   * that persists then fails the new request.
   * @param {number} height
   * @returns {AsyncGenerator<Block>}
   */
  async *followBlocks(height) {
    for (;;) {
      const input = Readable.fromWeb((await this.#sendRequest(this.#addPosition(`/v1/blocks?from=${height}`))).body);
      try {
        for await (const line of createInterface({ input })) {
          const block = JSON.parse(line);
          if (block.code || !(await this.#confirmAnswer(block))) break;
          yield block;
          height = block.height + 1;
        }
      } finally {
        input.destroy();
      }
    }
  }

  /** @param {string} path It must have a query. */
  #addPosition(path) {
    return this.position ? `${path}&position=${this.position}` : path;
  }

  /**
   * Keeps the position of a confirmed answer. After any other, it waits a second and returns false.
   * @param {{position: string, confirmed: boolean}} answer
   */
  async #confirmAnswer(answer) {
    if (answer.confirmed === false) return sleep(1000, false, { signal: this.#signal });
    if (!this.position || parseInt(answer.position) > parseInt(this.position)) this.position = answer.position;
    return true;
  }

  /**
   * @param {string} path
   * @param {RequestInit} [options]
   * @param {(result: Result) => void} [noteResult] Receives the results in an error.
   * @returns {Promise<Response>}
   */
  async #sendRequest(path, options, noteResult) {
    for (;;) {
      const response = await fetch(new URL(path, this.#nodeURL), { ...options, signal: this.#signal });
      if (response.ok) return response;
      const { code, message, results } = await response.json();
      results?.forEach((result) => noteResult?.(result));
      const retryAfter = response.headers.get("Retry-After");
      if (retryAfter === null) throw new Error(`${path}: ${message} (HTTP ${response.status}, ${code})`);
      await sleep(1000 * Number(retryAfter), undefined, { signal: this.#signal });
    }
  }
}
