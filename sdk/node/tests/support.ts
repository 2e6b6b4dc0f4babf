// What the tests share. `check` runs them in a folder that has a running localnet.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import * as epochal from "epochal";

export const SDK = fileURLToPath(new URL("../..", import.meta.url));
export const profile = epochal.readProfile("localnet/epochal.toml");

/** Client 0, which owns accounts 0 to 9. */
export async function connect(test: TestContext, key?: epochal.SigningKey) {
  const [client, sender] = [await epochal.Client.connect(profile), { client: 0 }];
  test.after(() => client.close());
  const me = { network: client.network, key: key ?? (await epochal.openProfileKey(profile)), sender };
  const signer = new epochal.Signer({ ...me, next: (await client.sequences(sender)).next });
  return { client, me, signer, outbox: new epochal.Outbox({ ...me, folder: "localnet/outbox" }) };
}

export function transfer(amount: bigint, from = 0n, to = 1n): epochal.Transfer {
  return { from, to, amount, reference: randomBytes(16).toString("hex") };
}

export function paying(...transfers: epochal.Transfer[]): epochal.Operation {
  return { transfers: { allOrNothing: false, transfers } };
}

export function created({ outcome }: epochal.Receipt): bigint {
  assert(typeof outcome === "object" && "created" in outcome);
  return outcome.created;
}

/** Runs the command, and gives what it printed. */
export function command(words: string[], env: Record<string, string> = {}): string {
  const options = { encoding: "utf8", env: { ...process.env, ...env } } as const;
  return execFileSync(process.env.EPOCHAL ?? "epochal", words, options).trim();
}

/** Writes a file from which `epochal` can be imported, and gives its path. */
export function write(name: string, source: string): string {
  writeFileSync(`${SDK}/build/${name}`, source);
  return `${SDK}/build/${name}`;
}

/** Runs a program that must end well by itself, and gives what it printed. */
export function run(program: string, ...words: string[]): string {
  const { status, signal, stdout, stderr } = spawnSync(program, words, {
    encoding: "utf8",
    timeout: 120_000,
  });
  assert.deepEqual({ status, signal }, { status: 0, signal: null }, stdout + stderr);
  return stdout;
}

export function checkTypes(file: string): void {
  const options = [
    "--ignoreConfig",
    "--noEmit",
    "--strict",
    "--checkJs",
    "--target",
    "es2023",
    "--module",
    "nodenext",
  ];
  const types = ["--types", "node", "--typeRoots", `${SDK}/node_modules/@types`];
  run(`${SDK}/node_modules/.bin/tsc`, ...options, ...types, file);
}

/** A value as source code. */
export function literal(value: unknown): string {
  const marked = JSON.stringify(value, (_, each) => (typeof each === "bigint" ? `bigint:${each}` : each));
  return marked.replace(/"bigint:(-?\d+)"/g, "$1n");
}

/** Has the compiler check that each value is of the type of that name, with no field that it lacks. */
export function checkValues(name: string, values: [type: string, value: unknown][]): void {
  const lines = values.map(([type, value]) => `(${literal(value)}) satisfies ${type};`);
  const names = "type Names<T> = T extends string ? T : keyof T;";
  checkTypes(write(name, ['import type * as E from "epochal";', names, ...lines].join("\n")));
}
