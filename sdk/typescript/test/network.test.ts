// Uses a real network, which the binary in SNOWNET_BINARY runs.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, before, test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { Client, type ClientOptions, FileNonceStore, Payer, type Payout, type Result, Signer, type StatementEntry } from "snownet";

const BALANCE = 1_000_000n;
const directory = mkdtempSync(`${tmpdir()}/snownet-`);
let nodes: { name: string; api_url: string }[];
let options: ClientOptions;

async function runCommand(...parameters: string[]): Promise<any> {
  return JSON.parse((await promisify(execFile)(process.env.SNOWNET_BINARY!, ["--dir", `${directory}/network`, "--json", ...parameters])).stdout);
}

function connectClient(t: TestContext, token = options.token): Client {
  const client = new Client(nodes.map((node) => node.api_url), { ...options, token });
  t.after(() => client.close());
  return client;
}

async function createSigner(client: Client, account: number): Promise<Signer> {
  return new Signer((await client.getNetwork()).genesisHash, (await runCommand("keys", "export", `${account}`)).keys[0].seed);
}

before(async () => {
  await runCommand("up", "--nodes", "5", "--accounts", "10", "--balance", `${BALANCE}`, "--archive", "2", "--api-tls");
  await runCommand("credential", "issue", "--role", "client", "--name", "shop", "--output", `${directory}/shop`);
  options = { token: readFileSync(`${directory}/shop/token`, "utf8"), caFile: `${directory}/shop/ca.pem` };
  nodes = (await runCommand("status")).nodes;
});

after(async () => {
  await runCommand("down", "--delete");
  rmSync(directory, { recursive: true });
});

test("workers pay once while their node is killed", async (t) => {
  const client = connectClient(t);
  const signer = await createSigner(client, 1);
  const payouts = Array.from({ length: 60 }, (_, index): Payout => ({ reference: BigInt(index + 1), receiver: 2, amount: BigInt(index + 1) }));
  async function payAll(selected: Payout[]): Promise<Map<bigint, Result>> {
    const payer = new Payer(connectClient(t), signer, 1, new FileNonceStore(`${directory}/nonces`));
    const results = new Map<bigint, Result>();
    for (const payout of selected) results.set(payout.reference, await payer.payOnce(payout));
    return results;
  }

  const entries = connectClient(t).followStatement(2);
  const followed: StatementEntry[] = [];
  const workers = Promise.all([payAll(payouts), payAll([...payouts].reverse())]);
  while (followed.length < 5) followed.push((await entries.next()).value!);
  await runCommand("fault", "kill", nodes[0].name);
  t.after(() => runCommand("fault", "start", nodes[0].name));
  const [results, reversedResults] = await workers;
  assert.deepEqual(reversedResults, results);
  assert.deepEqual(await payAll(payouts), results);

  const last = await client.submitTransaction(signer.signTransfer({ sender: 1, receiver: 2, amount: 0n, nonce: 60n }));
  for await (const entry of entries) {
    if (entry.id === last.id) break;
    followed.push(entry);
  }
  const paid = followed.filter((entry) => entry.status === "accepted").sort((a, b) => Number(a.reference - b.reference));
  assert.deepEqual(
    paid.map(({ reference, amount, id, status }) => [reference, amount, id, status]),
    payouts.map(({ reference, amount }) => [reference, amount, results.get(reference)!.id, results.get(reference)!.status]),
  );
  assert.equal((await client.getAccount(2)).balance, BALANCE + (60n * 61n) / 2n);
  const { entries: resumed } = await client.getStatement(2, { after: followed[2].cursor, limit: 1 });
  assert.deepEqual(resumed.map((entry) => ({ ...entry, cursor: followed[3].cursor })), followed.slice(3, 4));
  assert.equal((await client.getStatement(2, { after: resumed[0].cursor, limit: 1 })).entries[0].id, followed[4].id);
});

test("it opens an account and replaces its key", async (t) => {
  const client = connectClient(t);
  const funder = await createSigner(client, 3);
  const [first, second] = [0, 1].map(() => new Signer(funder.genesisHash, randomBytes(32).toString("hex")));
  const opening = funder.signOpenAccount({ sender: 3, publicKey: first.publicKey, amount: 50n, nonce: 0n });
  const opened = await client.submitTransaction(opening);
  assert.deepEqual([opened.id, opened.status, opened.account], [opening.id, "accepted", 10]);
  assert.deepEqual(await client.submitTransaction(opening), opened);
  assert.equal((await client.submitTransaction(first.signSetKey({ sender: 10, publicKey: second.publicKey, nonce: 0n }))).status, "accepted");
  assert.equal((await client.submitTransaction(second.signTransfer({ sender: 10, receiver: 4, amount: 20n, nonce: 1n }))).status, "accepted");
  await assert.rejects(client.submitTransaction(first.signTransfer({ sender: 10, receiver: 4, amount: 20n, nonce: 2n })), { code: "key_replaced" });
  const { balance, publicKey } = await client.getAccount(10);
  assert.deepEqual([balance, publicKey], [30n, second.publicKey]);

  const payer = new Payer(client, await createSigner(client, 7), 7, new FileNonceStore(`${directory}/nonces-of-7`));
  const payTo = (receiverKey?: string) => payer.payOnce({ reference: 1n, receiver: 10, amount: 5n, receiverKey });
  await assert.rejects(payTo(), /as receiverKey/);
  await assert.rejects(payTo(funder.publicKey), /was not opened with/);
  for (const { publicKey } of [first, second]) assert.equal((await payTo(publicKey)).status, "accepted");
  assert.equal((await client.getAccount(10)).balance, 35n);
  assert.deepEqual(await Promise.all([first, second, funder].map(({ publicKey }) => client.findAccounts(publicKey))), [[10], [10], []]);

  // The store has the index that the receiver had before a recovery.
  const store = new FileNonceStore(`${directory}/nonces-of-8`);
  const payout = { reference: 1n, receiver: 11, amount: 5n, receiverKey: first.publicKey };
  await store.assignNonce(`${funder.genesisHash}:8`, payout, async () => 0n);
  assert.equal((await new Payer(client, await createSigner(client, 8), 8, store).payOnce({ ...payout, receiver: 10 })).status, "accepted");
});

test("a wrong token is refused", async (t) => {
  await assert.rejects(connectClient(t, "wrong").getNetwork(), { code: "unauthorized" });
});

test("bad payouts take no nonce", async (t) => {
  const client = connectClient(t);
  const payer = new Payer(client, await createSigner(client, 5), 5, new FileNonceStore(`${directory}/other-nonces`));
  await assert.rejects(payer.payOnce({ reference: 1n, receiver: 999, amount: 1n }), { code: "unknown_account" });
  await assert.rejects(payer.payOnce({ reference: 1n, receiver: 6, amount: -1n }), /amount is -1/);
  assert.equal((await payer.payOnce({ reference: 1n, receiver: 6, amount: BALANCE + 1n })).reason, "insufficient_funds");
  await assert.rejects(payer.payOnce({ reference: 1n, receiver: 6, amount: 1n }), /already belongs/);
  assert.equal((await client.getAccount(5)).nextNonce, 1n);
});

test("a payout from untyped data leaves the nonce store readable", async () => {
  const assignNonce = (payout: object) => new FileNonceStore(`${directory}/untyped-nonces`).assignNonce("payer", payout as Payout, async () => 0n);
  assert.equal((await assignNonce({ reference: 1n, receiver: 6, amount: 1n, receiverKey: null })).nonce, 0n);
  await assert.rejects(assignNonce({ reference: 2n, receiver: 6, amount: 1.5 }), /1\.5/);
  await assert.rejects(assignNonce({ reference: 2n, amount: 1n }), /lacks a receiver/);
  assert.equal((await assignNonce({ reference: 2, receiver: 6, amount: "01" })).nonce, 1n);
  assert.equal((await assignNonce({ reference: 3n, receiver: 6, amount: 1n })).nonce, 2n);
  assert.equal((await assignNonce({ reference: 4n, receiver: 6, amount: 1n, receiverKey: Buffer.alloc(32) })).payout.receiverKey, undefined);
  assert.equal((await assignNonce({ reference: 5n, receiver: 6, amount: 1n, receiverKey: "\ud800" })).payout.receiverKey, "\ufffd");
});
