// What the form, the list and the notices say of a letter is true.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, deliver, emptyInbox, items, person, settled, until } from "./network.js";

setUp();

const sender = () => network.office(1);
const recipient = () => network.office(2);
const film = { name: "film.mp4", mimeType: "video/mp4", buffer: Buffer.alloc(2 ** 20) };
let people = 0;
const writer = () => person(sender(), `writer-${++people}`);

beforeEach(() => settled(sender()).then(() => emptyInbox(recipient())));

for (const [held, requests] of /** @type {const} */ ([
  ["file", /\/files\//],
  ["last words", /^PUT/],
])) {
  test(`a letter that is removed while Send waits for its ${held} does not go`, async () => {
    const owner = writer();
    const tab = await open(owner, owner);
    await tab.write({ to: ["office-2"], subject: "Too hasty" });
    await tab.sees("Draft saved");
    await Promise.all([tab.proxy.treat(requests, "drop request"), tab.attach(film)]);
    await tab.press("Send");
    await tab.folder("drafts");
    await tab.page.getByLabel("Select Too hasty").check();
    await tab.press("Remove");
    await tab.sees("You can put it back");
    tab.proxy.heal();
    await tab.seesNo("Sending to");
    assert.deepEqual([await items(owner, "sent"), await items(owner)], [[], []]);
    await tab.sees("has not been sent. It was removed");
  });
}

test("a draft is not called saved while its file is not, and Drafts shows a file that was cut short", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await tab.write({ subject: "Half a film" });
  await Promise.all([tab.proxy.treat(/\/files\//, "drop request"), tab.attach(film)]);
  assert.equal(await tab.page.locator("#draft-state").innerText(), "Not saved yet");
  await tab.folder("drafts");
  await tab.page.reload();
  await tab.sees("Not fully attached", tab.rows);
});

test("Send in a stale tab says that another tab has sent the letter", async () => {
  const owner = writer();
  const [first, stale] = [await open(owner, owner), await open(owner, owner)];
  await first.write({ to: ["office-2"], subject: "Once" });
  await first.sees("Draft saved");
  await stale.folder("drafts");
  await stale.rows.getByRole("link").click();
  await stale.sees("Draft saved");
  await first.text.fill("More words");
  await first.press("Send");
  await first.sees("Your message is stored");
  await stale.press("Send");
  assert.match(await stale.page.locator(".notice.problem").innerText(), /^It was sent from another tab/);
});

test("in Arabic a long name of an author does not push its office out of the list", async () => {
  await deliver(person(sender(), "headquarters".repeat(5)), recipient(), { subject: "Orders" });
  const tab = await open(recipient(), { locale: "ar", width: 360 });
  const isStartInSight = await tab.rows.locator(".who").evaluate((cell) => {
    const [range, text] = [new Range(), document.createTreeWalker(cell, NodeFilter.SHOW_TEXT).nextNode() ?? cell];
    range.setStart(text, 0);
    range.setEnd(text, "office-1".length);
    const [name, box] = [range.getBoundingClientRect(), cell.getBoundingClientRect()];
    return name.left >= box.left - 1 && name.right <= box.right + 1;
  });
  assert.ok(isStartInSight);
});

test("a reply quotes no file, and fits the longest subject", async () => {
  const labels = { subject: "é".repeat(127), filename: "stock.csv", content_type: "text/csv" };
  await deliver(sender(), recipient(), labels, "rice,40\n".repeat(40_000));
  const tab = await open(recipient());
  await tab.read("é");
  await tab.press("Reply");
  assert.equal((await tab.text.inputValue()).length, 0);
  await tab.press("Send");
  await tab.sees("Your message is stored");
});

test("a letter that is erased unread is turned down", async () => {
  const id = await deliver(sender(), recipient(), { subject: "Unwanted" });
  const tab = await open(recipient());
  await tab.page.getByLabel("Select Unwanted").check();
  await tab.press("Remove");
  await tab.folder("removed");
  await tab.page.getByLabel("Select Unwanted").check();
  await tab.press("Erase now");
  await tab.press("Erase now", tab.page.getByRole("dialog"));
  const state = async () => (await (await call(sender(), `messages/${id}`)).json()).state;
  await until(async () => (await state()) !== "delivered");
  assert.equal(await state(), "rejected");
});

test("a search shows no unfiltered list while it waits", async () => {
  await deliver(sender(), recipient(), { subject: "Other" });
  const tab = await open(recipient());
  await tab.lists(["Other"]);
  await Promise.all([tab.proxy.hold(/search=/).caught, tab.search.fill("cholera")]);
  await tab.lists([]);
});

test("the list, a reply and a forward all warn of a withdrawn key", async () => {
  await deliver(sender(), recipient(), { subject: "New route" });
  const tab = await open(recipient());
  tab.proxy.treat(/^GET \/v1\/mail/, (json) => json.replaceAll(`"sender_revoked":false`, `"sender_revoked":true`));
  await tab.sees("Key withdrawn", tab.rows);
  for (const button of ["Reply", "Forward"]) {
    await tab.folder("inbox");
    await tab.read("New route");
    await tab.press(button);
    assert.match(await tab.text.inputValue(), /key has since been withdrawn/);
  }
});

test("a bulletin that an office turns down has arrived there", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await tab.write({ subject: "Curfew" });
  await tab.to.fill("all");
  await tab.page.getByRole("option", { name: /^All offices Bulletin/ }).click();
  await tab.press("Send");
  await until(async () => (await items(network.office(3), "inbox"))[0]);
  const { id } = await until(async () => (await items(recipient(), "inbox"))[0]);
  await call(recipient(), "collect", { method: "POST", body: JSON.stringify({ ids: [id], rejected: "unwanted" }) });
  await tab.read("Curfew");
  await tab.sees("Turned down", tab.reader);
  await tab.sees("Arrived at 2 of 2");
});
