// Checks the client's decisions against scripted nodes.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import dns from "node:dns";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, readFileSync, rmSync, statSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { ChainReplacedError, Client, type ClientOptions, FileNonceStore, OutcomeUnknownError, Signer } from "snownet";

type Answer = [status: number, document: unknown];

const POSITION = `5:${"a".repeat(64)}:0`;
const TRANSFER = new Signer("00".repeat(32), "11".repeat(32)).signTransfer({ sender: 1, receiver: 2, amount: 3n, nonce: 0n });
const OUTCOME = { id: TRANSFER.id, status: "accepted", height: 7, position: `7:${"b".repeat(64)}:0`, confirmed: true };
const ACCEPTED: Answer = [200, OUTCOME];
const UNCONFIRMED: Answer = [200, { ...OUTCOME, confirmed: false }];
const PENDING: Answer = [200, { id: TRANSFER.id, status: "pending", position: POSITION, confirmed: true }];
const BAD_SIGNATURE: Answer = [422, { code: "bad_signature", message: "wrong key", accepted_height: 5 }];
const CHAIN_REPLACED: Answer = [409, { code: "chain_replaced", message: "block 5 is gone", accepted_height: 5 }];
const PROXY_ERROR: Answer = [502, "Bad Gateway"];

async function connectClient(t: TestContext, answers: Answer[], options: ClientOptions = {}, paths: string[] = []): Promise<Client> {
  const server = createServer((request, response) => {
    paths.push(request.url!);
    const [status, document] = answers[Number(request.url!.split("/")[1])];
    response.writeHead(status).end(JSON.stringify(document));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client(answers.map((_, index) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${index}`), options);
  t.after(() => client.close().then(() => server.close()));
  return client;
}

test("a minority cannot refuse or refute", async (t) => {
  for (const faulty of [BAD_SIGNATURE, CHAIN_REPLACED, UNCONFIRMED, PROXY_ERROR, PENDING]) {
    const paths: string[] = [];
    const client = await connectClient(t, [faulty, ACCEPTED], { position: POSITION }, paths);
    assert.equal((await client.submitTransaction(TRANSFER)).height, 7);
    assert.equal(client.position, OUTCOME.position);
    assert.deepEqual(paths.map((path) => path.includes("position=5")), [true, true]);
  }
});

test("a majority refuses", async (t) => {
  const client = await connectClient(t, [BAD_SIGNATURE, BAD_SIGNATURE, ACCEPTED]);
  await assert.rejects(client.submitTransaction(TRANSFER), { name: "RefusedError", code: "bad_signature" });
});

test("a refusal is not final if a node may hold the transfer", async (t) => {
  for (const holder of [PENDING, PROXY_ERROR, UNCONFIRMED]) {
    await assert.rejects((await connectClient(t, [holder, BAD_SIGNATURE, BAD_SIGNATURE])).submitTransaction(TRANSFER), OutcomeUnknownError);
  }
});

test("an unconfirmed outcome is not final", async (t) => {
  const client = await connectClient(t, [UNCONFIRMED], { timeoutMs: 300 });
  await assert.rejects(client.submitTransaction(TRANSFER), OutcomeUnknownError);
  assert.equal(client.position, undefined);
});

test("a replaced chain is reported until it is acknowledged", async (t) => {
  const client = await connectClient(t, [CHAIN_REPLACED, PROXY_ERROR, UNCONFIRMED], { position: POSITION });
  await assert.rejects(client.submitTransaction(TRANSFER), ChainReplacedError);
  assert.equal(client.position, POSITION);
  client.acknowledgeChainReplacement();
  assert.equal(client.position, undefined);
});

test("a burst of calls has a bounded number of requests in progress", async (t) => {
  const client = await connectClient(t, [ACCEPTED]);
  let requestCount = 0;
  const countRequest = () => requestCount++;
  subscribe("undici:request:create", countRequest);
  const results = Promise.all(Array.from({ length: 1000 }, () => client.submitTransaction(TRANSFER)));
  // This runs the pending promise callbacks, but no I/O.
  await Promise.resolve().then(() => new Promise((resolve) => process.nextTick(resolve)));
  unsubscribe("undici:request:create", countRequest);
  assert.equal(requestCount, 256);
  assert.deepEqual(new Set((await results).map(({ status }) => status)), new Set(["accepted"]));
});

test("a call and close() end although the first connection closes before undici has its parser", () => {
  // undici compiles its parser once, so this needs a new process. That exits with status 13 if a promise can never settle.
  const script = `
    import { subscribe } from "node:diagnostics_channel";
    import { once } from "node:events";
    import { createServer } from "node:http";
    const socketClosed = new Promise((resolve) => subscribe("net.client.socket", ({ socket }) => socket.on("close", resolve)));
    const compile = WebAssembly.compile;
    WebAssembly.compile = (bytes) => socketClosed.then(() => compile(bytes));
    const { Client } = await import("snownet");
    const server = createServer((_, response) => response.end('${JSON.stringify(OUTCOME)}')).once("connection", (socket) => socket.destroy());
    await once(server.unref().listen(0, "127.0.0.1"), "listening");
    const client = new Client(["http://127.0.0.1:" + server.address().port]);
    console.log((await client.submitTransaction(${JSON.stringify(TRANSFER)})).status);
    await client.close();`;
  assert.equal(execFileSync(process.execPath, ["--input-type=module", "--eval", script], { encoding: "utf8" }), "accepted\n");
});

test("a connection that takes longer than the first attempt succeeds", async (t) => {
  const server = createServer((_, response) => response.end(JSON.stringify(OUTCOME)));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client([`http://node.test:${(server.address() as AddressInfo).port}`]);
  t.after(() => client.close().then(() => server.close()));
  const lookup = dns.lookup;
  t.mock.method(dns, "lookup", (_: string, options: dns.LookupOptions, callback: () => void) => setTimeout(() => lookup("127.0.0.1", options, callback), 2700));
  assert.equal((await client.submitTransaction(TRANSFER)).status, "accepted");
});

test("close() ends a socket that is still connecting", async (t) => {
  const client = new Client(["http://node.test:1"]);
  const lookupStarted = new Promise((resolve) => t.mock.method(dns, "lookup", resolve));
  const sockets: Socket[] = [];
  const addSocket = (message: unknown) => sockets.push((message as { socket: Socket }).socket);
  subscribe("net.client.socket", addSocket);
  const rejected = assert.rejects(client.getNetwork(), /closed/);
  await lookupStarted;
  unsubscribe("net.client.socket", addSocket);
  await client.close();
  assert.deepEqual(sockets.map((socket) => socket.destroyed), [true]);
  await rejected;
});

test("an endpoint that is no valid URL leaves no unhandled rejection", async () => {
  const client = new Client(["http://127.0.0.1:undefined"], { timeoutMs: 300 });
  await assert.rejects(client.getNetwork(), { name: "UnavailableError" });
  await client.close();
});

test("a token is not sent in plain text", () => {
  assert.throws(() => new Client(["http://127.0.0.1:1"], { token: "secret" }), /https:/);
});

test("nonces survive a torn record and a rival header", async (t) => {
  const directory = mkdtempSync(`${tmpdir()}/snownet-`);
  t.after(() => rmSync(directory, { recursive: true }));
  const [first, second] = [{ reference: 7n, receiver: 2, amount: 10n }, { reference: 3n, receiver: 2, amount: 2n ** 64n - 1n }];
  assert.deepEqual(await new FileNonceStore(`${directory}/nonces`).assignNonce("payer", first, async () => 40n), { payout: first, nonce: 40n });
  appendFileSync(`${directory}/nonces`, Buffer.alloc(512 - statSync(`${directory}/nonces`).size));
  appendFileSync(`${directory}/nonces`, 'unt": "1"}\n{"payer_id": "payer", "first_nonce": "99"}\n{"reference": "8", "rec');
  const store = new FileNonceStore(`${directory}/nonces`);
  assert.deepEqual(await store.assignNonce("payer", second, async () => 0n), { payout: second, nonce: 41n });
  assert.deepEqual(await store.assignNonce("payer", { ...first, amount: 5n }, async () => 0n), { payout: first, nonce: 40n });
  await assert.rejects(store.assignNonce("other", first, async () => 0n), /belongs to/);
});

test("concurrent calls on a new store read the first nonce once", async (t) => {
  const directory = mkdtempSync(`${tmpdir()}/snownet-`);
  t.after(() => rmSync(directory, { recursive: true }));
  const [store, getFirstNonce] = [new FileNonceStore(`${directory}/nonces`), t.mock.fn(async () => 40n)];
  const references = Array.from({ length: 1000 }, (_, index) => BigInt(index + 1));
  const assignments = await Promise.all(references.map((reference) => store.assignNonce("payer", { reference, receiver: 2, amount: 1n }, getFirstNonce)));
  assert.deepEqual(new Set(assignments.map(({ nonce }) => nonce)), new Set(references.map((reference) => reference + 39n)));
  assert.deepEqual([getFirstNonce.mock.callCount(), readFileSync(`${directory}/nonces`, "utf8").split("first_nonce").length - 1], [1, 1]);
});
