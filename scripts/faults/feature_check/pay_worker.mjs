// The same as pay_worker.py, with the TypeScript package.
import { writeSync } from "node:fs";
import { Client, FileNonceStore, Payer, Signer } from "snownet";

const settings = JSON.parse(process.argv[2]);
const client = new Client(settings.endpoints, { token: settings.token, caFile: settings.ca_file });
const printLine = (fields) => writeSync(1, `${JSON.stringify(fields)}\n`);

async function followStatement() {
  for await (const { reference, status, height, cursor } of client.followStatement(settings.receiver, { after: process.argv[4] || undefined })) {
    printLine({ reference: Number(reference), status, height, cursor });
  }
}

followStatement();
const payer = new Payer(client, new Signer(settings.genesis_hash, settings.seed), settings.sender, new FileNonceStore(settings.nonce_file));
for (let reference = Number(process.argv[3]); ; reference++) {
  const { status, height } = await payer.payOnce({ reference: BigInt(reference), receiver: settings.receiver, amount: 1n });
  printLine({ reference, status, height });
}
