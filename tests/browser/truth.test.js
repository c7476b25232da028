// What the page says has happened is what has happened, also when it is hard to come by.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { beforeEach, test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, deliver, emptyInbox, items, list, splitmesh, until } from "./network.js";

setUp(4);

const sender = () => network.office(1);
const recipient = () => network.office(2);

beforeEach(() => emptyInbox(recipient()));

test("both ends are told which parts of a cancelled letter arrived, and it is sent again only once", async () => {
  const settings = join(sender().dir, "settings.toml");
  const original = readFileSync(settings, "utf8");
  await network.restart(sender(), () => appendFileSync(settings, "\nuplink_kbit_s = 1000\n"));
  const [writer, reader] = [await open(sender()), await open(recipient())];
  await writer.write({ to: ["office-2"], subject: "Half a letter", text: "Leave tonight." });
  await writer.attach({ name: "film.mp4", mimeType: "video/mp4", buffer: Buffer.alloc(9 * 2 ** 20) });
  await writer.press("Send");
  await reader.read("Half a letter");
  await writer.read("Half a letter");
  await writer.press("Cancel sending");
  await writer.sees("Partly delivered", writer.reader);
  await writer.sees("The other office has: the text.");
  await writer.seesNo("Not delivered");
  await reader.sees("1 of its 2 parts");
  await writer.inspect("partly");

  await network.restart(sender(), () => writeFileSync(settings, original));
  await writer.press("Send again");
  await writer.press("Send");
  await writer.sees("Your message is stored");
  await writer.lists(["Half a letter", "Half a letter"]);
  await writer.rows.last().getByRole("link").click();
  await writer.sees("It has been sent again");
  assert.equal(await writer.page.getByRole("button", { name: "Send again" }).count(), 0);
  await until(async () => (await list(recipient(), "inbox")).length === 1 + 2);
});

test("Undo says so when one of three has been erased meanwhile", async () => {
  const ids = [];
  for (const subject of ["a", "b", "c"]) ids.push(await deliver(sender(), recipient(), { subject }));
  const tab = await open(recipient());
  await tab.lists(["c", "b", "a"]);
  await tab.page.getByLabel("Select all").check();
  await tab.press("Remove");
  await tab.sees("You can put it back");
  await call(recipient(), `mail/${ids[1]}`, { method: "DELETE" });
  await tab.press("Undo");
  await tab.sees("Put back: 2. Already erased for good: 1.");
  await tab.lists(["c", "a"]);
});

test("the last letter's notice does not stand over one that is refused", async () => {
  const tab = await open(sender());
  await tab.write({ to: ["office-3"], text: "first" });
  await tab.press("Send");
  await tab.sees("Your message is stored");
  await tab.write({ text: "to nobody" });
  await tab.press("Send");
  await tab.sees("Choose each office");
  assert.equal(await tab.page.getByText("Your message is stored").count(), 0);
});

/**
 * @param {import("./browser.js").Tab} tab
 * @param {number} hours
 */
function advanceClock({ page }, hours) {
  return page.evaluate((ms) => {
    const [Real, now] = [Date, () => performance.timeOrigin + performance.now() + ms];
    const construct = (/** @type {unknown} */ _, /** @type {[number?]} */ [at]) => new Real(at ?? now());
    Object.assign(window, { Date: new Proxy(Object.assign(Real, { now }), { construct }) });
  }, hours * 3600_000);
}

test("yesterday's mail shows its date on a list that was left open", async () => {
  await deliver(sender(), recipient(), { subject: "Evening" });
  const tab = await open(recipient());
  await tab.sees(/^\d\d:\d\d$/, tab.rows.first());
  await advanceClock(tab, 24);
  await until(async () => /^\d+ \p{L}+/u.test(await tab.rows.first().locator("time").innerText()));
});

test("Offices goes by the relays' clocks, and shows a disk that is really full", async () => {
  const [hq, field] = [sender(), network.office(4)];
  splitmesh({ ...hq, dir: join(network.dir, "keys", "delegate") }, [
    "delegate",
    "observer",
    hq.name,
    "--office",
    hq.dir,
  ]);
  await until(async () => !(await (await call(hq, "fleet")).text()).includes(`"last_contact":null`));
  const tab = await open(hq);
  await tab.sees("Ready to send");
  await advanceClock(tab, 1);
  // The page takes the jump for a sleep, and is locked until the office has answered.
  await tab.refreshed();
  await tab.folder("fleet");
  await tab.sees("4 of 4 offices report that all is well");

  execFileSync("prlimit", [`--pid=${field.pid}`, "--fsize=4096:"]);
  await call(hq, "messages?to=office-4", { method: "POST", body: Buffer.alloc(2 ** 20) });
  await tab.sees("Disk full", tab.page.locator("tbody tr").first().filter({ hasText: "office-4" }));
  execFileSync("prlimit", [`--pid=${field.pid}`, "--fsize=unlimited:"]);
});

test("a deadline that really passes is shown as the cause", async () => {
  const office = network.office(3);
  const tab = await open(office);
  await network.restart(network.office(4), async () => {
    await call(office, "messages?to=office-4&deadline_s=1&subject=Soon", { method: "POST", body: "or never" });
    await until(async () => (await list(office, "messages"))[0]?.reason === "deadline");
  });
  await tab.sees("1 failed");
  await tab.folder("sent");
  await tab.rows.first().getByRole("link").click();
  await tab.sees("Its time ran out. It did not arrive");
});

test("a sent copy says until when it is kept, and leaves the page once it is erased", async () => {
  const tab = await open(recipient());
  await tab.write({ to: ["office-3"], subject: "Names", text: "of the drivers" });
  await tab.press("Send");
  await tab.read("Names");
  await tab.sees("This copy is kept until");
  await tab.sees("At their office", tab.reader);
  await call(recipient(), `mail/${(await items(recipient(), "sent"))[0]?.id}`, { method: "DELETE", body: "{}" });
  await tab.sees("This message is no longer here");
  await tab.sees("No sent messages are here");
  assert.doesNotMatch(await tab.page.content(), /of the drivers/);
});
