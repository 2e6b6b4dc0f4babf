// What a client does to the program that hosts it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import * as epochal from "epochal";
import { connect, profile, run, write } from "./support.js";

const CONNECT = `
  import * as epochal from "epochal";
  const profile = epochal.readProfile("localnet/epochal.toml");
  const client = await epochal.Client.connect(profile);`;

const inUse = () => ["task", "fd"].map((folder) => readdirSync(`/proc/self/${folder}`).length);

/** Waits until the process has no more threads and files than it had, but for a few of Node's own. */
async function returnsTo(before: number[]): Promise<void> {
  for (let tries = 0; inUse().some((count, nth) => count > before[nth] + 6); tries++) {
    assert(tries < 600, `${before} grew to ${inUse()}`);
    await sleep(50);
  }
}

test("a client keeps the process alive just while a call is open", () => {
  const endings = [
    "client.balance(0n).then(() => console.log('ended'));",
    "client.close().then(() => console.log('ended'));",
    "client.followLog(10n ** 12n, { signal: AbortSignal.timeout(200) }).next().catch(() => console.log('ended'));",
    "client.log(10n ** 12n); setTimeout(() => { console.log('ended'); process.exit(); }, 100);",
  ];
  for (const ending of endings)
    assert.equal(run(process.execPath, write("ends.js", CONNECT + ending)), "ended\n");
});

test("a panic ends only its own client", async (t) => {
  const [{ client }, other] = [await connect(t), await connect(t)];
  const calls = [client.log(10n ** 12n), (client as unknown as { panic(): Promise<never> }).panic()];
  await Promise.all(
    calls.map((call) => assert.rejects(call, { name: "OutcomeUnknown", message: /has a bug/ })),
  );
  await assert.rejects(client.balance(0n), epochal.OutcomeUnknown);
  assert((await other.client.balance(0n)).account);
});

test("a closed client leaves no thread and no file", async () => {
  const [before, kept] = [inUse(), [] as epochal.Client[]];
  for (let round = 0; round < 12; round++) {
    kept.push(await epochal.Client.connect(profile));
    await kept[round].balance(0n);
    await kept[round].close();
  }
  await returnsTo(before);
  assert.equal(kept.length, 12);
});

test("a client that is forgotten answers its open calls, and is then freed", () => {
  const source = `${CONNECT}
    import { readdirSync } from "node:fs";
    const threads = () => readdirSync("/proc/self/task").length;
    const [before, rest] = [threads(), () => new Promise((resolve) => setTimeout(resolve, 20))];
    const forget = async () => (await epochal.Client.connect(profile)).log(10n ** 12n, { timeout: 500 });
    const collecting = setInterval(gc, 20);
    const errors = await Promise.all(Array.from({ length: 12 }, () => forget().catch((error) => error.message)));
    while (threads() > before + 6) await rest();
    clearInterval(collecting);
    console.log(errors.filter((message) => message.includes("was closed")).length);`;
  assert.equal(run(process.execPath, "--expose-gc", write("forgets.js", source)), "0\n");
});

test("worker threads share an outbox, and may be terminated in the middle of their calls", async (t) => {
  const file = write(
    "worker.js",
    `${CONNECT}
    import { parentPort, workerData } from "node:worker_threads";
    const me = { network: client.network, key: await epochal.openProfileKey(profile), sender: { client: 0 } };
    const outbox = new epochal.Outbox({ ...me, folder: "localnet/outbox" });
    const { entry } = await client.submitOnce(outbox, "workers", { openAccount: { currency: "EUR" } });
    parentPort.postMessage(entry.position);
    while (workerData) await Promise.all(Array.from({ length: 200 }, () => client.balance(0n)));`,
  );
  const { client } = await connect(t);
  const before = inUse();
  const work = async (isEndless: boolean): Promise<bigint> => {
    const worker = new Worker(file, { workerData: isEndless });
    const [exit, [position]] = [once(worker, "exit"), await once(worker, "message")];
    if (isEndless) await sleep(50 * Math.random()).then(() => worker.terminate());
    assert.deepEqual(await exit, [isEndless ? 1 : 0]);
    return position;
  };
  assert.equal(new Set(await Promise.all(Array.from({ length: 8 }, (_, nth) => work(nth > 1)))).size, 1);
  await returnsTo(before);
  assert((await client.balance(0n)).account);
});
