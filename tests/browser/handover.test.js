// When a second person takes a tab, nothing of the first one's shows, and nothing of it is lost.

/** @import { Tab } from "./browser.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { isFirefox, network, open, setUp, unlock } from "./browser.js";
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
  await tab.press("Sign out");
  await tab.signIn(second);
  await tab.write({});
  for (const key of [...Array(8).fill("Control+z"), ...Array(8).fill("Control+Shift+z")]) {
    await tab.page.keyboard.press(key);
    for (const field of [tab.to, tab.subject, tab.text]) assert.doesNotMatch(await field.inputValue(), SECRET);
  }
});

test("the last link's mail leaves the screen at once, though the office is down", async () => {
  const { tab, second } = await twoPeople();
  const loading = tab.proxy.hold(/./);
  const left = await tab.page.locator("#sign-out").evaluate((/** @type {HTMLElement} */ button) => {
    button.click();
    return document.body.innerText;
  });
  assert.doesNotMatch(left, SECRET);
  loading.release("pass");
  await tab.signIn(second);
  await tab.sees("No messages");
});

test("a file that was being saved under the last link is not named", async () => {
  const { tab, second } = await twoPeople();
  const fetching = tab.proxy.hold(/^GET \/v1\/inbox\//);
  await Promise.all([fetching.caught, tab.press("Save patient.pdf")]);
  await tab.press("Sign out");
  await tab.sees("This page needs your token");
  assert.doesNotMatch(await tab.page.content(), SECRET);
  fetching.release("pass");
  await tab.signIn(second);
  assert.doesNotMatch(await tab.page.content(), SECRET);
});

test("an Undo and a draft's last words reach the office before the next link takes the tab", async () => {
  const { tab, first, second } = await twoPeople();
  await tab.press("Remove");
  await tab.sees("You can put it back");
  await tab.lists([]);
  await tab.write({});
  tab.proxy.treat(/^(PATCH|PUT)/, "drop request");
  await tab.press("Undo");
  await tab.text.fill("The patient is well");
  await tab.press("Sign out");
  await tab.sees("the last token");
  assert.doesNotMatch(await shown(tab), SECRET);
  tab.proxy.heal();
  await tab.sees("This page needs your token");
  await tab.signIn(second);
  assert.equal((await items(first, "inbox")).length, 1);
  assert.equal((await items(first))[0]?.text.trim(), "The patient is well");
  assert.deepEqual(await items(second), []);
  const stored = await tab.stored();
  assert.ok(!SECRET.test(stored) && !stored.includes(first.token));
});

test("what a reload cuts off waits for its writer, and the next person can read none of it", async () => {
  const { tab, first, second } = await twoPeople();
  await tab.press("Remove");
  await tab.sees("You can put it back");
  await tab.lists([]);
  await tab.write({});
  tab.proxy.treat(/^(PATCH|PUT)/, "drop request");
  await tab.press("Undo");
  await tab.text.fill("The patient is well");
  await tab.sees("Not saved yet");
  await tab.reload();
  await tab.sees("Not put back yet");
  assert.doesNotMatch(await tab.stored(), SECRET);
  await tab.press("Sign out");
  await tab.sees("the last token");
  await tab.page.reload();
  await tab.signIn(second);
  tab.proxy.heal();
  await tab.folder("drafts");
  await tab.sees("No drafts");
  assert.deepEqual([await items(first), await items(first, "inbox")], [[], []]);
  await tab.press("Sign out");
  await tab.signIn(first);
  await until(async () => (await items(first, "inbox")).length === 1 && (await items(first)).length === 1);
  assert.equal((await items(first))[0]?.text.trim(), "The patient is well");
});

test("whoever types the page's address is asked for a token", async () => {
  for (const fragment of ["", "#sent"]) {
    const amina = person(network.office(2), `types-${fragment.length}`);
    const tab = await open(amina, amina);
    await tab.sees("No messages");
    await tab.page.goto(`${tab.proxy.url}/${fragment}`);
    await tab.sees(/This page needs your token|No (sent )?messages/);
    assert.ok(await tab.page.locator("#token").isVisible(), "it shows her mail");
  }
});

test("a letter whose file is still being attached goes before the next link takes the tab", async () => {
  const { tab, first, second } = await twoPeople();
  await tab.write({ to: ["office-2"], subject: "The patient's film" });
  const uploading = tab.proxy.hold(/\/files\//);
  await tab.attach({ name: "film.mp4", mimeType: "video/mp4", buffer: Buffer.alloc(3 * 2 ** 20) });
  await Promise.all([uploading.caught, tab.press("Send")]);
  await tab.press("Sign out");
  await tab.sees("the last token");
  assert.doesNotMatch(await shown(tab), SECRET);
  uploading.release("pass");
  await tab.sees("This page needs your token");
  await tab.signIn(second);
  assert.equal((await items(first, "sent"))[0]?.subject, "The patient's film");
});

test("Back opens a form of one's own where the last link had a draft", async () => {
  const { tab, second } = await twoPeople();
  await tab.write({ text: "A patient" });
  await tab.sees("Draft saved");
  await tab.folder("inbox");
  await tab.press("Sign out");
  await tab.signIn(second);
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
  // Another address has storage of its own, so the first page cannot see that the tab has changed hands.
  const elsewhere = tab.proxy.url.replace("127.0.0.1", "localhost");
  tab.page.removeAllListeners("request");
  await tab.page.goto(elsewhere);
  await unlock(tab.page, second.token);
  await tab.sees("No messages");
  const driver = await tab.page.context().newCDPSession(tab.page);
  const evaluate = (/** @type {string} */ expression) =>
    driver.send("Runtime.evaluate", { expression }).then(
      ({ result }) => result.value,
      () => undefined,
    );
  await evaluate("history.back()");
  // Until its style has come, a page is not painted, and all its forms count as visible.
  const isShown = `location.hostname === "127.0.0.1" && document.readyState === "complete"`;
  await until(() => evaluate(`${isShown} && [...document.forms].some((form) => form.checkVisibility())`));
  assert.equal(await evaluate(`document.querySelector("#subject").value`), "");
  assert.equal(await evaluate(`document.querySelector("#token").checkVisibility()`), true);
});
