// A second tap or a reload does nothing that was not asked for, and loses nothing that was.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { isFirefox, network, open, setUp, unlock } from "./browser.js";
import { call, deliver, emptyInbox, items, list, person, until, withFullDisk } from "./network.js";

setUp(3);

const sender = () => network.office(1);
const recipient = () => network.office(2);

beforeEach(() => emptyInbox(recipient()));

// Firefox's driver can neither touch nor date its events.
for (const button of isFirefox ? [] : ["send", "discard"]) {
  test(`a double tap on a draft does not press ${button}`, async () => {
    const tab = await open(sender(), { width: 360, hasTouch: true });
    await tab.write({ to: ["office-2"], subject: button });
    await tab.sees("Draft saved");
    const box = await tab.page.locator(`#${button}`).boundingBox();
    assert.ok(box);
    const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
    await tab.folder("drafts");
    const row = tab.rows.filter({ hasText: button });
    await row.waitFor();
    // As in a longer list, the row lies where the button will be.
    await row.evaluate((it, top) => Object.assign(it.style, { position: "fixed", inset: `${top}px 0 auto` }), y - 20);

    const began = Date.now() / 1000;
    await tab.tap(x + 6, y, began);
    await tab.sees("Draft saved");
    await tab.tap(x - 6, y, began + 0.45);
    await tab.text.fill("still here");
    await tab.folder("drafts");
    await tab.sees("still here", row);
  });
}

test("a name that is half typed under To outlives a reload, and is not called saved", async () => {
  const tab = await open(sender());
  await tab.write({ subject: "half" });
  await tab.sees("Draft saved");
  await tab.to.fill("offi");
  assert.notEqual(await tab.page.locator("#draft-state").innerText(), "Draft saved");
  await tab.reload();
  await tab.page.getByRole("option", { name: "office-2" }).waitFor();
  assert.deepEqual([await tab.to.inputValue(), await tab.subject.inputValue()], ["offi", "half"]);
});

test("an Undo that is pressed during an outage outlives a reload", async () => {
  await deliver(sender(), recipient(), { subject: "wanted" });
  const tab = await open(recipient());
  await tab.page.getByLabel("Select wanted").check();
  await tab.press("Remove");
  await tab.sees("You can put it back");
  await tab.lists([]);
  const caught = tab.proxy.treat(/^PATCH/, "drop request");
  await tab.press("Undo");
  await caught;
  await tab.reload();
  tab.proxy.heal();
  await tab.lists(["wanted"]);
});

test("the open draft comes back after a reload that found the office down", async () => {
  const tab = await open(sender());
  await tab.write({ subject: "still open" });
  await tab.sees("Draft saved");
  await tab.to.fill("offi");
  tab.proxy.treat(/./, "drop request");
  await assert.rejects(tab.reload(), /page\.reload/);
  tab.proxy.heal();
  await until(() =>
    tab.page.reload().then(
      () => true,
      () => false,
    ),
  );
  await tab.page.getByRole("option", { name: "office-2" }).waitFor();
  assert.deepEqual([await tab.to.inputValue(), await tab.subject.inputValue()], ["offi", "still open"]);
});

test("an Undo that the office has not answered says so, and the tab does not close unasked", async () => {
  await deliver(sender(), recipient(), { subject: "wanted" });
  const tab = await open(recipient());
  await tab.page.getByLabel("Select wanted").check();
  await tab.press("Remove");
  await tab.sees("You can put it back");
  await tab.lists([]);
  await Promise.all([tab.proxy.treat(/^PATCH/, "drop request"), tab.press("Undo")]);
  const mayClose = () => tab.page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true })));
  assert.equal(await mayClose(), false);
  await tab.sees("Leave this page open");
  tab.proxy.heal();
  await tab.sees("Put back.");
  assert.equal(await mayClose(), true);
});

test("a cancel that is pressed during an outage outlives a reload", async () => {
  const owner = person(sender(), "canceller");
  const tab = await open(owner, owner);
  await network.restart(recipient(), async () => {
    await tab.write({ to: ["office-2"], subject: "Second thoughts" });
    await tab.press("Send");
    await tab.read("Second thoughts");
    await Promise.all([tab.proxy.treat(/\/cancel$/, "drop request"), tab.press("Cancel sending")]);
    await tab.reload();
    tab.proxy.heal();
    await tab.sees("It was cancelled");
  });
  await until(async () => (await items(owner, "sent"))[0]?.deliveries[0]?.state === "failed");
  assert.deepEqual(await list(recipient(), "inbox"), []);
});

test("each removal that the office has not answered says so, and has an Undo of its own", async () => {
  for (const subject of ["one", "two", "three"]) await deliver(sender(), recipient(), { subject });
  const tab = await open(recipient());
  await tab.lists(["three", "two", "one"]);
  tab.proxy.treat(/^PATCH/, "drop request");
  for (const subject of ["one", "two", "three"]) {
    await tab.page.getByLabel(`Select ${subject}`).check();
    await tab.press("Remove");
    await tab.sees(`${subject}: Not removed yet`);
  }
  await tab.inspect("not-removed-yet");
  const undo = (/** @type {string} */ words) => tab.press("Undo", tab.page.locator(".notice", { hasText: words }));
  await undo("one: Not removed yet");
  tab.proxy.heal();
  await tab.sees("Put back.");
  await tab.lists(["one"]);
  await undo("two: Removed");
  await tab.lists(["two", "one"]);
});

test("a discard that is pressed during an outage outlives a reload, with the draft's last words", async () => {
  const owner = person(sender(), "discards");
  const tab = await open(owner, owner);
  await tab.write({ subject: "Unwanted" });
  await tab.sees("Draft saved");
  tab.proxy.treat(/^(PUT|PATCH)/, "drop request");
  await tab.text.fill("last words");
  await tab.press("Discard");
  await tab.sees("Unwanted: Not removed yet");
  await tab.reload();
  await tab.sees("Unwanted: Not removed yet");
  tab.proxy.heal();
  await tab.sees("You can put it back");
  assert.deepEqual([await items(owner), (await items(owner, "removed"))[0]?.text.trim()], [[], "last words"]);
});

test("words typed into a draft that was removed elsewhere are kept, and the removal stands", async () => {
  const owner = person(sender(), "writes-on");
  const tab = await open(owner, owner);
  await tab.write({ subject: "Removed elsewhere" });
  await tab.sees("Draft saved");
  const { id = "", version } = (await items(owner))[0] ?? {};
  const body = JSON.stringify({ ids: [id], seen: { [id]: { draft: version } }, removed: true });
  await call(owner, "mail", { method: "PATCH", body });
  await tab.text.fill("still wanted");
  await until(async () => (await items(owner))[0]?.text.trim() === "still wanted");
  assert.equal((await items(owner, "removed"))[0]?.id, id);
});

test("an office is not said not to exist while the list of offices cannot be fetched", async () => {
  const tab = await open(sender());
  await tab.sees("Ready to send");
  tab.proxy.treat(/./, "drop request");
  await tab.write({});
  await tab.to.fill("office-2");
  assert.match(await tab.page.locator("#match-note").innerText(), /has not been fetched/);
  tab.proxy.heal();
  await tab.page.getByRole("option", { name: "office-2" }).waitFor();
});

// Only Chromium's driver turns the Back cache off.
test("words that a full disk refused outlast a visit to another site", { skip: isFirefox }, async () => {
  const office = network.office(3);
  await deliver(sender(), office, { filename: "film.mp4" }, "x".repeat(7_000_000));
  const tab = await open(office);
  await tab.read("film.mp4");
  const writeAndLeave = async () => {
    await tab.write({ text: "no room for these words" });
    await tab.sees("disk is full", tab.page.locator("#compose"));
    await tab.page.goto("about:blank");
    await tab.page.goBack({ waitUntil: "commit" });
    await tab.sees("This page needs your token");
    assert.doesNotMatch(await tab.stored(), /no room/);
  };
  await withFullDisk(office, writeAndLeave, 0);
  await unlock(tab.page, office.token);
  await tab.sees("Draft saved");
  assert.equal(await tab.text.inputValue(), "no room for these words");
});
