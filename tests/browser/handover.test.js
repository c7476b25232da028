// When a second person opens a link in a tab, nothing of the first one's shows, and nothing of it is lost.

/** @import { Tab } from "./browser.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { isFirefox, network, open, setUp } from "./browser.js";
import { deliver, items, person, until } from "./network.js";

setUp(2, { hasBackCache: true });

const SECRET = /patient/i;
let pairs = 0;

/** The first person has a private letter open in the tab. */
async function twoPeople() {
  const [office, channel] = [network.office(1), `first-${++pairs}`];
  const [first, second] = [person(office, channel), person(office, `second-${pairs}`)];
  const labels = { channel, subject: "A patient", filename: "patient.pdf", content_type: "application/pdf" };
  await deliver(network.office(2), office, labels);
  const tab = await open(office, first);
  await tab.read("A patient");
  return { tab, first, second };
}

/** @param {Tab} tab */
function shown({ page }) {
  return page.locator("body").innerText();
}

test("the browser's Undo brings back no word that was typed under the last token", async () => {
  const { tab, second } = await twoPeople();
  await tab.write({});
  for (const field of [tab.to, tab.subject, tab.text]) await field.pressSequentially("patient");
  await tab.follow(second);
  await tab.isUnder(second);
  await tab.write({});
  for (const key of [...Array(8).fill("Control+z"), ...Array(8).fill("Control+Shift+z")]) {
    await tab.page.keyboard.press(key);
    for (const field of [tab.to, tab.subject, tab.text]) assert.doesNotMatch(await field.inputValue(), SECRET);
  }
});

test("the last link's mail leaves the screen at once, though the office is down", async () => {
  const { tab, second } = await twoPeople();
  tab.proxy.treat(/./, "drop request");
  await tab.follow(second);
  await tab.sees("Not answering");
  assert.doesNotMatch(await shown(tab), SECRET);
  tab.proxy.heal();
  await tab.sees("No messages");
});

test("a file that was being saved under the last link is not named", async () => {
  const { tab, second } = await twoPeople();
  const fetching = tab.proxy.hold(/^GET \/v1\/inbox\//);
  await Promise.all([fetching.caught, tab.press("Save patient.pdf")]);
  const checking = tab.proxy.hold(/^HEAD/);
  await Promise.all([checking.caught, tab.follow(second)]);
  assert.doesNotMatch(await shown(tab), SECRET);
  checking.release("pass");
  await tab.isUnder(second);
  assert.doesNotMatch(await tab.page.content(), SECRET);
});

test("an Undo and a draft's last words reach the office before the next link takes the tab", async () => {
  const { tab, first, second } = await twoPeople();
  await tab.press("Remove");
  await tab.lists([]);
  await tab.write({});
  tab.proxy.treat(/^(PATCH|PUT)/, "drop request");
  await tab.press("Undo");
  await tab.text.fill("The patient is well");
  await tab.follow(second);
  await tab.sees(/No messages|the last token/);
  await tab.page.reload();
  await tab.sees(/No messages|the last token/);
  assert.doesNotMatch(await shown(tab), SECRET);
  tab.proxy.heal();
  await tab.sees("This page needs your token");
  await tab.follow(second);
  await tab.isUnder(second);
  assert.equal((await items(first, "inbox")).length, 1);
  assert.equal((await items(first))[0]?.text.trim(), "The patient is well");
  assert.deepEqual(await items(second), []);
  const stored = await tab.page.evaluate(() => JSON.stringify(sessionStorage));
  assert.ok(!SECRET.test(stored) && !stored.includes(first.token));
});

test("a letter whose file is still being attached goes before the next link takes the tab", async () => {
  const { tab, first, second } = await twoPeople();
  await tab.write({ to: ["office-2"], subject: "The patient's film" });
  const uploading = tab.proxy.hold(/\/files\//);
  await tab.attach({ name: "film.mp4", mimeType: "video/mp4", buffer: Buffer.alloc(3 * 2 ** 20) });
  await Promise.all([uploading.caught, tab.press("Send")]);
  await tab.follow(second);
  await tab.sees("the last token");
  assert.doesNotMatch(await shown(tab), SECRET);
  uploading.release("pass");
  await tab.sees("This page needs your token");
  await tab.follow(second);
  await tab.isUnder(second);
  assert.equal((await items(first, "sent"))[0]?.subject, "The patient's film");
});

test("Back opens a form of one's own where the last link had a draft", async () => {
  const { tab, second } = await twoPeople();
  await tab.write({ text: "A patient" });
  await tab.sees("Draft saved");
  await tab.follow(second);
  await tab.isUnder(second);
  await tab.page.evaluate(() => history.back());
  await tab.text.click();
  await tab.text.fill("My own");
  await tab.sees("Draft saved");
  assert.doesNotMatch(await shown(tab), /another tab/);
});

// Only Chromium's own protocol reaches a page that comes out of that cache.
test("a page that the browser has kept for Back does not outlive its link", { skip: isFirefox }, async () => {
  const { tab, second } = await twoPeople();
  await tab.press("Reply");
  await tab.sees("Draft saved");
  await tab.page.goto(`${tab.proxy.url}/healthz`);
  await tab.page.goto(`${tab.proxy.url}/#token=${second.token}`);
  await tab.isUnder(second);
  const driver = await tab.page.context().newCDPSession(tab.page);
  const evaluate = (/** @type {string} */ expression) =>
    driver.send("Runtime.evaluate", { expression }).then(
      ({ result }) => result.value,
      () => undefined,
    );
  await evaluate("history.go(-2)");
  await until(() => evaluate(`document.querySelector("#compose").checkVisibility()`));
  assert.equal(await evaluate(`document.querySelector("#subject").value`), "");
});
