// Signs one transfer, waits for its answer, and follows the block stream until it appears there.
import { Client, signPayment } from "./client.mjs";

const TIMEOUT_MS = 30_000;

/**
 * @param {Client} client
 * @param {string} seed
 * @param {number} from
 * @param {number} to
 * @param {string} amount
 * @param {string} [nonce] That of an earlier run without an answer. Repeating its transfer never pays twice.
 */
async function sendPayment(client, seed, from, to, amount, nonce) {
  const network = await client.getJSON("/v1/network");
  const account = await client.getJSON(`/v1/accounts/${from}`);
  const transfer = signPayment({ from, to, amount, nonce: nonce ?? account.next_nonce }, seed, network.genesis_hash);
  const result = await client.submitTransfer(transfer).catch((error) => {
    throw new Error(`the transfer may still take effect; repeat it with the NONCE ${transfer.nonce}`, { cause: error });
  });
  if (result.status !== "accepted") throw new Error(`transfer ${result.id} is ${result.status}: ${result.reason}`);
  if (result.already_known && nonce === undefined) {
    throw new Error(`this run paid nothing: an equal transfer with nonce ${transfer.nonce} is accepted, and may be that of an earlier run`);
  }
  console.log(`transfer ${result.id} is accepted at height ${result.height}`);

  for await (const block of client.followBlocks(Math.min(account.accepted_height + 1, result.height))) {
    const isFound = block.transfers.some((other) => other.from === from && other.nonce === transfer.nonce);
    console.log(`block ${block.height} has ${block.transfers.length} transfers${isFound ? ", including this one" : ""}`);
    if (isFound) return;
  }
}

const [nodeURL, ...numbers] = process.argv.slice(2);
const seed = process.env.SNOWNET_SEED;
if (!seed || ![3, 4].includes(numbers.length) || !numbers.every((text) => /^\d+$/.test(text))) {
  console.error("usage: SNOWNET_SEED=HEX node pay.mjs NODE_URL FROM TO AMOUNT [NONCE]");
  process.exit(2);
}
try {
  await sendPayment(new Client(nodeURL, AbortSignal.timeout(TIMEOUT_MS)), seed, Number(numbers[0]), Number(numbers[1]), numbers[2], numbers[3]);
} catch (error) {
  console.error(error.cause ? `${error.message}: ${error.cause.message}` : error.message);
  process.exitCode = 1;
}
