// Drives the staff page in Chromium, against a real network.
// SPLITMESH is the binary. CHROMIUM is the browser, if not on PATH. Pictures go to SCREENSHOTS, if that is set.

/** @import { Browser, Page } from "playwright-core" */
/** @typedef {{ name: string, dir: string, pid: number, api: string, token: string }} Office */
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const binary = process.env.SPLITMESH ?? "target/debug/splitmesh";
const dir = mkdtempSync(join(tmpdir(), "splitmesh-page-"));
const up = spawn(binary, ["up", "--dir", dir, "--relays", "48"], { stdio: "ignore" });
const stopped = once(up, "exit");

/** @type {Browser} */
let browser;
/** @type {{ offices: [Office, Office, Office], relays: { pid: number }[] }} */
let nodes;
/** Errors, refusals by the content policy, and requests to anywhere else. @type {string[]} */
const complaints = [];

before(async () => {
  const listing = join(dir, "nodes.json");
  while (!existsSync(listing)) {
    assert.equal(up.exitCode, null, "splitmesh up has ended");
    await sleep(100);
  }
  nodes = JSON.parse(readFileSync(listing, "utf8"));
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(complaints.splice(0), []);
});

after(async () => {
  await browser?.close();
  up.kill();
  await stopped;
  rmSync(dir, { recursive: true });
});

/**
 * @param {Office} office
 * @param {string[]} args
 * @param {string} input
 */
function splitmesh(office, args, input = "") {
  return execFileSync(binary, [...args, "--dir", office.dir], {
    input,
    encoding: "utf8",
    stdio: "pipe",
    timeout: 90_000,
  }).trim();
}

/**
 * @param {Office} office
 * @param {string} link
 */
async function open(office, link = splitmesh(office, ["page"])) {
  const page = await browser.newPage({ viewport: { width: 900, height: 700 } });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (entry) => /Content Security|Trusted/.test(entry.text()) && complaints.push(entry.text()));
  page.on("request", (request) => {
    const url = request.url();
    if (new URL(url).origin !== office.api || url.includes(office.token)) complaints.push(`requested ${url}`);
  });
  page.on("dialog", (dialog) => {
    if (dialog.type() !== "confirm") complaints.push(`a script ran: ${dialog.message()}`);
    dialog.accept();
  });
  await page.goto(link);
  return page;
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function photograph(page, name) {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}

/**
 * @param {Page | import("playwright-core").Locator} within
 * @param {string | RegExp} name
 */
function press(within, name) {
  return within.getByRole("button", { name, exact: true }).click();
}

/**
 * @param {Page} page
 * @param {import("playwright-core").Locator} row
 */
async function save(page, row) {
  const [download] = await Promise.all([page.waitForEvent("download"), press(row, "Save")]);
  return { name: download.suggestedFilename(), bytes: readFileSync(await download.path()) };
}

test("the page shows nothing without the token, and keeps the token out of the address bar", async () => {
  const [office] = nodes.offices;
  for (const link of [office.api, `${office.api}/#token=wrong`]) {
    const page = await open(office, link);
    await page.getByText("This page needs its link").waitFor();
    assert.doesNotMatch(await page.content(), /office-1/);
    await photograph(page, "locked");
  }
  const page = await open(office);
  await page.getByText("Ready to send").waitFor();
  assert.equal(page.url(), `${office.api}/`);
  await page.reload();
  await page.getByText("No new messages").waitFor();
});

test("text and a file go from one page to another, and the sender sees what became of them", async () => {
  const [sender, recipient] = nodes.offices;
  const text = "The convoy leaves at 06:00.\nالقافلة تغادر في السادسة";
  const file = { name: "route map.pdf", mimeType: "application/pdf", buffer: Buffer.alloc(300_000, "\x00\xff map") };

  const writer = await open(sender);
  await press(writer, "Write");
  await writer.getByLabel("To", { exact: true }).fill("CE-2");
  await press(writer, /^office-2/);
  await writer.getByLabel("Message", { exact: true }).fill(text);
  await writer.getByLabel("File").setInputFiles(file);
  await photograph(writer, "write");
  await press(writer, "Send");
  await writer.getByText("Delivered", { exact: true }).nth(1).waitFor();

  const reader = await open(recipient);
  const rows = reader.getByRole("listitem");
  await press(rows.first(), "Read");
  assert.equal(await rows.first().locator("pre:visible").textContent(), text);
  assert.deepEqual(await save(reader, rows.nth(1)), { name: file.name, bytes: file.buffer });
  await photograph(reader, "inbox");
  await press(rows.nth(1), "Remove");
  await reader.mouse.move(0, 0);
  await rows.nth(1).waitFor({ state: "detached" });
  await press(rows.first(), "Remove");
  await reader.getByText("No new messages").waitFor();

  await writer.getByText("Picked up").nth(1).waitFor();
  const newest = writer.getByRole("listitem").first();
  await newest.getByText("How it is kept secret").click();
  const collected = splitmesh(sender, ["status", "--state", "collected", "--json"]).split("\n");
  /** @type {import("../../crates/node/src/page/api.js").Exposure} */
  const { z, by_operator, worst_coalition } = JSON.parse(collected[1] ?? "").exposure;
  const drawn = await newest
    .locator(".fill")
    .evaluateAll((fills) =>
      fills.map((fill) => fill.getBoundingClientRect().width / (fill.parentElement?.clientWidth ?? 0)),
    );
  assert.deepEqual(
    drawn.map((part) => Math.round(part * z)),
    [...by_operator.map(({ shares }) => shares), worst_coalition],
  );
  await photograph(writer, "sent");
  await writer.setViewportSize({ width: 360, height: 700 });
  await writer.emulateMedia({ colorScheme: "dark" });
  assert.equal(await writer.evaluate(() => document.documentElement.scrollWidth), 360);
  await photograph(writer, "sent-phone");
});

test("a sender's markup stays text, and a sender's file is only ever saved", async () => {
  const [sender, recipient] = nodes.offices;
  const markup = `<img src=x onerror=alert(1)><script>alert(2)</script><svg onload=alert(3)>`;
  const name = `<img src=x onerror=alert(4)>\u202efdp.html`;
  splitmesh(sender, ["send", "--to", recipient.name, "--wait", "--filename", name], markup);

  const page = await open(recipient);
  const row = page.getByRole("listitem");
  await press(row, "Read");
  assert.equal(await row.locator("pre:visible").textContent(), markup);
  await row.getByText("<img src=x onerror=alert(4)>_fdp.html").waitFor();
  assert.equal(await row.locator("img, script, svg").count(), 0);
  assert.equal((await save(page, row)).bytes.toString(), markup);
  assert.equal(page.context().pages().length, 1);

  // Even a bug in the page could not turn a string into markup.
  await assert.rejects(page.evaluate((html) => document.body.insertAdjacentHTML("beforeend", html), markup));
  assert.match(complaints.splice(0).join(), /Trusted/);
});

test("mistakes in a draft are explained, and a lost answer does not send twice", async () => {
  const [, recipient, sender] = nodes.offices;
  const page = await open(sender);
  await press(page, "Write");
  await page.getByLabel("To", { exact: true }).fill("nowhere");
  await page.getByText("No office has such a name").waitFor();
  await press(page, "Send");
  await page.getByText("Choose an office").waitFor();

  await page.getByLabel("To", { exact: true }).fill(recipient.name);
  await page.getByLabel("Message", { exact: true }).fill("once");
  const buffer = Buffer.alloc(8 * 1024 * 1024 + 1);
  await page.getByLabel("File").setInputFiles({ name: "film.mp4", mimeType: "video/mp4", buffer });
  await press(page, "Send");
  await page.getByText("the most is 8 MB").waitFor();
  await press(page, "Leave out");

  await page.route(/batch\?to=/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await press(page, "Send");
  await page.getByText("is not answering").waitFor();
  await press(page, "Send");
  await page.getByText("Delivered", { exact: true }).waitFor();
  assert.equal(await page.getByRole("listitem").count(), 1);
});

test("with no safe plan a message waits in plain words, and can be cancelled", async () => {
  const [sender, recipient] = nodes.offices;
  const page = await open(sender);
  for (const { pid } of nodes.relays.slice(24)) process.kill(pid, "SIGKILL");
  await page.getByText("Messages will wait").waitFor();
  splitmesh(sender, ["send", "--to", recipient.name], "stuck");

  await press(page, "Sent");
  await page.getByText("Too few relays can be reached to keep it secret").waitFor();
  await photograph(page, "waiting");
  await press(page, "Cancel");
  await page.getByText("It was cancelled. It did not arrive").waitFor();
  await page.getByLabel("Only those that failed").check();
  await page.getByRole("listitem").nth(1).waitFor({ state: "detached" });

  process.kill(sender.pid, "SIGKILL");
  await page.getByText("is not answering").waitFor();
});
