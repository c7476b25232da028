// No slip of the hand or of the network loses mail or typed words, or sends twice or to the wrong office.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { beforeEach, test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, deliver, emptyInbox, list, PATIENCE_MS, settled, until } from "./network.js";

setUp();

const sender = () => network.office(1);
const recipient = () => network.office(2);
const countSent = async () => (await list(sender(), "messages")).length;

beforeEach(() => settled(sender()).then(() => emptyInbox(recipient())));

/**
 * @param {string} subject
 * @param {string} text
 */
async function write(subject, text) {
  const [tab, before] = [await open(sender()), await countSent()];
  await tab.write({ to: ["office-2"], subject, text });
  return { tab, sent: async () => (await countSent()) - before };
}

test("Remove under a resting pointer takes the open message, whatever another tab removes, and can be undone", async () => {
  const ids = [];
  for (const subject of ["a", "b", "c"]) ids.push(await deliver(sender(), recipient(), { subject: `Note ${subject}` }));
  const tab = await open(recipient());
  await tab.read("Note b");
  await tab.reader.getByRole("button", { name: "Remove" }).hover();
  await call(recipient(), `inbox/${ids[2]}`, { method: "DELETE" });
  await tab.lists(["Note b", "Note a"]);
  await tab.page.mouse.down();
  await tab.page.mouse.up();
  await tab.clickAgain();
  await tab.sees("You can put it back");
  await tab.lists(["Note a"]);
  await tab.press("Undo");
  await tab.lists(["Note b", "Note a"]);
  assert.equal((await list(recipient(), "inbox")).length, 2);
});

test("Remove during a slow Save that is cut loses nothing", async () => {
  await deliver(sender(), recipient(), { filename: "map.pdf", content_type: "application/pdf" }, "the whole map");
  const tab = await open(recipient());
  await tab.read("map.pdf");
  const download = tab.proxy.hold(/^GET \/v1\/inbox\//);
  await tab.press("Save map.pdf");
  await download.caught;
  await tab.press("Remove");
  await tab.folder("removed");
  await tab.read("map.pdf");
  await tab.press("Erase now");
  await tab.sees("still being saved");
  tab.proxy.heal();
  assert.equal(`${(await tab.saved(async () => download.release("cut answer"), 13)).bytes}`, "the whole map");
  assert.equal((await list(recipient(), "inbox")).length, 1);
});

test("a Save that the office refuses says so", async () => {
  const id = await deliver(sender(), recipient(), { filename: "gone.pdf", content_type: "application/pdf" });
  const tab = await open(recipient());
  await tab.read("gone.pdf");
  const download = tab.proxy.hold(/^GET \/v1\/inbox\//);
  await tab.press("Save gone.pdf");
  await call(recipient(), `inbox/${id}`, { method: "DELETE" });
  download.release("pass");
  await tab.sees("gone.pdf was not saved. This message is no longer here.");
});

test("a file that the browser cannot hold goes straight to disk, or else is reported", async () => {
  await deliver(sender(), recipient(), { filename: "film.mp4", content_type: "video/mp4" }, "reel");
  const tab = await open(recipient());
  tab.proxy.treat(/^GET \/v1\/mail\//, (json) => json.replaceAll(`"bytes":4`, `"bytes":${2 ** 31}`));
  await tab.read("film.mp4");
  // The office lacks the rest of those 2 GiB, so it is stood in for by nothing.
  await tab.page.evaluate(() => {
    const fetch = window.fetch;
    window.fetch = async (url, options) =>
      /^bytes=[1-9]/.test(new Headers(options?.headers).get("Range") ?? "") ? new Response("") : fetch(url, options);
  });
  // No test can answer the browser's own dialog, so the file that it picks is one in the page's private folder.
  const picked = `navigator.storage.getDirectory().then((folder) => folder.getFileHandle("f", { create: true }))`;
  await tab.page.evaluate(`window.showSaveFilePicker = () => ${picked}; 0`);
  await tab.press("Save film.mp4");
  // The office must prove itself before each of 512 stretches, so this is many steps' work.
  await tab.page.getByText("film.mp4 was saved").waitFor({ timeout: 5 * PATIENCE_MS });
  assert.equal(await tab.page.evaluate(`${picked}.then((file) => file.getFile()).then((file) => file.text())`), "reel");

  await tab.page.evaluate(() => {
    Object.assign(window, { showSaveFilePicker: undefined });
    Blob.prototype.arrayBuffer = () => Promise.reject(new DOMException("", "NotReadableError"));
  });
  await tab.press("Save film.mp4");
  await tab.sees("film.mp4 was not saved. The browser or the disk has no room");
});

test("a lost answer to Send makes one copy, also across a reload", async () => {
  const { tab, sent } = await write("Once", "only once");
  await Promise.all([tab.proxy.treat(/\/send$/, "drop answer"), tab.press("Send")]);
  await until(async () => (await sent()) === 1);
  await tab.proxy.treat(/\/send$/, "drop answer");
  await tab.reload();
  await tab.sees("Sending to office-2");
  tab.proxy.heal();
  await tab.sees("Your message is stored");
  assert.equal(await sent(), 1);
});

test("words typed during a slow send are kept", async () => {
  const { tab, sent } = await write("Slow", "first");
  const sending = tab.proxy.hold(/\/send$/);
  await tab.press("Send");
  await sending.caught;
  await tab.write({ text: "second" });
  sending.release("pass");
  await tab.sees("Your message is stored");
  assert.deepEqual([await tab.text.inputValue(), await sent()], ["second", 1]);
});

test("a draft survives a reload with its file and its last word, and stays out of the browser", async () => {
  const { tab } = await write("Half", "half a");
  await tab.attach({ name: "plan.pdf", mimeType: "application/pdf", buffer: Buffer.from("plan") });
  await tab.sees("Draft saved");
  await tab.page.getByRole("progressbar").waitFor({ state: "detached" });
  tab.proxy.treat(/^PUT/, "drop request");
  await tab.text.pressSequentially(" thought");
  await tab.reload();
  await until(async () => (await tab.text.inputValue()) === "half a thought");
  tab.proxy.heal();
  await tab.sees("Draft saved");
  assert.doesNotMatch(await tab.page.evaluate(() => JSON.stringify([sessionStorage, localStorage])), /half/i);

  const other = await open(sender());
  await other.folder("drafts");
  await other.rows.filter({ hasText: "half a thought" }).getByRole("link").click();
  await other.sees("plan.pdf");
  await other.sees("office-2", other.page.locator("#chosen"));
});

test("two tabs on one draft keep both versions, and send it once", async () => {
  const { tab, sent } = await write("Shared", "start");
  await tab.sees("Draft saved");
  const [second, third] = [await open(sender()), await open(sender())];
  for (const other of [second, third]) {
    await other.folder("drafts");
    await other.rows.filter({ hasText: "Shared" }).getByRole("link").click();
    await other.sees("Draft saved");
  }
  for (const each of [tab, second]) {
    await each.press("Send");
    await each.sees("Your message is stored");
  }
  await third.text.fill("start, and more");
  await third.sees("kept as a new draft");
  await tab.folder("drafts");
  await tab.sees("start, and more");
  assert.equal(await sent(), 1);
});

test("Enter chooses no office until one is left, and never sends", async () => {
  const [tab, before] = [await open(sender()), await countSent()];
  await tab.write({ text: "to nobody" });
  await tab.to.click();
  await tab.page.getByRole("option", { name: "office-3" }).waitFor();
  const chosen = () => tab.page.locator("#chosen bdi").allTextContents();
  for (const typed of ["", "office", "nowhere"]) {
    await tab.to.fill(typed);
    await tab.to.press("Enter");
    assert.deepEqual(await chosen(), []);
  }
  await tab.sees("No office has such a name");
  await tab.to.fill("CE-2");
  await tab.page.getByRole("option", { name: "office-2" }).waitFor();
  await tab.to.fill("ÓFFICE 2");
  await tab.to.press("Enter");
  await tab.subject.press("Enter");
  assert.deepEqual(await chosen(), ["office-2"]);
  await tab.to.fill("off");
  await tab.press("Send");
  await tab.sees("Choose each office");
  assert.equal(await countSent(), before);
});

test("text does not go without its file", async () => {
  const { tab, sent } = await write("With a file", "see the file");
  await tab.attach({ name: `${"n".repeat(300)}.pdf`, mimeType: "application/pdf", buffer: Buffer.from("x") });
  await tab.sees("name is too long");
  const film = join(network.dir, "film.mp4");
  writeFileSync(film, "");
  truncateSync(film, 2 ** 31 + 1);
  await tab.attach(film);
  await tab.sees("film.mp4 was not attached: the most for one file is 2");
  await tab.attach({ name: "odd.bin", mimeType: `a/${"b".repeat(300)}`, buffer: Buffer.from("x") });
  await tab.press("Send");
  await tab.sees("Your message to office-2 has not been sent");
  await tab.press("Open");
  await until(async () => (await tab.text.inputValue()) === "see the file");
  assert.equal(await sent(), 0);
});

test("a letter with a large file crosses slow proxies that drop, once and whole", async () => {
  const buffer = randomBytes(9 * 2 ** 20 + 5);
  const { tab, sent } = await write("Survey", "the survey");
  tab.proxy.degrade(50);
  await tab.attach({ name: "survey.mp4", mimeType: "video/mp4", buffer });
  await tab.page.getByRole("progressbar").waitFor();
  await tab.press("Send");
  await tab.sees("Your message is stored");
  assert.equal(await sent(), 2);

  await until(async () => (await list(recipient(), "inbox")).length === 2);
  const reader = await open(recipient());
  await reader.lists(["Survey"]);
  await reader.read("Survey");
  reader.proxy.degrade(50);
  assert.ok(buffer.equals((await reader.saved(() => reader.press("Save survey.mp4"), buffer.length)).bytes));
});
