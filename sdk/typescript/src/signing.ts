// Builds and signs transactions.
import { createHash, createPrivateKey, createPublicKey, type KeyObject, sign } from "node:crypto";

/** The PKCS #8 encoding of an Ed25519 private key is this prefix and then the seed. */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
/** An opening has this in place of a receiver. */
const NEW_ACCOUNT = 0xffffffff;

type Body = Record<string, number | string>;

/** A signed transaction. `body` is its JSON document. */
export interface Transaction {
  id: string;
  body: Body;
}

function encodeAccount(name: string, value: number): Buffer {
  if (!Number.isInteger(value) || value < 0 || value >= 2 ** 32) throw new RangeError(`${name} is ${value}; expected an integer from 0 to 2^32-1`);
  const encoded = Buffer.alloc(4);
  encoded.writeUInt32BE(value);
  return encoded;
}

function encodeUint64(name: string, value: bigint): Buffer {
  if (typeof value !== "bigint" || BigInt.asUintN(64, value) !== value) throw new RangeError(`${name} is ${value}; expected a bigint from 0 to 2^64-1`);
  const encoded = Buffer.alloc(8);
  encoded.writeBigUInt64BE(value);
  return encoded;
}

function decode32Bytes(name: string, text: string): Buffer {
  // The message omits the text, which may be a seed.
  if (!/^[0-9a-f]{64}$/i.test(text)) throw new RangeError(`${name} must be 64 hexadecimal digits`);
  return Buffer.from(text, "hex");
}

function encodePayment(sender: number, receiver: number, amount: bigint, nonce: bigint): Buffer {
  return Buffer.concat([encodeAccount("sender", sender), encodeAccount("receiver", receiver), encodeUint64("amount", amount), encodeUint64("nonce", nonce)]);
}

/** Signs for one network with one Ed25519 key. `genesisHash` and `seed` have 64 hexadecimal digits. */
export class Signer {
  readonly genesisHash: string;
  readonly publicKey: string;
  readonly #genesisHash: Buffer;
  readonly #key: KeyObject;

  constructor(genesisHash: string, seed: string) {
    this.#genesisHash = decode32Bytes("genesisHash", genesisHash);
    this.#key = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, decode32Bytes("seed", seed)]), format: "der", type: "pkcs8" });
    this.genesisHash = this.#genesisHash.toString("hex");
    this.publicKey = createPublicKey(this.#key).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
  }

  /** Signs a payment. A `reference` of 0 means none. An opened `receiver` needs `receiverKey`, the key with which it was opened. */
  signTransfer(fields: { sender: number; receiver: number; amount: bigint; nonce: bigint; reference?: bigint; receiverKey?: string }): Transaction {
    const { sender, receiver, amount, nonce, reference = 0n, receiverKey } = fields;
    const payment = encodePayment(sender, receiver, amount, nonce);
    const encodedReference = encodeUint64("reference", reference);
    const body = { from: sender, to: receiver, amount: `${amount}`, nonce: `${nonce}` };
    if (receiverKey !== undefined) {
      if (receiver === sender || receiver === NEW_ACCOUNT) throw new RangeError(`receiver is ${receiver}; expected an opened account other than sender, since receiverKey is given`);
      return this.#signWithPublicKey("SNT3", payment, body, receiverKey, reference);
    }
    if (reference === 0n) return this.#signMessage("SNT1", [this.#genesisHash.subarray(0, 16), payment], [payment], body, reference);
    return this.#signMessage("SNT2", [this.#genesisHash.subarray(0, 8), encodedReference, payment], [payment, encodedReference], body, reference);
  }

  /** Signs the opening of an account for `publicKey`, which `sender` funds with `amount`. */
  signOpenAccount(fields: { sender: number; publicKey: string; amount: bigint; nonce: bigint; reference?: bigint }): Transaction {
    const { sender, publicKey, amount, nonce, reference = 0n } = fields;
    const body = { kind: "open_account", from: sender, amount: `${amount}`, nonce: `${nonce}` };
    return this.#signWithPublicKey("SNA1", encodePayment(sender, NEW_ACCOUNT, amount, nonce), body, publicKey, reference);
  }

  /** Signs the replacement of this key by `publicKey`. */
  signSetKey(fields: { sender: number; publicKey: string; nonce: bigint; reference?: bigint }): Transaction {
    const { sender, publicKey, nonce, reference = 0n } = fields;
    const body = { kind: "set_key", from: sender, nonce: `${nonce}` };
    return this.#signWithPublicKey("SNK1", encodePayment(sender, sender, 0n, nonce), body, publicKey, reference);
  }

  #signWithPublicKey(tag: string, payment: Buffer, body: Body, publicKey: string, reference: bigint): Transaction {
    const fields = Buffer.concat([payment, encodeUint64("reference", reference), decode32Bytes("publicKey", publicKey)]);
    const message = [this.#genesisHash.subarray(0, 8), createHash("sha256").update(fields).digest()];
    return this.#signMessage(tag, message, [fields], { ...body, public_key: publicKey.toLowerCase() }, reference);
  }

  #signMessage(tag: string, message: Buffer[], idFields: Buffer[], body: Body, reference: bigint): Transaction {
    const signature = sign(null, Buffer.concat([Buffer.from(tag), ...message]), this.#key).toString("hex");
    return {
      id: Buffer.concat([this.#genesisHash.subarray(0, 8), ...idFields]).toString("hex"),
      body: { ...body, ...(reference === 0n ? {} : { reference: `${reference}` }), signature },
    };
  }
}
