// Uses the page as a treasurer would. `check` runs this in a localnet's folder.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import { chromium } from "playwright-core";

/** @import { BrowserContextOptions, Page } from "playwright-core" */

const { EPOCHAL = "", BROWSER, GATEWAY = "", GATEWAY_PID, SCREENSHOTS } = process.env;
const UETR = "3f2b8c1e-9a47-4d05-b6e3-71c0d2a94f58";
const MARKUP = "<img src=x onerror=alert(1)>";

/** @param {string} line */
const run = (line) => execFileSync(EPOCHAL, line.split(" "), { encoding: "utf8", stdio: "pipe" }).trim();
/** @param {string} line */
const receipt = (line) => JSON.parse(run(`${line} --json`));

const [governor, theirs] = ["--as 0 --key localnet/governor.key", "--as 1 --key other.key"];
run(`member register-client ${run("keygen other.key")} --as 1 --key localnet/operator-1.key`);
run(`member register-client ${run("keygen service.key")} --as 0 --key localnet/operator-0.key`);
run(`account open EUR ${theirs}`);
run("account open USD");
run(`governor set-bic 1 BANKDEFF ${governor}`);
// A double cannot hold this many cents.
run("issue --to 11 --amount 90071992547409.93");
run("transfer --from 2 --to 10 --amount 4200.50");
run(`transfer --from 10 --to 3 --amount 1500.25 ${theirs}`);
run(`accept ${receipt("hold --from 2 --to 10 --amount 99.00").outcome.held.hold} ${theirs}`);
run(`reject ${receipt("hold --from 2 --to 10 --amount 55.00").outcome.held.hold} --reason AC04 ${theirs}`);
run("hold --from 2 --to 10 --amount 777.00 --expires-in 1h");
writeFileSync(
  "payment.xml",
  `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
  <GrpHdr><MsgId>1</MsgId><CreDtTm>2027-01-08T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
  <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
  <CdtTrfTxInf><PmtId><EndToEndId>INV-42</EndToEndId><UETR>${UETR}</UETR></PmtId>
  <IntrBkSttlmAmt Ccy="EUR">19.99</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
  <Dbtr><Nm><![CDATA[${MARKUP}]]></Nm></Dbtr><DbtrAgt><FinInstnId/></DbtrAgt>
  <CdtrAgt><FinInstnId/></CdtrAgt><Cdtr><Nm>Anne Payée</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
);
const offer = receipt(
  `hold --from 10 --to 2 --amount 19.99 --expires-in 2h --reference ${UETR} --details payment.xml ${theirs}`,
);
writeFileSync("formula.txt", '=HYPERLINK("x",1)');
run("message --from 7 --to 7 --details formula.txt");
run("queue add --from 4 --to 10 --amount 100000.00");
run("limit allow 5 --client 2 --per-payment 100.00 --per-day 150.00");
run("transfer --from 5 --to 10 --amount 90.00 --as 2 --key service.key");
run("limit require-approval 6 --approver 2 --above 1000.00 --as 0 --key localnet/operator-0.key");
run("limit set-treasury 2 --as 0 --key localnet/operator-0.key");

const browser = await chromium.launch({ executablePath: BROWSER });
after(() => browser.close());
/** @type {string[]} */
const errors = [];
afterEach(() => assert.deepEqual(errors.splice(0), []));

/** @type {(token: string, options?: BrowserContextOptions) => Promise<Page>} */
const signIn = async (token, options = {}) => {
  // The page must show the scheme's time, and not the reader's.
  const timezoneId = "Pacific/Kiritimati";
  const page = await browser.newPage({ viewport: { width: 1360, height: 900 }, timezoneId, ...options });
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.text().includes("Security Policy") && errors.push(message.text()));
  await page.goto(GATEWAY);
  await page.getByLabel("Your token").fill(token);
  await page.keyboard.press("Enter");
  return page;
};

/** @type {(caller: string, options?: BrowserContextOptions) => Promise<Page>} */
const open = async (caller, options) => {
  const page = await signIn(readFileSync(`${caller}.token`, "utf8"), options);
  await page.locator("#positions button").first().waitFor();
  return page;
};

/** @type {(page: Page, selector: string) => Promise<string>} */
const text = async (page, selector) => (await page.locator(selector).innerText()).replace(/\s+/g, " ").trim();

/** @type {(page: Page, words: string) => Promise<string[]>} */
const search = async (page, words) => {
  await page.getByRole("searchbox").fill(words);
  await page.keyboard.press("Enter");
  await page.locator("#found-note", { hasNotText: "searching" }).waitFor();
  assert.doesNotMatch(await text(page, "#found-note"), /failed/);
  return page.locator("#found td.number").allInnerTexts();
};

/** @type {(page: Page, name: string) => Promise<void>} */
const picture = async (page, name) => {
  if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/${name}.png`, fullPage: true });
};

test("positions, flows, holds, the queue and limits are shown to the cent", async () => {
  const page = await open("treasurer");
  assert.match(
    await text(page, "#positions"),
    /^EUR available 96,333\.75 On hold 777\.00 Booked 97,110\.75 Incoming holds 19\.99 USD available 90,071,992,547,409\.93 /,
  );
  assert.equal(await text(page, "#totals"), "Received 1,500.25 Sent 4,389.50 Net −2,889.25");
  assert.ok(await page.locator("#chart rect.sent").first().isVisible());
  assert.match(await text(page, "#holds"), /777\.00 EUR to BANKDEFFXXX .* 19\.99 EUR from BANKDEFFXXX/);
  assert.match(await text(page, "#queued"), /100,000\.00 EUR to BANKDEFFXXX/);
  assert.match(
    await text(page, "#limits"),
    /up to 100\.00 EUR at a time 90\.00 of 150\.00 .* above 1,000\.00 EUR/,
  );
  assert.match(await text(page, "#limits"), /Client 2 may sweep any amount/);
  await picture(page, "desktop");
  await page.getByRole("button", { name: "USD" }).click();
  assert.match(
    await text(page, "#totals"),
    /^Received 0\.00 Sent 0\.00 Net 0\.00 Top-ups less withdrawals 90,071,992,547,409\.93$/,
  );
});

test("the page names its bank and zone, and its files hold no formula", async () => {
  const page = await open("treasurer");
  assert.equal(await text(page, "h1"), "bank-0");
  assert.match(await text(page, "#as-of"), / UTC · business day \d{4}-\d\d-\d\d, until 24:00 /);
  /** @param {string} button */
  const saved = async (button) => {
    const [download] = await Promise.all([page.waitForEvent("download"), page.locator(button).click()]);
    return readFileSync(await download.path(), "utf8");
  };
  assert.match(await saved("#save-accounts"), /,USD,90071992547409\.93,0\.00\r\n/);
  await search(page, "hyperlink");
  assert.match(await saved("#save-found"), /,0\.00,EUR,.*,"'=HYPERLINK\(""x"",1\)"\r\n$/);
  await page.getByLabel("Account", { exact: true }).fill("3");
  assert.match(await saved("#statement button"), /,transfer,.*,1500\.25,1500\.25,11500\.25,EUR\r\n/);
});

test("one box finds a payment by whatever is known of it, and a sender's words stay text", async () => {
  const page = await open("treasurer", { colorScheme: "dark" });
  for (const words of [
    UETR,
    ` ${UETR.toUpperCase()}`,
    `P${offer.position}-0`,
    "inv-42",
    "PAYÉE",
    "19.99",
    MARKUP,
  ]) {
    assert.deepEqual(await search(page, words), ["19.99 EUR"], words);
  }
  assert.ok((await text(page, "#found")).includes(`${MARKUP} → Anne Payée`));
  assert.equal(await page.locator("img").count(), 0);
  assert.deepEqual(await search(page, "P999999-0"), []);
  assert.deepEqual(await search(page, "bankdeff 4,200.50"), ["4,200.50 EUR"]);
  assert.deepEqual(await search(page, "55"), ["55.00 EUR"]);
  assert.equal(await text(page, "#found .tag"), "rejected AC04");
  assert.equal((await search(page, "BANKDEFF")).length, 7);
  await picture(page, "search");
});

test("a token shows only its own accounts, and a wrong one shows nothing", async () => {
  const page = await open("branch");
  assert.equal(
    await text(page, "#positions"),
    "EUR available 10,000.00 On hold 0.00 Booked 10,000.00 Incoming holds 0.00",
  );
  assert.equal(await text(page, "#flows-note"), "none since the last cut-off");
  for (const words of [UETR, `P${offer.position}-0`, "BANKDEFF"])
    assert.deepEqual(await search(page, words), []);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Your token").waitFor();

  const stranger = await signIn("not-a-token");
  await stranger.getByText("does not know that token").waitFor();
  assert.ok(await stranger.locator("main").isHidden());
  await picture(stranger, "sign-in");
});

test("a phone need not scroll sideways", async () => {
  const page = await open("treasurer", { viewport: { width: 375, height: 700 } });
  const overflows = await page
    .locator("html, .scroll")
    .evaluateAll((all) => all.filter((each) => each.scrollWidth > each.clientWidth).length);
  await picture(page, "phone");
  assert.equal(overflows, 0);
});

test("the page follows new payments, and says so when its figures go out of date", async () => {
  const page = await open("treasurer");
  run("transfer --from 2 --to 10 --amount 0.50");
  await page.locator("#totals", { hasText: "4,390.00" }).waitFor();
  process.kill(Number(GATEWAY_PID), "SIGTERM");
  await page.getByText("not up to date").waitFor();
});
