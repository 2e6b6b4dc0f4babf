// Holds the declared types to what the Rust inside reads and writes, and both to the vectors that every SDK shares.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inspect } from "node:util";
import * as epochal from "epochal";
import { compute } from "#lib/native.js";
import { checkValues, paying, SDK, transfer } from "./support.js";

type Vector = { bytes: string; network: string; seed: string; text: string; request: string };
const shared = (name: string) => JSON.parse(readFileSync(`${SDK}/../${name}.json`, "utf8"));
const { requests, entries }: Record<string, Vector[]> = shared("vectors");
const bytes = (text: string) => Buffer.from(text, "hex");
const hex = (data: Uint8Array) => Buffer.from(data).toString("hex");

const key = epochal.SecretKey.fromSeed(Buffer.alloc(32, 7));
const newSigner = () =>
  new epochal.Signer({ network: "07".repeat(32), key, sender: { client: 0 }, next: 5n });

/** Rust's refusal of an unknown variant names every one that there is. */
function variants(wanted: object, units: string[] = []): Record<string, true> {
  try {
    compute(wanted);
  } catch (error) {
    const names = [...(error as Error).message.split("expected one of")[1].matchAll(/`(\w+)`/g)].map(
      (it) => it[1],
    );
    const camel = (name: string) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
    return Object.fromEntries(names.map((name) => [units.includes(name) ? name : camel(name), true]));
  }
  assert.fail("it was accepted");
}

test("the types have just the variants and the fields that Rust has", () => {
  const refusals = Object.keys(variants({ isDone: { refused: "?" } })).map((name) =>
    name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
  );
  checkValues("vectors.ts", [
    ["Record<Names<E.Operation>, true>", variants({ readOperation: "?" }, ["cancel_key_change"])],
    ["Record<Names<E.Motion>, true>", variants({ readOperation: { approve: "?" } })],
    ["Record<Names<E.Outcome>, true>", variants({ isDone: "?" })],
    ["Record<E.Refusal, true>", Object.fromEntries(refusals.map((name) => [name, true]))],
    ["E.RequestFields[]", requests.map((each) => epochal.SignedRequest.from(bytes(each.bytes)).fields)],
    ["E.Entry[]", entries.map((each) => compute({ readEntry: each.bytes }))],
  ]);
});

test("each shared request that is read and signed again has the same body", async () => {
  for (const vector of requests) {
    const fields = epochal.SignedRequest.from(bytes(vector.bytes)).fields;
    const { sender, sequence, details, endorsement, deadline } = fields;
    let operation = details ? { detailed: { details, operation: fields.operation } } : fields.operation;
    if (endorsement && typeof operation === "object" && "answer" in operation) {
      operation = { cosignedAnswer: { ...operation.answer, endorsement } };
    }
    const identity = { network: vector.network, key: epochal.SecretKey.fromSeed(bytes(vector.seed)), sender };
    const signed = await new epochal.Signer({ ...identity, next: sequence }).sign(operation, {
      until: deadline,
    });
    // The signature is hedged, and the vector may have a nonce or tags before it.
    assert(vector.bytes.startsWith(hex(signed.bytes.subarray(0, -64))), inspect(fields));
  }
});

test("each shared malformed request is refused", () => {
  for (const [name, request] of Object.entries<string>(shared("vectors").malformed_requests)) {
    assert.throws(() => epochal.SignedRequest.from(bytes(request)), epochal.Malformed, name);
  }
});

test("each shared seal opens, or fails to, as in the other SDKs", () => {
  for (const { seed, network, request, text } of shared("banking").sealed as Vector[]) {
    const secret = new epochal.DecryptionKey(epochal.SecretKey.fromSeed(bytes(seed)));
    const open = () => hex(secret.open(network, epochal.SignedRequest.from(bytes(request))));
    if (typeof text === "string") assert.equal(open(), text);
    else assert.throws(open, epochal.SealError);
  }
});

test("64 bits survive, and text stays text", async () => {
  const most = paying(transfer(2n ** 64n - 1n));
  assert.deepEqual((await newSigner().sign(most)).fields.operation, most);
  const odd = { setAddress: { address: '{"$":"1"} snake_case é' } };
  assert.deepEqual(compute({ readOperation: odd }), odd);
  assert.equal(epochal.majorUnits(-(2n ** 64n), { decimals: 2 }), "-184467440737095516.16");
  assert.equal(epochal.parseAccount(epochal.printAccount(2n)), 2n);
  assert.throws(() => epochal.minorUnits("1.005", { currency: "EUR", decimals: 2 }), epochal.Malformed);
});

test("a wrong value is refused by name, and uses no sequence", async () => {
  const signer = newSigner();
  const circle: Record<string, unknown> = {};
  circle.hold = circle;
  const withAmount = (amount: unknown) => paying({ ...transfer(1n), amount: amount as bigint });
  const cases: [unknown, RegExp][] = [
    [withAmount(2 ** 53), /below 2\^53/],
    [withAmount(2.5), /2.5 is not a whole number/],
    [withAmount(Number.NaN), /NaN/],
    [withAmount(2n ** 64n), /amount/],
    [withAmount(-1n), /amount/],
    [withAmount("250"), /amount/],
    [withAmount(undefined), /missing field `amount`/],
    [{ transfers: { transfers: [transfer(1n)] } }, /missing field `allOrNothing`/],
    [
      { hold: { transfer: transfer(1n), conter: { from: 1n, to: 0n, amount: 1n }, seconds: 9 } },
      /no field `conter`/,
    ],
    [{ hold: { transfer: transfer(1n), counter: transfer(1n), seconds: 9 } }, /no field `reference`/],
    [{ reject: { hold: 1n }, accept: { hold: 1n } }, /./],
    [{ setAddress: { address: "\ud800" } }, /./],
    [circle, /contains itself/],
    [paying(), /transfer/],
  ];
  for (const [operation, message] of cases) {
    await assert.rejects(signer.sign(operation as epochal.Operation), { name: "Malformed", message });
  }
  await assert.rejects(signer.sign("void", { deadline: 1n } as object), /no option `deadline`/);
  assert.equal(signer.next, 5n);
});

test("printing what holds a secret does not show it", () => {
  const outbox = new epochal.Outbox({ folder: "x", network: "00".repeat(32), key, sender: { client: 0 } });
  assert.doesNotMatch(
    inspect([key, outbox, new epochal.DecryptionKey(key), newSigner()], { depth: 9 }),
    /0707/,
  );
});

test("a BIC leads to its bank's account, unless that has been removed", () => {
  const bank = (bic: string, account: bigint) => ({ bic, accounts: [{ currency: "EUR", account }] });
  const directory = {
    members: [bank("BANKDEFFXXX", 4n), bank("GONEDEFFXXX", 5n)],
    removed: [1],
    scheme: { participants: [{ ...bank("SMALDEFF123", 6n), sponsor: 0 }] },
  } as epochal.Directory;
  assert.deepEqual(
    ["bankdeff", "SMALDEFF123"].map((bic) => epochal.accountOf(directory, bic, "EUR")),
    [4n, 6n],
  );
  assert.equal(epochal.memberWith(directory, "SMALDEFF123"), 0);
  for (const [bic, currency] of [
    ["GONEDEFF", "EUR"],
    ["BANKDEFF", "USD"],
    ["NONEDEFF", "EUR"],
  ]) {
    assert.throws(() => epochal.accountOf(directory, bic, currency), epochal.NotFound);
  }
});
