// Pays each payout exactly once, by tying it to one nonce before anything is sent.
import { type Client, PositionResetError } from "./client.js";
import type { NonceStore, Payout } from "./nonce-store.js";
import type { Account, Result } from "./responses.js";
import type { Signer } from "./signing.js";

/** Pays from `account`, whose nonces only Payers with this `store` may use. */
export class Payer {
  #genesisAccountCount: Promise<number> | undefined;

  constructor(
    private readonly client: Client,
    private readonly signer: Signer,
    private readonly account: number,
    private readonly store: NonceStore,
  ) {}

  /** Returns the final outcome of `payout`. After an error or a crash, call it again. A rejected payout needs a new reference. */
  async payOnce(payout: Payout): Promise<Result> {
    for (;;) {
      try {
        return await this.#payOnOneChain(payout);
      } catch (error) {
        if (!(error instanceof PositionResetError)) throw error;
      }
    }
  }

  /** Sends only to the chain on which it has checked the receiver, since release 4 admits the bare index of a later owner. */
  async #payOnOneChain(payout: Payout): Promise<Result> {
    const { reference, receiver, amount } = payout;
    if (!reference) throw new RangeError(`reference is ${reference}; expected the payout's number, from 1`);
    const signPayout = (nonce: bigint, receiverKey?: string) => this.signer.signTransfer({ sender: this.account, receiver, amount, nonce, reference, receiverKey });
    // This checks the values before they take a nonce.
    signPayout(0n);
    const resetCount = (await this.#isOpened(receiver)) ? this.client.resetCount : undefined;
    const account = await this.#checkReceiver(payout);
    const getFirstNonce = async () => (await this.client.getAccount(this.account)).nextNonce;
    const { payout: stored, nonce } = await this.store.assignNonce(`${this.signer.genesisHash}:${this.account}`, payout, getFirstNonce);
    if (!(await this.#isSamePayout(stored, payout))) {
      throw new RangeError(`reference ${reference} already belongs to a payout of ${stored.amount} to account ${stored.receiver}`);
    }
    // Release 4 cannot execute a transfer with a key, so the key is signed only if the network needs it.
    const openingKey = receiver === this.account ? undefined : account.openingKey;
    const [signedKey, otherKey] = account.needsOpeningKey ? [openingKey, undefined] : [undefined, openingKey];
    const result = await this.client.submitUntilReset(signPayout(nonce, signedKey), resetCount);
    if (result.reason !== "nonce_conflict" || openingKey === undefined) return result;
    // An earlier call may have used the nonce for the other form of this payout, which has another ID.
    return this.client.submitUntilReset(signPayout(nonce, otherKey), resetCount);
  }

  async #isOpened(account: number): Promise<boolean> {
    this.#genesisAccountCount ??= this.client.getNetwork().then(
      (network) => network.genesisAccountCount,
      (error) => {
        this.#genesisAccountCount = undefined;
        throw error;
      },
    );
    return account >= (await this.#genesisAccountCount);
  }

  /** Returns the receiver if it is the intended one. */
  async #checkReceiver({ receiver, receiverKey }: Payout): Promise<Account> {
    const isOpened = await this.#isOpened(receiver);
    const account = await this.client.getAccount(receiver);
    if (!isOpened) return account;
    if (!receiverKey) throw new RangeError(`receiver ${receiver} is an opened account; expected the key with which it was opened as receiverKey`);
    const key = receiverKey.toLowerCase();
    if (key === account.openingKey) return account;
    // A later owner of the index could name the earlier owner's key in a replacement.
    if (account.openingKey === undefined && !this.client.position?.endsWith(":0")) {
      // Release 4 does not report whether the recovery or restore preceded the opening.
      if ((await this.client.findAccountsByKind(key, "open_account")).includes(receiver)) return account;
    } else if (!account.needsOpeningKey && (key === account.publicKey || (await this.client.findAccounts(key)).includes(receiver))) return account;
    throw new RangeError(`receiver ${receiver} was not opened with receiverKey ${key}; findAccounts returns the accounts of that key`);
  }

  /** A recovery can give an opened account another index, and a store may lack its key. The nonce stays, so no chain pays twice. */
  async #isSamePayout(stored: Payout, { receiver, amount, receiverKey }: Payout): Promise<boolean> {
    if (stored.amount !== amount) return false;
    const [key, hasSameIndex] = [stored.receiverKey || receiverKey, stored.receiver === receiver];
    if (!key || (hasSameIndex && key === receiverKey) || !(await this.#isOpened(Math.min(stored.receiver, receiver)))) return hasSameIndex;
    const accounts = await this.client.findAccounts(key);
    return accounts.includes(receiver) && (hasSameIndex || !accounts.includes(stored.receiver));
  }
}
