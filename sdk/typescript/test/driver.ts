// Makes the calls of the Go tests in sdk/: one JSON request on each line of the input, and one reply on each line of the output.
import { createInterface } from "node:readline";
import { type ChainReplacedError, Client, FileNonceStore, type NonceStore, Payer, Signer, type StatementEntry } from "snownet";

const stores = new Map<string, FileNonceStore>();
let client: Client;
let entries: AsyncGenerator<StatementEntry, void>;

function openStore(path: string): FileNonceStore {
  if (!stores.has(path)) stores.set(path, new FileNonceStore(path));
  return stores.get(path)!;
}

/** Acknowledges a chain replacement after its first assignment, as a concurrent call could. */
function createAcknowledgingStore(store: NonceStore): NonceStore {
  const clients = [client];
  return { assignNonce: (...parameters) => store.assignNonce(...parameters).finally(() => clients.pop()?.acknowledgeChainReplacement()) };
}

async function handleRequest(request: Record<string, any>): Promise<object | void> {
  const { account, after, limit } = request;
  const payout = { reference: BigInt(request.reference), receiver: account, amount: BigInt(request.amount), receiverKey: request.key };
  switch (request.call) {
    case "connect":
      client = new Client(request.endpoints, { position: request.position, timeoutMs: request.timeout_ms });
      return;
    case "acknowledge":
      return client.acknowledgeChainReplacement();
    case "submit":
      return client.submitTransaction({ id: request.id, body: request.transfer });
    case "account":
      return client.getAccount(account);
    case "statement": {
      const page = await client.getStatement(account, { after, limit });
      return { entries: page.entries, next_cursor: page.nextCursor };
    }
    case "follow":
      entries = client.followStatement(account, { after });
      return;
    case "next": {
      const entry = (await entries.next()).value!;
      return { entries: [entry], next_cursor: entry.cursor };
    }
    case "assign": {
      const { payout: stored, nonce } = await openStore(request.path).assignNonce("payer", payout, async () => 40n);
      return { nonce, amount: stored.amount };
    }
    case "pay":
    case "pay_and_acknowledge": {
      const store = request.call === "pay" ? openStore(request.path) : createAcknowledgingStore(openStore(request.path));
      return new Payer(client, new Signer((await client.getNetwork()).genesisHash, request.seed), 1, store).payOnce(payout);
    }
  }
}

function describeError({ name, message, resumeCursor, commonHeight }: ChainReplacedError): object {
  return { error: name, message, resume_cursor: resumeCursor, common_height: commonHeight };
}

for await (const line of createInterface({ input: process.stdin })) {
  const reply = (await handleRequest(JSON.parse(line)).catch(describeError)) ?? {};
  console.log(JSON.stringify(reply, (_, value) => (typeof value === "bigint" ? Number(value) : value)));
}
