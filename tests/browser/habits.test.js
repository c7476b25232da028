// The page does what people expect of a mail program.

import assert from "node:assert/strict";
import { join } from "node:path";
import { beforeEach, test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, deliver, emptyInbox, list, splitmesh, until } from "./network.js";

setUp(11);

const sender = () => network.office(1);
const recipient = () => network.office(2);
/** @param {import("./browser.js").Tab} tab */
const chosen = (tab) => tab.page.locator("#chosen bdi").allTextContents();

/**
 * @param {string} name
 * @param {string} newName
 */
function rename(name, newName) {
  const delegate = { ...sender(), dir: join(network.dir, "keys", "delegate") };
  splitmesh(delegate, ["delegate", "rename", name, newName, "--office", sender().dir]);
}

beforeEach(() => emptyInbox(recipient()));

test("mail is found by its sender alone, and by an Arabic word that was joined to another", async () => {
  await deliver(sender(), recipient(), { subject: "Wanted" }, "نحتاج إلى الماء والدواء للأطفال");
  for (const other of [10, 11]) await deliver(network.office(other), recipient(), { subject: `${other}` }, "office-1");
  const tab = await open(recipient());
  const from = tab.page.getByLabel("From this office");
  await from.fill("Office 1");
  await tab.lists(["Wanted"]);
  await from.fill("offi");
  await tab.lists(["11", "10", "Wanted"]);
  await tab.search.fill("دواء أطفال");
  await tab.lists(["Wanted"]);
  await tab.inspect("sender");
});

test("urgent mail on another page is counted, and a subject keeps its direction marks", async () => {
  const subject = "تقرير\u200f (2)";
  await deliver(sender(), recipient(), { subject, priority: "urgent" });
  const body = new FormData();
  for (let n = 0; n < 50; n++) body.append("office-2", "routine");
  await call(sender(), "batch", { method: "POST", body });
  await until(async () => (await list(recipient(), "inbox")).length === 51);
  const tab = await open(recipient(), { width: 360 });
  await tab.sees("1 urgent", tab.page.locator("nav"));
  await tab.sees(/^51$/, tab.page.locator("nav"));
  await tab.inspect("urgent-count");
  await tab.press("Urgent");
  await tab.lists([subject]);
  await tab.read("تقرير");
  await tab.seesNo("1 urgent");
});

test("a double click on Remove presses nothing else", async () => {
  for (const subject of ["kept", "gone"]) await deliver(sender(), recipient(), { subject });
  const tab = await open(recipient());
  await tab.page.getByLabel("Select gone").check();
  await tab.press("Remove");
  await tab.clickAgain();
  await tab.lists(["kept"]);
  assert.equal(await tab.page.locator("#tools [aria-pressed=true]").count(), 0);
});

test("Tab takes a whole name, and Enter takes no office for a word that also names a bulletin", async () => {
  rename("office-9", "Tallinn");
  const tab = await open(recipient());
  await until(async () => (await (await call(recipient(), "offices")).text()).includes("Tallinn"));
  await tab.write({});
  await tab.to.fill("all");
  await tab.page.getByRole("option", { name: "Tallinn" }).waitFor();
  await tab.to.press("Enter");
  assert.deepEqual(await chosen(tab), []);
  await tab.to.fill("office-1");
  await tab.to.press("Tab");
  assert.deepEqual(await chosen(tab), ["office-1"]);
});

test("of 101 files, the first 100 are attached and the last is named", async () => {
  const tab = await open(sender());
  await tab.write({ to: ["office-3"] });
  await tab.attach(
    Array.from({ length: 101 }, (_, n) => ({ name: `${n}.txt`, mimeType: "text/plain", buffer: Buffer.from("x") })),
  );
  await tab.sees("100.txt and those after it were not attached");
  await tab.press("Send");
  await tab.sees("Your message is stored");
  await until(async () => (await list(network.office(3), "inbox")).length === 100);
});

test("a draft follows its office to a new name, and not the name to another office", async () => {
  const tab = await open(sender());
  await tab.write({ to: ["office-7"], text: "for the seventh" });
  await tab.sees("Draft saved");
  rename("office-7", "Goma");
  rename("office-8", "office-7");
  await tab.text.fill("for the seventh alone");
  await tab.press("Send");
  await tab.sees("At their office", tab.rows.filter({ hasText: "To Goma" }));
  const inboxes = await Promise.all([7, 8].map((number) => list(network.office(number), "inbox")));
  assert.deepEqual(
    inboxes.map(({ length }) => length),
    [1, 0],
  );
});

test("a withdrawn link does not send its holder for the link to all mail", async () => {
  const tab = await open(sender(), { token: splitmesh(sender(), ["token", "create", "clerk", "--can", "send"]) });
  await tab.sees("Ready to send");
  splitmesh(sender(), ["token", "revoke", "clerk"]);
  await tab.sees("Ask whoever gave it to you");
  assert.doesNotMatch(await tab.page.locator("main").innerText(), /splitmesh page/);
  await tab.inspect("withdrawn");
});

test("on a phone the reason for a refusal is in sight, and the banner takes one line until it is tapped", async () => {
  const tab = await open(sender(), { width: 360 });
  await tab.page.setViewportSize({ width: 360, height: 480 });
  await tab.write({ text: "to nobody" });
  await tab.press("Send");
  const isOnTop = await tab.page.locator("#draft-problem").evaluate((reason) => {
    const { x, y, width, height } = reason.getBoundingClientRect();
    return document.elementFromPoint(x + width / 2, y + height / 2) === reason;
  });
  assert.ok(isOnTop);

  for (const { pid } of network.nodes.relays.slice(24)) process.kill(pid, "SIGKILL");
  await tab.sees("This office cannot send just now");
  const banner = tab.page.locator("#banner");
  const height = async () => (await banner.boundingBox())?.height ?? 0;
  assert.ok((await height()) < 48);
  await tab.inspect("phone-banner");
  await banner.click();
  assert.ok((await height()) > 48);
});
