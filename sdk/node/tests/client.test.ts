import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import * as epochal from "epochal";
import { checkValues, command, connect, created, paying, profile, transfer } from "./support.js";

test("each of many transfers at once gets its own receipt, which can be stored and verified", async (t) => {
  const { client, signer } = await connect(t);
  const payee = created(await client.submit(await signer.sign({ openAccount: { currency: "EUR" } })));
  const transfers = Array.from({ length: 600 }, (_, nth) => transfer(BigInt(nth + 1), 4n, payee));
  const receipts = await Promise.all(transfers.map(async (it) => client.submit(await signer.transfer(it))));
  for (const [nth, { ok, entry, bytes }] of receipts.entries()) {
    assert.deepEqual([ok, entry.movements[0].reference], [true, transfers[nth].reference]);
    assert.deepEqual(await client.verify(bytes), entry);
  }
  // N1001: a call failed while a receipt was being verified.
  const [, balance] = await Promise.all([client.verify(receipts[0].bytes), client.balance(payee)]);
  assert.equal(balance.account?.balance, 300n * 601n);

  const stored = Buffer.from(receipts[7].bytes);
  writeFileSync("receipt.json", JSON.stringify({ receipt: stored.toString("base64") }));
  assert.equal(JSON.parse(command(["receipt", "verify", "receipt.json", "--json"])).outcome, "done");
  stored[16] ^= 1;
  await assert.rejects(client.verify(stored), epochal.Invalid);
});

test("a refusal is a receipt, and a lost sequence is an error that has one", async (t) => {
  const { client, me, signer } = await connect(t);
  const rival = new epochal.Signer({ ...me, next: signer.next });
  const request = await signer.transfer(transfer(2n ** 60n));
  const refused = await client.submit(request);
  assert.deepEqual([refused.ok, refused.entry.movements], [false, []]);
  assert.deepEqual((await client.submit(epochal.SignedRequest.from(request.bytes))).entry, refused.entry);
  assert.deepEqual((await client.receipt(me.sender, request.fields.sequence))?.entry, refused.entry);
  assert.equal(await client.receipt(me.sender, signer.next + 9n), null);

  const taken = await client.submit(await rival.transfer(transfer(1n))).catch((error) => error);
  assert(taken instanceof epochal.SequenceTaken);
  assert.deepEqual(await client.verify(taken.receipt.bytes), refused.entry);

  const late = await signer.transfer(transfer(1n));
  await client.submit(await signer.void(late.fields.sequence));
  await assert.rejects(client.submit(late), epochal.CalledOff);
  assert.deepEqual((await client.submit(await signer.sign("void", { until: 1n }))).outcome, {
    refused: "late",
  });
});

test("an idempotency key pays once, and refuses another operation", async (t) => {
  const { client, outbox } = await connect(t);
  const operation = paying(transfer(5n));
  const receipts = await Promise.all([0, 1, 2].map(() => client.submitOnce(outbox, "once", operation)));
  assert.equal(new Set(receipts.map((each) => each.entry.position)).size, 1);
  const reused = await client.submitOnce(outbox, "once", paying(transfer(6n))).catch((error) => error);
  assert(reused instanceof epochal.KeyReused);
  assert.deepEqual(reused.request.fields.operation, operation);
});

test("every read gives what was paid, in the type that is declared", async (t) => {
  const { client, me, signer } = await connect(t);
  const send = async (operation: epochal.Operation) => {
    const receipt = await client.submit(await signer.sign(operation));
    assert(
      receipt.ok,
      JSON.stringify(Object.values(receipt.outcome), (_, it) => `${it}`),
    );
    return receipt;
  };
  const account = created(await send({ openAccount: { currency: "EUR" } }));
  const paid = transfer(70n, 5n, account);
  const { entry } = await send(paying(paid));
  await send(await client.paymentProof({ position: entry.position, index: 0 }));
  const back = await send({
    return: { transfer: transfer(30n, account, 5n), original: { position: entry.position, index: 0 } },
  });
  await send({ queue: { transfer: transfer(999n, account, 5n), seconds: 600, others: [] } });

  const [proved, queued] = [await client.provedStatement(account), await client.queued(account)];
  assert.deepEqual(
    proved.lines.map((line) => [line.change, line.balance]),
    [
      [70n, 70n],
      [-30n, 40n],
    ],
  );
  assert.equal(queued.items[0].payment.transfer.amount, 999n);
  const first = await client.provedStatement(account, { until: back.entry.time });
  const second = await client.provedStatement(account, { mark: first.mark });
  assert.deepEqual([first.closing, second.opening, second.lines], [70n, 70n, proved.lines.slice(1)]);
  assert.deepEqual((await client.provedStatement(account, { since: back.entry.time })).lines, second.lines);
  const [statement, found] = [
    await client.statement(account, { reference: paid.reference }),
    await client.search(account, paid.reference),
  ];
  assert.deepEqual([statement.lines, found.items], [proved.lines.slice(0, 1), [entry]]);
  const [balances, accounts] = [
    await client.balances([account, 999_999n]),
    await client.accounts(0, account),
  ];
  assert.deepEqual(
    balances.map((it) => it.account?.balance),
    [40n, undefined],
  );
  assert.deepEqual(accounts.items, [{ number: account, account: balances[0].account }]);
  const day = await client.businessDay(entry.time);
  assert(day.since <= entry.time && entry.time < day.until);
  assert.deepEqual(await client.log(entry.position, { limit: 1 }), [entry]);
  assert.equal(typeof (await client.status()).position, "string");
  await assert.rejects(client.provedStatement(999_999n), epochal.NotFound);

  const typeOf = (method: keyof epochal.Client) => `Awaited<ReturnType<E.Client["${method}"]>>`;
  checkValues("answers.ts", [
    [typeOf("provedStatement"), proved],
    [typeOf("queued"), queued],
    [typeOf("statement"), statement],
    [typeOf("search"), found],
    [typeOf("balances"), balances],
    [typeOf("accounts"), accounts],
    [typeOf("businessDay"), day],
    [typeOf("feed"), await client.feed(0, entry.position)],
    [typeOf("limits"), await client.limits(account)],
    [typeOf("directory"), await client.directory()],
    [typeOf("currencies"), await client.currencies()],
    [typeOf("sequences"), await client.sequences(me.sender)],
    ["E.Profile", profile],
  ]);
});

test("the followers wait for what is paid later", async (t) => {
  const { client, signer } = await connect(t);
  const from = (await client.submit(await signer.sign("void"))).entry.position + 1n;
  const [entry, page] = [client.followLog(from).next(), client.followFeed(0, from).next()];
  await new Promise((resolve) => setTimeout(resolve, 500));
  const receipt = await client.submit(await signer.transfer(transfer(3n)));
  assert.deepEqual((await entry).value, receipt.entry);
  assert.deepEqual(
    (await page).value.items.map((item) => item.change),
    [-3n, 3n],
  );
});

test("a signal, a timeout and a close each end just their calls", async (t) => {
  const { client } = await connect(t);
  const [far, controller, reason] = [10n ** 12n, new AbortController(), new Error("enough")];
  const { signal } = controller;
  await client.balance(0n, { signal });
  assert.equal(getEventListeners(signal, "abort").length, 0);

  const other = client.followLog(far).next();
  const calls = [
    ...Array.from({ length: 20 }, () => client.log(far, { signal })),
    client.followFeed(0, far, { signal }).next(),
  ];
  await assert.rejects(client.log(far, { timeout: 200 }), epochal.OutcomeUnknown);
  controller.abort(reason);
  await Promise.all(calls.map((call) => assert.rejects(call, (error) => error === reason)));
  await assert.rejects(client.balance(0n, { signal }), (error) => error === reason);
  await assert.rejects(client.balance(0.5 as never), epochal.Malformed);
  await assert.rejects(client.balance(0n, { timeout: Number.NaN }), epochal.Malformed);
  assert((await client.balance(0n)).account);

  await Promise.all([assert.rejects(other, epochal.OutcomeUnknown), client.close(), client.close()]);
  await assert.rejects(client.balance(0n), epochal.OutcomeUnknown);
});

test("an option that a call would ignore is refused, and nothing is sent", async (t) => {
  const { client, me, signer } = await connect(t);
  const request = await signer.transfer(transfer(1n));
  // A deadline is signed into the request, so `submit` cannot give it one.
  await assert.rejects(client.submit(request, { until: 1n } as never), /no option `until`/);
  await assert.rejects(client.submit(request, 5000 as never), epochal.Malformed);
  await assert.rejects(client.balance(0n, null as never), epochal.Malformed);
  await assert.rejects(client.feed(0, 1n, { limit: 1 } as never), /no option `limit`/);
  for (const follower of [
    client.followLog(1n, { timeout: 1 } as never),
    client.followFeed(0, 1n, 1 as never),
  ])
    await assert.rejects(follower.next(), epochal.Malformed);
  assert.equal(await client.receipt(me.sender, request.fields.sequence), null);
  assert((await client.submit(request)).ok);
});

test("a time in milliseconds is refused, and uses neither a sequence nor a key", async (t) => {
  const { client, outbox, signer } = await connect(t);
  const [until, next, operation] = [BigInt(Date.now() + 3_600_000), signer.next, paying(transfer(1n))];
  const calls = [
    () => signer.sign(operation, { until }),
    () => client.submitOnce(outbox, "soon", operation, { until }),
    () => client.businessDay(until),
    () => client.provedStatement(0n, { since: until }),
  ];
  for (const call of calls) await assert.rejects(call, { name: "Malformed", message: /in milliseconds/ });
  assert.equal(signer.next, next);
  assert((await client.submitOnce(outbox, "soon", operation, { until: until * 1000n })).ok);
});

test("a key that was not awaited, or a value that was left out, is refused in plain words", async (t) => {
  const { client, me } = await connect(t);
  const key = epochal.openProfileKey(profile) as never;
  assert.throws(() => new epochal.Signer({ ...me, key, next: 0n }), /await openKey/);
  assert.throws(() => new epochal.Outbox({ ...me, key, folder: "outbox" }), /await openKey/);
  await assert.rejects(client.balance(undefined as never), /balance: a value is missing/);
  await assert.rejects(epochal.Client.connect("localnet/epochal.toml" as never), /readProfile/);
});

test("a profile that cannot be used is refused with its cause", async () => {
  assert.throws(() => epochal.readProfile("missing.toml"), { name: "DiskError", code: "ENOENT" });
  await assert.rejects(epochal.Client.connect({ ...profile, digest: "ab".repeat(32) }), epochal.TrustError);
  await assert.rejects(epochal.Client.connect({ ...profile, digest: "ab" }), /digest: expected 64/);
  await assert.rejects(
    epochal.Client.connect({ ...profile, trustfile: "x" } as epochal.Profile),
    /no field `trustfile`/,
  );
});
