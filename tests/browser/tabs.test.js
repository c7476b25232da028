// Two tabs, or two links in one, never undo each other's work or show each other's words.

/** @import { Tab } from "./browser.js" */
/** @import { Office } from "./network.js" */
import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, deliver, emptyInbox, items, list, splitmesh, until } from "./network.js";

setUp();

const sender = () => network.office(1);
const recipient = () => network.office(2);
const LEFT_ALONE = "so it was left as it is";
let tokens = 0;

/** A token has drafts and sent letters of its own. */
function colleague() {
  const name = `colleague-${++tokens}`;
  return { ...sender(), name, token: splitmesh(sender(), ["token", "create", name, "--can", "send,read"]) };
}

/**
 * @param {string} subject
 * @returns {Promise<[Tab, Tab, Office]>}
 */
async function oneDraftInTwoTabs(subject) {
  const owner = colleague();
  const [first, second] = [await open(owner, owner), await open(owner, owner)];
  await first.write({ to: ["office-2"], subject, text: "Old words" });
  await first.sees("Draft saved");
  await second.folder("drafts");
  await second.rows.getByRole("link").click();
  await second.sees("Draft saved");
  return [first, second, owner];
}

/** @param {Tab} tab */
async function eraseAllRemoved(tab) {
  await tab.folder("removed");
  await tab.rows.first().waitFor();
  await tab.page.getByLabel("Select all").check();
  await tab.press("Erase now");
}

/** @param {Tab} tab */
function confirmErasure(tab) {
  return tab.press("Erase now", tab.page.getByRole("dialog"));
}

beforeEach(() => emptyInbox(recipient()));

test("words typed under a revoked link are not shown or saved under the next link", async () => {
  const [nurse, guard] = [colleague(), colleague()];
  const tab = await open(nurse, nurse);
  await tab.write({ to: ["office-2"] });
  await tab.sees("Draft saved");
  const saving = tab.proxy.hold(/PUT/);
  await tab.text.fill("A patient's name");
  await saving.caught;
  splitmesh(sender(), ["token", "revoke", nurse.name]);
  saving.release("pass");
  await tab.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await tab.sees("This token has been withdrawn");
  await tab.signIn(guard);
  await tab.page.reload();
  await tab.write({ subject: "The guard's own" });
  await tab.sees("Draft saved");
  assert.deepEqual(
    (await items(guard)).map(({ subject, text }) => [subject, text]),
    [["The guard's own", ""]],
  );
});

test("a draft that another tab has sent is not discarded", async () => {
  const [first, second, owner] = await oneDraftInTwoTabs("Sent meanwhile");
  await first.press("Send");
  await first.sees("Your message is stored");
  await second.press("Discard");
  await second.sees(LEFT_ALONE);
  assert.equal((await items(owner, "sent"))[0]?.subject, "Sent meanwhile");
  await until(async () => (await list(recipient(), "inbox")).length === 1);
});

test("a draft that another tab has changed is not discarded", async () => {
  const [first, second, owner] = await oneDraftInTwoTabs("Changed meanwhile");
  await first.text.fill("New words");
  await first.sees("Draft saved");
  await second.press("Discard");
  await second.sees(LEFT_ALONE);
  assert.equal((await items(owner))[0]?.text.trim(), "New words");
});

test("Send keeps the words of a draft that another tab has erased", async () => {
  const [first, second, owner] = await oneDraftInTwoTabs("Erased meanwhile");
  await second.press("Discard");
  await eraseAllRemoved(second);
  await confirmErasure(second);
  await second.lists([]);
  await first.press("Send");
  await first.sees("Your version is kept as a new draft");
  assert.equal((await items(owner))[0]?.text.trim(), "Old words");
});

test("a message that is put back while another tab asks whether to erase it stays", async () => {
  const id = await deliver(sender(), recipient(), { subject: "Wanted after all" });
  const mark = (/** @type {boolean} */ removed) =>
    call(recipient(), "mail", { method: "PATCH", body: JSON.stringify({ ids: [id], removed }) });
  await mark(true);
  const tab = await open(recipient());
  await eraseAllRemoved(tab);
  await mark(false);
  await confirmErasure(tab);
  await tab.sees(LEFT_ALONE);
  assert.equal((await list(recipient(), "inbox")).length, 1);
});

test("a letter goes again once, though two tabs offer to send it again", async () => {
  const owner = colleague();
  const [first, second] = [await open(owner, owner), await open(owner, owner)];
  await network.restart(recipient(), async () => {
    await network.restart(sender(), () => {});
    await first.write({ to: ["office-2"], subject: "Twice" });
    await first.press("Send");
    await first.read("Twice");
    await first.press("Cancel sending");
    // A recipient that came back before the office had the cancel would get the letter.
    await until(async () => (await items(owner, "sent"))[0]?.deliveries.every(({ pending }) => !pending));
    await second.folder("sent");
    await second.read("Twice");
  });
  for (const tab of [first, second]) await tab.press("Send again");
  await first.press("Send");
  await first.sees("Your message is stored");
  await second.press("Send");
  await second.sees("It has been sent again already");
  assert.equal((await items(owner, "sent")).filter(({ subject }) => subject === "Twice").length, 2);
});

test("a colleague's letter is not put down to a program alone", async () => {
  // Only the office's own token sees what others have sent.
  const [writer, reader] = [colleague(), sender()];
  const first = await open(writer, writer);
  await first.write({ to: ["office-3"], text: "Mine" });
  await first.press("Send");
  await first.sees("Your message is stored");
  const second = await open(reader, reader);
  await second.folder("sent");
  await second.sees("or with another link", second.rows.first());
});
