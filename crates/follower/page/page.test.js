// Uses the page as an operator would. `check` runs this in the folder of a localnet with three banks.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

/** @import { BrowserContextOptions, Page } from "playwright-core" */

const { BROWSER, SECOND = "", SECOND_PID, SCREENSHOTS } = process.env;
const UETR = "3f2b8c1e-9a47-4d05-b6e3-71c0d2a94f58";
const MARKUP = "<img src=x onerror=alert(1)>";
const FORMULA = "=HYPERLINK(A1)";

/** @param {string} path */
const read = (path) => readFileSync(path, "utf8").trim();
const FIRST = read("localnet/follower.url");

/** @type {(bank: number, path: string, body: string | object) => Promise<Response>} */
const post = async (bank, path, body) => {
  const home = `localnet/gateway${bank ? `-${bank}` : ""}`;
  const response = await fetch(`${read(`${home}.url`)}/v1/${path}`, {
    method: "POST",
    headers: { authorization: `Bearer ${read(`${home}.token`)}`, "idempotency-key": randomUUID() },
    body: typeof body === "string" ? body : JSON.stringify(body),
  });
  assert.ok([200, 402].includes(response.status), await response.clone().text());
  return response;
};

/** @type {(bank: number, to: string, amount: string, seconds?: number) => Promise<{ hold: string, id: string }>} */
const hold = async (bank, to, amount, seconds = 600) =>
  (await post(bank, "holds", { from: String(10 + bank), to, amount, currency: "EUR", seconds })).json();

await hold(0, "BANKDEFF", "99.00", 1);
const slow = await hold(0, "BANKDEFF", "4200.50");
await hold(2, "BANKDEFF", "777.00");
await post(
  0,
  "iso20022/messages",
  `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
  <GrpHdr><MsgId>1</MsgId><CreDtTm>${new Date().toISOString()}</CreDtTm><NbOfTxs>1</NbOfTxs>
  <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
  <CdtTrfTxInf><PmtId><EndToEndId>0042</EndToEndId><UETR>${UETR}</UETR></PmtId>
  <IntrBkSttlmAmt Ccy="EUR">19.99</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
  <Dbtr><Nm><![CDATA[${MARKUP}]]></Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>BANKFRPP</BICFI></FinInstnId></DbtrAgt>
  <CdtrAgt><FinInstnId><BICFI>BANKITMM</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Anne Payée</Nm></Cdtr>
  <CdtrAcct><Id><IBAN>IT60X0542811101000000123456</IBAN></Id></CdtrAcct>
  <RmtInf><Ustrd>${FORMULA}</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
);
await Promise.all(["10.00", "20.00", "30.13"].map((amount) => hold(1, "BANKITMM", amount)));
// A double cannot hold this many cents.
await hold(1, "BANKITMM", "90071992547409.93");
await setTimeout(2000);
await post(1, `holds/${slow.hold}/accept`, {});
await post(0, "messages", {
  from: "10",
  to: "BANKITMM",
  reference: UETR,
  reason: "DUPL",
  details: "Please return it",
});

/** @type {(path: string, token?: string, url?: string) => Promise<Response>} */
const get = (path, token = read("localnet/follower.token"), url = FIRST) =>
  fetch(url + path, { headers: { authorization: `Bearer ${token}` } });

/** @type {(report: string) => Promise<number>} */
const count = async (report) => (await (await get(`/reports/${report}`)).json()).rows.length;
for (
  let tries = 0;
  (await count(`steps?text=${UETR}`)) < 3 || (await count("payments?status=held")) > 1;
  tries++
) {
  assert.ok(tries < 600, "the follower did not catch up");
  await setTimeout(100);
}

const browser = await chromium.launch({ executablePath: BROWSER });
after(() => browser.close());
/** @type {string[]} */
const errors = [];
afterEach(() => assert.deepEqual(errors.splice(0), []));

/** @type {(options?: BrowserContextOptions, token?: string, url?: string) => Promise<Page>} */
const open = async (options = {}, token = read("localnet/follower.token"), url = FIRST) => {
  const page = await browser.newPage({ viewport: { width: 1360, height: 800 }, ...options });
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.text().includes("Security Policy") && errors.push(message.text()));
  await page.goto(url);
  await page.getByLabel("Your token").fill(token);
  await page.keyboard.press("Enter");
  return page;
};

/** @type {(page: Page, report: string) => Promise<string[]>} */
const rows = async (page, report) => {
  await page.locator(`#${report} h2`, { hasNotText: "reading" }).waitFor();
  const texts = await page.locator(`#${report} tbody tr:not(.opened)`).allInnerTexts();
  return texts.map((text) => text.replace(/\s+/g, " ").trim());
};

/** @type {(page: Page, words: string) => Promise<string[]>} */
const search = async (page, words) => {
  await page.getByRole("searchbox").fill(words);
  await page.keyboard.press("Enter");
  return rows(page, "payments");
};

/** @type {(page: Page, name: string) => Promise<void>} */
const picture = async (page, name) => {
  await page.getByText("reading…").first().waitFor({ state: "detached" });
  if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/${name}.png`, fullPage: true });
};

test("the bank that lets holds expire comes first, with its times and what it has yet to answer", async () => {
  const page = await open();
  const [worst, other] = await rows(page, "service-levels");
  assert.match(worst, /BANKDEFFXXX 2 1 0 1 50\.0 ([\d,]{5,}) \1 \1$/);
  assert.match(other, /BANKITMMXXX 4 3 1 0 0\.0 /);
  assert.match((await rows(page, "unanswered")).join(), /^BANKDEFFXXX 1 [^,]*$/);
  assert.ok((await rows(page, "failures")).includes("BANKDEFFXXX BANKITMMXXX rejected AC04 1"));
  await picture(page, "levels");
  await page.getByRole("link", { name: "BANKDEFFXXX" }).first().click();
  await page.locator("#service-levels h2", { hasText: "answers1" }).waitFor();
  assert.doesNotMatch((await rows(page, "periods")).join(), /BANKITMM/);
});

test("a payment is found by whatever is known of it and traced, and a bank's words stay text", async () => {
  const page = await open({ colorScheme: "dark" });
  for (const words of [
    "0042",
    "19.99",
    "anne payée",
    "IT60X0542811101000000123456",
    MARKUP,
    ` ${UETR.toUpperCase()}`,
  ]) {
    assert.match(
      (await search(page, words)).join("\n"),
      /^P.* hold settled BANKFRPPXXX BANKITMMXXX 19\.99 EUR <img.*$/,
      words,
    );
  }
  assert.match(
    (await rows(page, "steps")).join("\n"),
    /hold held .*\n.*hold settled .*\n.*message delivered DUPL .*$/,
  );
  assert.match(
    await page.locator("#steps").innerText(),
    /pacs\.008\.001\.08[\s\S]*<img src[\s\S]*Please return it/,
  );
  assert.equal(await page.locator("img").count(), 0);
  await picture(page, "trace");
  assert.match((await search(page, slow.id)).join("\n"), /^P.* settled .* 4,200\.50 EUR$/);
  for (const words of ["P999999-0", "'; DROP TABLE finished; --", "%"]) {
    assert.deepEqual(await search(page, words), []);
    assert.equal(await page.locator("#payments h2 span").innerText(), "none");
  }
  assert.equal((await search(page, "EP62-12")).length, 6);
  assert.match((await search(page, "")).join(), /refused insufficient_funds .* 90,071,992,547,409\.93 EUR/);
  await picture(page, "payments");
});

test("positions, balances, flows and bills are shown to the cent", async () => {
  const page = await open();
  await page.getByRole("link", { name: "Positions" }).click();
  assert.match(
    (await rows(page, "positions")).join("\n"),
    /BANKFRPPXXX EUR 4,220\.49 0\.00 0\.00 0\.00 0\.00 −4,220\.49/,
  );
  assert.match(
    (await rows(page, "balances")).join("\n"),
    /BANKITMMXXX 12 EUR 1,000,000\.00 49\.99 0\.00 1,000,049\.99/,
  );
  await picture(page, "positions");
  await page.getByRole("link", { name: "Flows" }).click();
  assert.deepEqual((await rows(page, "flows")).slice(0, 2), [
    "BANKFRPPXXX BANKDEFFXXX EUR 1 4,200.50",
    "BANKDEFFXXX BANKITMMXXX EUR 2 30.00",
  ]);
  await page.getByRole("link", { name: "Billing" }).click();
  assert.equal((await rows(page, "billing"))[0], "BANKDEFFXXX hold 4 2 1 0");
  await page.getByLabel("To", { exact: true }).fill("2001-01-01");
  assert.deepEqual(await rows(page, "billing"), []);
});

test("an export has every column, and no formula", async () => {
  const page = await open();
  await search(page, UETR);
  const download = page.waitForEvent("download");
  await page.locator("#payments").getByRole("button", { name: "Export CSV" }).click();
  const [head, row] = read(await (await download).path()).split("\r\n");
  assert.match(head, /^id,uetr,.*,remittance$/);
  assert.ok(row.endsWith(`,'0042,,${MARKUP},,Anne Payée,IT60X0542811101000000123456,'${FORMULA}`), row);
});

test("nothing is shown without a token, and no details without the right to them", async () => {
  for (const path of ["/status", "/reports/payments", "/reports/billing.csv"])
    assert.equal((await get(path, "wrong")).status, 401);
  for (const path of ["payments?from=never", "payments?form=1", "steps", "payments?bank=%00"]) {
    assert.equal((await get(`/reports/${path}`)).status, 400, path);
  }
  const stranger = await open({}, read("clerk.token"));
  await stranger.getByText("does not know that token").waitFor();
  assert.ok(await stranger.locator("main").isHidden());

  for (const report of ["payments", "steps", "payments.csv", "steps.csv"]) {
    const answer = await (await get(`/reports/${report}?text=${UETR}`, read("clerk.token"), SECOND)).text();
    assert.ok(answer.includes("19.99") && !/Anne|Please/.test(answer), answer);
  }
  const clerk = await open({}, read("clerk.token"), SECOND);
  assert.deepEqual(await search(clerk, "Anne"), []);
  await clerk.getByText("which you cannot see").waitFor();
  assert.match(read("follower.log"), /"viewer":"clerk"/);
});

test("a phone scrolls only within tables, and the page says when its figures go out of date", async () => {
  const page = await open({ viewport: { width: 375, height: 700 } }, read("clerk.token"), SECOND);
  await rows(page, "failures");
  await picture(page, "phone");
  assert.ok(await page.locator("html").evaluate((all) => all.scrollWidth <= all.clientWidth));
  await hold(0, "BANKITMM", "1.00");
  await page.locator("#service-levels tr", { hasText: /BANKITMMXXX\s*5/ }).waitFor();
  process.kill(Number(SECOND_PID), "SIGTERM");
  await page.getByText("not up to date").waitFor();
});
