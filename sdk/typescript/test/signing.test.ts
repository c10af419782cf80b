// Checks the vectors in SNOWNET_VECTORS, which the Go SDK shares.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Signer } from "snownet";

test("it signs the shared vectors", () => {
  const vectors = JSON.parse(readFileSync(process.env.SNOWNET_VECTORS!, "utf8"));
  const signer = new Signer(vectors.genesis_hash, vectors.seed);
  assert.equal(signer.publicKey, vectors.public_key);
  assert.ok(vectors.transactions.length > 0);
  for (const expected of vectors.transactions) {
    const { kind, from, to, amount = 0, nonce, reference = 0, public_key } = expected.body;
    const fields = { sender: from, receiver: to, amount: BigInt(amount), nonce: BigInt(nonce), reference: BigInt(reference), publicKey: public_key, receiverKey: public_key };
    const signed = kind === "open_account" ? signer.signOpenAccount(fields) : kind === "set_key" ? signer.signSetKey(fields) : signer.signTransfer(fields);
    assert.deepEqual(signed, expected);
  }
});

test("values out of range are refused", () => {
  const signer = new Signer("00".repeat(32), "11".repeat(32));
  for (const amount of [-1n, 2n ** 64n, 1.5, "1"]) {
    assert.throws(() => signer.signTransfer({ sender: 1, receiver: 2, amount: amount as bigint, nonce: 0n }), /amount is/);
  }
  assert.throws(() => signer.signTransfer({ sender: 1, receiver: 2.5, amount: 1n, nonce: 0n }), /receiver is 2.5/);
});

test("a transfer with a receiver key is never an account change", () => {
  const signer = new Signer("00".repeat(32), "11".repeat(32));
  for (const receiver of [1, 2 ** 32 - 1]) {
    assert.throws(() => signer.signTransfer({ sender: 1, receiver, amount: 0n, nonce: 0n, receiverKey: "22".repeat(32) }), /other than sender/);
  }
});
