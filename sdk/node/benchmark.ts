// Times the SDK against a new localnet: `node build/benchmark.js localnet/epochal.toml [COUNT]`. `./check` compiles it.
//
// It prints each call's rate, and this process's processor time for each item. It checks every answer.
// Its calls are those of the Python SDK's benchmark.

import assert from "node:assert/strict";
import * as epochal from "epochal";

const CALLERS = 2000;
const REFERENCE = "00".repeat(16);

async function timed(name: string, count: number, work: () => Promise<unknown>): Promise<void> {
  const [began, before] = [performance.now(), process.cpuUsage()];
  await work();
  const [rate, { user, system }] = [(1000 * count) / (performance.now() - began), process.cpuUsage(before)];
  const show = (figure: number) => Math.round(figure).toLocaleString("en").padStart(9);
  console.log(`${name.padEnd(40)}${show(rate)} a second${show((user + system) / count)} µs each`);
}

function repeat(name: string, call: () => Promise<void>, count: number, callers: number): Promise<void> {
  let left = count;
  const caller = async () => {
    while (left-- > 0) await call();
  };
  return timed(`${name}, ${callers} at once`, count, () =>
    Promise.all(Array.from({ length: callers }, caller)),
  );
}

const pareto = (shape: number) => Math.floor((1 - Math.random()) ** (-1 / shape));
const [profile, count] = [epochal.readProfile(process.argv[2]), Number(process.argv[3] ?? 20_000)];
const [client, sender] = [await epochal.Client.connect(profile), { client: 0 }];
const [key, { next }] = [await epochal.openProfileKey(profile), await client.sequences(sender)];
const signer = new epochal.Signer({ network: client.network, key, sender, next });
const { outcome, entry: opened } = await client.submit(
  await signer.sign({ openAccount: { currency: "EUR" } }),
);
assert(typeof outcome === "object" && "created" in outcome);
const payee = outcome.created;

async function pay(): Promise<void> {
  const transfer = { from: BigInt(Math.min(pareto(1) - 1, 9)), to: payee, amount: 1n, reference: REFERENCE };
  assert((await client.submit(await signer.transfer(transfer))).ok);
}

/** A few accounts are far busier than the rest. That one does not exist takes a proof too. */
async function read(): Promise<void> {
  const number = BigInt(pareto(0.5) % 1_000_000);
  assert.equal((await client.balance(number)).account !== null, number <= payee);
}

let paid = 0;
for (const [calls, callers] of [
  [100, 1],
  [Math.floor(count / 10), 32],
  [count, CALLERS],
]) {
  await repeat("transfers", pay, calls, callers);
  await repeat("balances", read, calls, callers);
  paid += calls;
  await timed(`a proved statement of ${paid} lines`, paid, async () => {
    assert.equal((await client.provedStatement(payee)).lines.length, paid);
  });
  await timed(`a feed of ${paid} payments`, paid, async () => {
    let found = 0;
    for await (const { items } of client.followFeed(0, opened.position + 1n)) {
      found += items.filter((item) => item.account === payee).length;
      if (found >= paid) break;
    }
  });
  await timed(`a log of ${paid} entries`, paid, async () => {
    const last = opened.position + BigInt(paid - 1);
    for await (const entry of client.followLog(opened.position)) if (entry.position === last) break;
  });
}
