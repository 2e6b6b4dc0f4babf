import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as epochal from "epochal";
import { command, connect, created, paying, run, transfer } from "./support.js";

/** Client 0's key behind a signing service, which fails as often as it is told to. */
async function service() {
  const der = `302e020100300506032b657004220420${readFileSync("localnet/client.key", "utf8").trim()}`;
  const secret = createPrivateKey({ key: Buffer.from(der, "hex"), format: "der", type: "pkcs8" });
  return {
    publicKey: (await epochal.openKey("localnet/client.key")).publicKey,
    failures: [] as Error[],
    async sign(message: Uint8Array): Promise<Uint8Array> {
      await sleep(1);
      if (this.failures.length > 0) throw this.failures.pop();
      return sign(null, message, secret);
    },
  };
}

test("an external key signs in order, and its failure leaves no gap", async (t) => {
  const [key, cause] = [await service(), new Error("the service is down")];
  const { client, signer, outbox } = await connect(t, key);
  const [first, order] = [signer.next, transfer(1n)];
  key.failures.push(cause);
  const [failed, ...signing] = [1n, 2n, 3n].map((amount) =>
    signer.transfer(Object.assign(order, { amount })),
  );
  await assert.rejects(failed, { name: "KeyUnusable", cause });
  for (const [nth, request] of (await Promise.all(signing)).entries()) {
    const { amount } = (await client.submit(request)).entry.movements[0];
    assert.deepEqual([request.fields.sequence, amount], [first + BigInt(nth), BigInt(nth + 2)]);
  }

  key.failures.push(cause);
  const unsigned = client.submitOnce(outbox, "outside", paying(order));
  await assert.rejects(unsigned, { name: "OutcomeUnknown", cause });
  const keys = Array.from({ length: 20 }, (_, nth) => `outside${nth || ""}`);
  const receipts = await Promise.all(keys.map((each) => client.submitOnce(outbox, each, paying(order))));
  assert(receipts.every((each) => each.ok));
});

test("a wrong signature never leaves, and a close does not wait for a key that hangs", async (t) => {
  const { publicKey } = await service();
  const wrong = await connect(t, { publicKey, sign: () => new Uint8Array(64) });
  await assert.rejects(wrong.signer.sign("void"), epochal.KeyUnusable);

  let closing: Promise<void> | undefined;
  const hang = () => {
    closing = client.close();
    return new Promise<never>(() => {});
  };
  const { client, outbox } = await connect(t, { publicKey, sign: hang });
  await assert.rejects(client.submitOnce(outbox, "hangs", paying(transfer(1n))), epochal.OutcomeUnknown);
  assert(closing);
  await closing;
});

test("an encrypted file and a hardware module each sign, given their secret", async (t) => {
  const { client } = await connect(t);
  const folders = ["/usr/lib/softhsm", "/usr/lib64/pkcs11", "/usr/local/lib/softhsm"];
  const module = folders.map((folder) => `${folder}/libsofthsm2.so`).find(existsSync);
  mkdirSync("tokens");
  writeFileSync("softhsm.conf", `directories.tokendir = ${resolve("tokens")}`);
  writeFileSync("secret", "2468 é\n");
  process.env.SOFTHSM2_CONF = resolve("softhsm.conf");
  run("softhsm2-util", "--init-token", "--free", "--label", "bank", "--so-pin", "135790", "--pin", "2468 é");

  const network = client.network;
  const operator = {
    network,
    key: await epochal.openKey("localnet/operator-0.key"),
    sender: { operator: 0 },
  };
  const office = new epochal.Outbox({ ...operator, folder: "localnet/outbox" });
  for (const words of [
    ["key.pem", "--encrypt"],
    [`pkcs11:token=bank;object=payments?module-path=${module}`],
  ]) {
    command(["keygen", ...words], { EPOCHAL_PASSPHRASE_FILE: "secret" });
    await assert.rejects(epochal.openKey(words[0], "1357"), epochal.KeyUnusable);
    const key = await epochal.openKey(words[0], "2468 é");
    const registered = await client.submitOnce(office, key.publicKey, {
      registerClient: { key: key.publicKey },
    });
    const me = { network, key, sender: { client: Number(created(registered)) } };
    assert((await client.submit(await new epochal.Signer({ ...me, next: 0n }).sign("void"))).ok);
    const outbox = new epochal.Outbox({ ...me, folder: "localnet/outbox" });
    assert((await client.submitOnce(outbox, "first", { openAccount: { currency: "EUR" } })).ok);
  }
});
