// No slip of the hand or of the network loses mail or typed words, sends twice, or shows what is not so.

/** @import { Office } from "./network.js" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";
import { call, list, Network, PATIENCE_MS, splitmesh, until } from "./network.js";
import { Proxy } from "./proxy.js";

const network = new Network();
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Proxy} */
let proxy;

before(async () => {
  await network.start();
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
});
afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  proxy.stop();
});
after(async () => {
  await browser?.close();
  await network.stop();
});

/** @param {Office} office */
async function open(office) {
  proxy = await new Proxy(office.api).start();
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(splitmesh(office, ["page"]).replace(office.api, proxy.url));
  return page;
}

/** @param {string} words */
async function write(words) {
  const page = await open(network.office(1));
  await page.getByRole("button", { name: "Write" }).click();
  const to = page.getByLabel("To", { exact: true });
  const text = page.getByLabel("Message", { exact: true });
  await page.getByRole("button", { name: /^office-3/ }).click();
  await text.fill(words);
  const before = (await list(network.office(1), "messages")).length;
  const sent = async () => (await list(network.office(1), "messages")).length - before;
  return { page, to, text, sent, send: page.getByRole("button", { name: "Send", exact: true }) };
}

/** @param {string} filename */
function deliver(filename) {
  return splitmesh(network.office(1), ["send", "--to", "office-2", "--wait", "--filename", filename], "words");
}

test("rows do not move under the pointer when another tab removes one", async () => {
  const [first = ""] = ["a.txt", "b.txt", "c.txt"].map(deliver);
  const page = await open(network.office(2));
  await page.getByRole("button", { name: "Remove" }).nth(1).hover();
  await call(network.office(2), `inbox/${first}`, { method: "DELETE" });
  await page.locator("#inbox-count", { hasText: "2" }).waitFor();
  await page.mouse.down();
  await page.mouse.up();
  await until(async () => (await list(network.office(2), "inbox")).length === 1);
  assert.equal((await list(network.office(2), "inbox"))[0]?.filename, "c.txt");
});

test("a file cannot be removed while it is being saved, and a failed save says so", async () => {
  deliver("map.pdf");
  const row = (await open(network.office(2))).getByRole("listitem").filter({ hasText: "map.pdf" });
  const download = proxy.hold(/^GET \/v1\/inbox\//);
  await row.getByRole("button", { name: "Save" }).click();
  await download.caught;
  assert.equal(await row.getByRole("button", { name: "Remove" }).isDisabled(), true);
  download.release("cut answer");
  await row.getByText("is not answering").waitFor();
});

test("a lost answer, a touched form and a second Send make one copy", async () => {
  const { page, text, send, sent } = await write("once");
  proxy.treat(/^POST/, "drop answer");
  await send.click();
  await page.getByText("is not answering").waitFor();
  proxy.heal();
  await text.press("x");
  await text.press("Backspace");
  await send.click();
  await page.getByText("Delivered", { exact: true }).first().waitFor();
  assert.equal(await sent(), 1);
});

test("words typed during a slow send are kept", async () => {
  const { text, send, sent } = await write("first");
  const sending = proxy.hold(/^POST/);
  await send.click();
  await sending.caught;
  await text.press("End");
  await text.pressSequentially(" second");
  sending.release("pass");
  await until(async () => (await sent()) === 1 && (await text.inputValue()) !== "first second");
  assert.equal(await text.inputValue(), " second");
});

test("a draft survives a reload", async () => {
  const { page, to, text } = await write("half a thought");
  await page.reload();
  await page.getByRole("button", { name: "Write" }).click();
  assert.deepEqual([await to.inputValue(), await text.inputValue()], ["office-3", "half a thought"]);
});

test("Enter chooses no office until one is left", async () => {
  const { to } = await write("");
  for (const [typed, chosen] of Object.entries({ "": "", office: "office", "e-2": "office-2" })) {
    await to.fill(typed);
    await to.press("Enter");
    assert.equal(await to.inputValue(), chosen);
  }
});

test("a paused office is not called ready", async (context) => {
  const office = network.office(3);
  const page = await open(office);
  await page.getByText("Ready to send").waitFor();
  process.kill(office.pid, "SIGSTOP");
  context.after(() => process.kill(office.pid, "SIGCONT"));
  await page.getByText("Ready to send").waitFor({ state: "hidden" });
  await page.getByText("is not answering").waitFor();
});

test("text does not go without its file", async () => {
  const { page, send, sent } = await write("see the file");
  const name = `${"n".repeat(300)}.pdf`;
  await page.getByLabel("File").setInputFiles({ name, mimeType: "application/pdf", buffer: Buffer.from("x") });
  await send.click();
  await page.getByText("The office refused").waitFor();
  assert.equal(await sent(), 0);
});

test("a message that its recipient lost is not shown as delivered", async () => {
  deliver("lost.txt");
  const page = await open(network.office(1));
  proxy.treat(/^GET \/v1\/messages/, (json) => json.replace(`"reason":null`, `"reason":"lost_by_recipient"`));
  await page.getByRole("button", { name: "Sent" }).click();
  assert.match(await page.getByRole("listitem").first().innerText(), /Lost by the other office/);
});

test("a token with + and & in it opens the page", async () => {
  const office = network.office(3);
  office.token = "a+b&c=d%41#e/0123456789abcdefghijklmnopqrstuvwxyz";
  await network.restart(office, () => writeFileSync(join(office.dir, "token"), office.token));
  await (await open(office)).getByRole("heading", { name: "office-3" }).waitFor();
});
