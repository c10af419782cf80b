// Pays each payout exactly once, by tying it to one nonce before anything is sent.
import type { Client } from "./client.js";
import type { NonceStore, Payout } from "./nonce-store.js";
import type { Result } from "./responses.js";
import type { Signer } from "./signing.js";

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
    const { reference } = payout;
    if (!reference) throw new RangeError(`reference is ${reference}; expected the payout's number, from 1`);
    const signPayout = ({ receiver, amount, receiverKey }: Payout, nonce: bigint) =>
      this.signer.signTransfer({ sender: this.account, receiver, amount, nonce, reference, receiverKey });
    // This checks the values before they take a nonce.
    signPayout(payout, 0n);
    await this.#checkReceiver(payout);
    const getFirstNonce = async () => (await this.client.getAccount(this.account)).nextNonce;
    const { payout: stored, nonce } = await this.store.assignNonce(`${this.signer.genesisHash}:${this.account}`, payout, getFirstNonce);
    if (!(await this.#isSamePayout(stored, payout))) {
      throw new RangeError(`reference ${reference} already belongs to a payout of ${stored.amount} to account ${stored.receiver}`);
    }
    const result = await this.client.submitTransaction(signPayout(payout, nonce));
    if (result.reason !== "nonce_conflict" || (stored.receiver === payout.receiver && stored.receiverKey === payout.receiverKey)) return result;
    // The nonce's user may be this payout as it was stored, which has another ID.
    return this.client.submitTransaction(signPayout(stored, nonce));
  }

  /** A recovery can give an opened account another index, and a store may lack its key. The nonce stays, so no chain pays twice. */
  async #isSamePayout(stored: Payout, { receiver, amount, receiverKey }: Payout): Promise<boolean> {
    if (stored.amount !== amount) return false;
    if (stored.receiverKey !== undefined) return stored.receiverKey === receiverKey;
    return stored.receiver === receiver || (receiverKey !== undefined && stored.receiver >= (await this.client.getNetwork()).genesisAccountCount);
  }

  /** Keeps a payout that the network would refuse from taking a nonce. */
  async #checkReceiver({ receiver, receiverKey }: Payout): Promise<void> {
    const { openingKey } = await this.client.getAccount(receiver);
    if (receiverKey === openingKey) return;
    if (receiverKey === undefined) throw new RangeError(`receiver ${receiver} is an opened account; expected the key with which it was opened as receiverKey`);
    throw new RangeError(`receiver ${receiver} was not opened with receiverKey ${receiverKey}; findAccount returns the index of that key`);
  }
}
