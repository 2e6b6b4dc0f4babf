// Makes one call for sdk/faults, and prints how it ended. Each argument is like `name=value`.

import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import * as epochal from "epochal";

const call = Object.fromEntries(process.argv.slice(2).map((word) => word.split(/=(.*)/s, 2)));
const options = { timeout: 1000 * Number(call.timeout) };

async function payment(client: epochal.Client, sender: epochal.Sender): Promise<epochal.Operation> {
  const reference = call.reference || epochal.referenceOf(call.key);
  const transfer = { from: BigInt(call.from), to: BigInt(call.to), amount: BigInt(call.amount), reference };
  const operation: epochal.Operation = call.returns
    ? { return: { transfer, original: { position: BigInt(call.returns), index: 0 } } }
    : { transfers: { allOrNothing: false, transfers: [transfer] } };
  if ("details" in call) {
    const [{ network }, text, directory] = [client, Buffer.from(call.details), await client.directory()];
    // The seal may have been made in another thread.
    return structuredClone(
      epochal.seal(operation, { network, sender, text, directory, banks: [0, 0], reason: call.reason }),
    );
  }
  return "reason" in call ? { detailed: { details: { reason: call.reason }, operation } } : operation;
}

function requestIn(file: string): epochal.SignedRequest {
  return epochal.SignedRequest.from(Buffer.from(JSON.parse(readFileSync(file, "utf8")).request, "base64"));
}

async function make(client: epochal.Client, profile: epochal.Profile): Promise<epochal.Receipt> {
  if (call.verb === "submit") return client.submit(requestIn(call.file), options);
  const { sender, operation } =
    call.verb === "repeat"
      ? requestIn(call.file).fields
      : { sender: { client: 0 }, operation: await payment(client, { client: 0 }) };
  const [folder, own] = [join(dirname(call.profile), "outbox"), await epochal.openProfileKey(profile)];
  const failing = { publicKey: own.publicKey, sign: () => Promise.reject(new Error(call.signer)) };
  const key = call.signer ? failing : own;
  const outbox = new epochal.Outbox({ folder, network: client.network, key, sender });
  return client.submitOnce(outbox, call.key, operation, options);
}

try {
  const profile = epochal.readProfile(call.profile);
  const client = await epochal.Client.connect(profile);
  const { outcome, entry } = await make(client, profile).finally(() => client.close());
  console.log(`${outcome === "done" ? "done" : "refused"} ${entry.position}`);
} catch (error) {
  if (!(error instanceof epochal.EpochalError)) throw error;
  console.log(error.name, error.message);
}
