// What comes late, or changes while a page is open, is not taken for what its user chose.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isFirefox, network, open, setUp, unlock } from "./browser.js";
import { binary, call, deliver, emptyInbox, items, list, person, until } from "./network.js";

setUp();

const sender = () => network.office(1);
const recipient = () => network.office(2);
const film = () => ({ name: "film.mp4", mimeType: "video/mp4", buffer: Buffer.alloc(2 ** 20) });

beforeEach(() => emptyInbox(recipient()));

test("an open draft hears that another tab has dropped its file", async () => {
  const owner = person(sender(), "two-tabs");
  const [first, second] = [await open(owner, owner), await open(owner, owner)];
  await first.write({ subject: "Shared" });
  await first.attach(film());
  await until(async () => (await items(owner))[0]?.files[0]?.whole);
  await first.sees("Draft saved");
  // Refreshes that the opening of the form began can overlap, and would pass for one that has ended.
  await first.refreshed();
  await second.folder("drafts");
  await second.rows.getByRole("link").click();
  await second.press("Leave out film.mp4");
  await until(async () => (await items(owner))[0]?.files.length === 0);
  await first.refreshed();
  assert.ok(!/film\.mp4.*Draft saved/s.test(await first.page.locator("#compose").innerText()), "it shows it as saved");
  await first.sees("Another tab has changed");
});

test("a link that met an outage does not open later in another's tab", async () => {
  const [amina, bea] = [person(recipient(), "amina"), person(recipient(), "bea")];
  await deliver(sender(), recipient(), { channel: "bea", subject: "Your test" });
  const tab = await open(amina, amina);
  await tab.press("Sign out");
  await tab.sees("needs your token");
  tab.proxy.treat(/./, "drop request");
  await unlock(tab.page, bea.token);
  await tab.sees("that token was not used");
  // Bea gives up, and leaves.
  await sleep(15_000);
  tab.proxy.heal();
  await tab.sees(/Your test|No messages|needs your token/);
  assert.ok(!(await tab.page.getByText("Your test").isVisible()), "it shows her letter");
  await tab.signIn(bea);
  await tab.sees("Your test");
});

// Firefox's driver can neither touch nor date its events.
if (!isFirefox) {
  test("a slow double tap on a draft does not send it", async () => {
    const owner = person(sender(), "slow-finger");
    const tab = await open(owner, { ...owner, width: 360, hasTouch: true });
    await tab.write({ to: ["office-2"], subject: "Half done" });
    await tab.sees("Draft saved");
    const box = (await tab.page.locator("#send").boundingBox()) ?? assert.fail();
    const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
    await tab.folder("drafts");
    // As in a longer list, the row lies where the button will be.
    await tab.rows.evaluate(
      (it, top) => Object.assign(it.style, { position: "fixed", inset: `${top}px 0 auto` }),
      y - 20,
    );
    const began = Date.now() / 1000;
    await tab.tap(x, y, began);
    await tab.sees("Draft saved");
    await tab.tap(x, y, began + 0.56);
    await tab.refreshed();
    assert.ok(await tab.text.isVisible(), "it was sent");
    await tab.tap(x, y, began + 2);
    await tab.sees("Your message is stored");
  });
}

test("a dismissal covers no failure that came after it", async () => {
  const owner = person(sender(), "dismisser");
  const tab = await open(owner, owner);
  await tab.write({ to: ["office-3", "office-2"], subject: "Convoy" });
  await tab.press("Send");
  const turnDown = async (/** @type {import("./network.js").Office} */ office, /** @type {number} */ failures) => {
    const { id } = await until(async () => (await list(office, "inbox")).find((it) => it.subject === "Convoy"));
    await call(office, "collect", { method: "POST", body: JSON.stringify({ ids: [id], rejected: "no" }) });
    await until(async () => (await items(owner, "sent"))[0]?.level === failures);
  };
  await turnDown(network.office(3), 1);
  await tab.read("Convoy");
  const dismissal = tab.proxy.hold(/^PATCH/);
  await Promise.all([dismissal.caught, tab.press("Dismiss warning")]);
  await turnDown(recipient(), 2);
  await new Promise((answered) => dismissal.release((json) => (answered(json), json)));
  assert.ok((await items(owner, "sent"))[0]?.failed, "the second has no warning");
});

test("an open reply shows its office's new name", async () => {
  await deliver(network.office(3), sender(), { subject: "Question" });
  const tab = await open(sender());
  await tab.read("Question");
  await tab.press("Reply");
  await tab.sees("Draft saved");
  await tab.refreshed();
  const delegate = join(network.dir, "keys/delegate");
  execFileSync(binary, ["delegate", "rename", "--dir", delegate, "office-3", "Goma", "--office", sender().dir]);
  await until(async () => (await items(sender())).some(({ offices }) => offices.includes("Goma")));
  await tab.refreshed();
  assert.ok((await tab.page.locator("#chosen").innerText()).includes("Goma"), "it shows the old one");
});

test("a search's results are not shown while it is typed, only to vanish when it begins", async () => {
  await deliver(sender(), recipient(), { subject: "Cholera" });
  await deliver(sender(), recipient(), { subject: "Fuel" });
  const tab = await open(recipient());
  await tab.lists(["Fuel", "Cholera"]);
  // The pause after a key lasts until the test ends it.
  const endPause = await tab.search.evaluateHandle((/** @type {HTMLInputElement} */ field) => {
    const real = setTimeout;
    let held = () => {};
    Object.assign(window, { setTimeout: (/** @type {() => void} */ then) => ((held = then), real(() => {})) });
    field.value = "cholera";
    field.dispatchEvent(new Event("input"));
    Object.assign(window, { setTimeout: real });
    return held;
  });
  await tab.refreshed();
  assert.equal(await tab.rows.count(), 2);
  await endPause.evaluate((end) => end());
  await tab.lists(["Cholera"]);
});
