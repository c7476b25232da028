// Everyday mail: writing, reading, finding and removing, in each language, on a phone and by keyboard.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { complaints, isFirefox, network, open, setUp } from "./browser.js";
import { call, deliver, emptyInbox, list, until } from "./network.js";

setUp();

const sender = () => network.office(1);
const recipient = () => network.office(2);
const map = { name: "route map.pdf", mimeType: "application/pdf", buffer: Buffer.alloc(300_000, "\x00\xff map") };

beforeEach(() => emptyInbox(recipient()));

/** @param {import("./browser.js").Tab} tab */
async function savesMap(tab) {
  const { name, bytes } = await tab.saved(() => tab.press(`Save ${map.name}`), map.buffer.length);
  assert.deepEqual([name, map.buffer.equals(bytes)], [map.name, true]);
}

/** @param {number} count */
async function deliverReports(count) {
  const body = new FormData();
  for (let n = 1; n <= count; n++) body.append("office-2", `Report ${n} from ${n === 7 ? "Abéché" : "the camp"}`);
  await call(sender(), "batch", { method: "POST", body });
  await until(async () => (await list(recipient(), "inbox")).length === count);
}

test("a letter with files goes to two offices as one item, is answered, and its sender sees what became of it", async () => {
  const text = "The convoy leaves at 06:00. Please have the north gate open.\n\nالقافلة تغادر في السادسة";
  const third = network.office(3);
  await deliver(third, recipient(), { subject: "Water levels, week 14" }, "All four wells are above the mark.");
  await deliver(third, recipient(), { filename: "stock.csv", content_type: "text/csv" }, "rice,40\noil,12");
  await deliver(sender(), recipient(), { subject: "Fuel for the clinic" }, "Two drums come with the next truck.");
  const writer = await open(sender());
  await writer.write({ to: ["office-2", "office-3"], subject: "Convoy on Tuesday", text });
  await writer.attach([map, { name: "drivers.txt", mimeType: "text/plain", buffer: Buffer.from("three") }]);
  await writer.page.getByRole("checkbox", { name: "Urgent" }).check();
  await writer.sees("Draft saved");
  await writer.inspect("write");
  await writer.press("Send");
  await writer.sees("At their office", writer.rows.filter({ hasText: "Convoy" }));
  await writer.sees("Urgent", writer.rows.first());

  const tab = await open(recipient());
  await tab.lists(["Convoy on Tuesday", "Fuel for the clinic", "stock.csv", "Water levels, week 14"]);
  assert.match(
    await tab.rows.first().innerText(),
    /Unread:\s+office-1\s+\d\d:\d\d\s+Convoy on Tuesday\s+The convoy.*Urgent/s,
  );
  assert.equal(await tab.page.title(), "(4) office-2 · splitmesh");
  await tab.read("Convoy");
  assert.equal(await tab.reader.locator(".letter").textContent(), text);
  assert.match(await tab.reader.locator("dl").innerText(), /Sent\s+\d+ \w+ \d{4}.*Received\s+\d+ \w+ \d{4}/s);
  await until(async () => (await tab.page.title()).startsWith("(3)"));
  await tab.inspect("inbox");
  await savesMap(tab);

  await tab.press("Reply");
  assert.equal(await tab.subject.inputValue(), "Re: Convoy on Tuesday");
  await tab.page.keyboard.type("It will be open.");
  await tab.press("Send");
  await writer.folder("inbox");
  await writer.read("Re: Convoy");
  assert.match(await writer.reader.locator(".letter").innerText(), /^It will be open\.\n\nOn .*wrote:\n> The convoy/);

  await tab.folder("inbox");
  await tab.read("Convoy");
  await tab.press("Remove");
  await tab.folder("removed");
  await tab.read("Convoy");
  await tab.press("Erase now");
  await tab.inspect("erase");
  await tab.press("Erase now", tab.page.getByRole("dialog"));
  await writer.folder("sent");
  await writer.read("Convoy");
  await writer.sees("Picked up", writer.reader.getByRole("listitem").filter({ hasText: "office-2" }));
  await writer.sees("At their office", writer.reader.getByRole("listitem").filter({ hasText: "office-3" }));
  assert.equal(await writer.reader.locator(".letter").textContent(), text);
  await savesMap(writer);

  await writer.reader.getByText("How it is kept secret").click();
  // Each part has a plan of its own, and the page draws the text's.
  const words = (await list(sender(), "messages?state=collected")).find(({ filename }) => !filename);
  const { z, by_operator, worst_coalition } = words?.exposure ?? {};
  const drawn = await writer.reader
    .locator(".fill")
    .evaluateAll((all) => all.map((bar) => bar.getBoundingClientRect().width / (bar.parentElement?.clientWidth ?? 0)));
  assert.deepEqual(
    drawn.map((part) => Math.round(part * z)),
    [...by_operator.map((/** @type {{ shares: number }} */ each) => each.shares), worst_coalition],
  );
  await writer.inspect("sent");
});

test("a forwarded message takes its file along", async () => {
  await deliver(
    sender(),
    recipient(),
    { subject: "Map", filename: "map.pdf", content_type: "application/pdf" },
    "north",
  );
  const tab = await open(recipient());
  await tab.read("Map");
  await tab.press("Forward");
  await tab.choose("office-3");
  await tab.press("Send");
  const inbox = () => list(network.office(3), "inbox");
  const { id, filename } = await until(async () => (await inbox()).find(({ subject }) => subject === "Fwd: Map"));
  assert.deepEqual([filename, await (await call(network.office(3), `inbox/${id}`)).text()], ["map.pdf", "north"]);
});

test("a large file is forwarded a stretch at a time, and Send waits for all of it", async () => {
  const body = Buffer.alloc(9 * 2 ** 20 + 1, "survey of the north").toString();
  await deliver(sender(), recipient(), { subject: "Survey", filename: "survey.zip" }, body);
  const [tab, requests] = [await open(recipient()), /** @type {string[]} */ ([])];
  await tab.read("Survey");
  tab.proxy.rule = (request) => (requests.push(request), "pass");
  await tab.press("Forward");
  await tab.choose("office-3");
  await tab.press("Send");
  const inbox = () => list(network.office(3), "inbox");
  const { id } = await until(async () => (await inbox()).find(({ filename }) => filename === "survey.zip"));
  assert.ok((await (await call(network.office(3), `inbox/${id}`)).text()) === body);
  const steps = requests.filter((request) => /\/v1\/inbox\/|\/files\//.test(request)).map((request) => request[0]);
  assert.match(steps.join(""), /^G+P+G+P+G+P+$/);
});

test("search finds a word inside Chinese or Thai text", async () => {
  await deliver(sender(), recipient(), { subject: "Chinese" }, "救援物资已经运到仓库");
  await deliver(sender(), recipient(), { subject: "Thai" }, "รถบรรทุกน้ำดื่มมาถึงแล้ว");
  const tab = await open(recipient());
  await tab.lists(["Thai", "Chinese"]);
  await tab.search.fill("物资");
  await tab.lists(["Chinese"]);
  await tab.search.fill("น้ำดื่ม");
  await tab.lists(["Thai"]);
});

for (const [search, text, other] of /** @type {const} */ ([
  ["COVID-19", "cholera/COVID-19", "COVID-20"],
  ["4567", "٤٥٦٧", "٤٥٦٨"],
  ["น้ำ", "ขาดน้ำ", "ธนาคาร"],
])) {
  test(`search for ${search} finds ${text}, and not ${other}`, async () => {
    await deliver(sender(), recipient(), { subject: "Meant" }, text);
    await deliver(sender(), recipient(), { subject: "Other" }, other);
    const tab = await open(recipient());
    await tab.lists(["Other", "Meant"]);
    await tab.search.fill(search);
    await tab.lists(["Meant"]);
  });
}

test("300 messages come newest first, and can be searched, filtered, paged and marked", async () => {
  await deliverReports(300);
  const tab = await open(recipient());
  await tab.sees("Report 300 from", tab.rows.first());
  assert.equal(await tab.page.evaluate(() => document.documentElement.scrollHeight), 720);
  await deliver(sender(), recipient(), { subject: "Flood", priority: "urgent" });
  await tab.sees("Flood", tab.rows.first());
  await until(async () => (await tab.page.title()).startsWith("(301)"));

  await tab.press("Older");
  await tab.sees("Report 251 from", tab.rows.first());
  await tab.page.getByLabel("Select all").check();
  await tab.press("Mark as read");
  await until(async () => (await tab.page.title()).startsWith("(251)"));
  await tab.press("Unread");
  await tab.sees("Flood", tab.rows.first());
  await tab.press("Older");
  await tab.sees("Report 201 from", tab.rows.first());
  await tab.press("Urgent");
  await tab.lists(["Flood"]);

  await tab.folder("inbox");
  await tab.search.fill("abeche office-1");
  await tab.sees("Report 7 from Abéché", tab.rows.first());
  assert.equal(await tab.rows.count(), 1);
  await tab.search.fill("abeche office-3");
  await tab.sees("No message matches");
});

test("the keyboard reaches everything in a few steps, and the focus stays", async () => {
  await deliverReports(60);
  const { page, ...parts } = await open(recipient());
  const focused = () =>
    page.evaluate(() => (document.activeElement === document.body ? "" : document.activeElement?.textContent));
  /** @param {RegExp} words */
  const tabTo = async (words, most = 16) => {
    while (!words.test((await focused()) ?? "")) {
      assert.ok(most-- > 0, `too many Tabs to ${words}`);
      await page.keyboard.press("Tab");
    }
  };
  await parts.rows.nth(49).waitFor();
  await tabTo(/^Older$/);
  await page.keyboard.press("Enter");
  await parts.rows.first().getByText("Report 10 from").waitFor();
  assert.equal(await focused(), "Older");

  for (const key of ["Shift+Tab", "Shift+Tab", "ArrowDown", "Enter"]) await page.keyboard.press(key);
  await parts.reader.getByText("Report 9 from").waitFor();
  await tabTo(/^Remove$/, 4);
  await page.keyboard.press("Enter");
  await until(async () => /Report 8 from/.test((await focused()) ?? "") && (await parts.rows.count()) === 9);
  await page.getByText("You can put it back").waitFor();
  await tabTo(/^Undo$/, 4);
  await page.keyboard.press("Enter");
  await parts.rows.getByText("Report 9 from").waitFor();
  assert.notEqual(await focused(), "");
});

test("at 360 px every screen is readable and accessible, in each language", async () => {
  const subject = "Situation report for the northern districts, second week";
  await deliver(sender(), recipient(), { subject, filename: "report-final-v2.pdf", content_type: "application/pdf" });
  await deliver(
    sender(),
    recipient(),
    { subject: "طلب إمدادات عاجل", priority: "urgent" },
    "نحتاج إلى الماء والدواء اليوم.",
  );
  const inboxes = { en: "Inbox", fr: "Reçus", es: "Recibidos", ar: "الوارد" };
  const tab = await open(recipient(), { width: 360, locale: "fr-FR" });
  await tab.sees("Traduction faite par un modèle");
  await tab.write({ to: ["office-1"], subject, text: "Merci." });
  await tab.page.locator("#send").click();
  /** @param {string} selector */
  const width = async (selector) => (await tab.page.locator(selector).first().boundingBox())?.width ?? 0;
  for (const [language, inbox] of Object.entries(inboxes)) {
    if (!isFirefox) await tab.page.emulateMedia({ colorScheme: language === "es" ? "dark" : "light" });
    await tab.page.locator("#language").selectOption(language);
    await tab.page.getByRole("link", { name: inbox }).click();
    assert.equal(await tab.page.evaluate(() => document.dir), language === "ar" ? "rtl" : "ltr");
    await tab.sees("طلب");
    assert.ok((await width("#rows .who")) > 150);
    await tab.inspect(`${language}-list`);
    await tab.read("Situation");
    await tab.inspect(`${language}-item`);
    await tab.folder("sent");
    await tab.read("Situation");
    await tab.inspect(`${language}-sent`);
    await tab.folder("drafts");
    await tab.write({ to: ["office-3"] });
    await tab.attach(map);
    await tab.page.getByRole("progressbar").waitFor({ state: "detached" });
    assert.ok((await width("#attached bdi")) > 80);
    await tab.inspect(`${language}-write`);
    await tab.page.locator("#discard").click();
  }
});

test("a sender's markup stays text, and a sender's file is only ever saved", async () => {
  const markup = `<img src=x onerror=alert(1)><script>alert(2)</script><svg onload=alert(3)>`;
  const filename = `<img src=x onerror=alert(4)>\u202efdp.html`;
  await deliver(sender(), recipient(), { subject: markup, filename, content_type: "text/html" }, markup);
  const tab = await open(recipient());
  await tab.read(markup);
  assert.equal(await tab.reader.locator(".letter").textContent(), markup);
  await tab.sees("<img src=x onerror=alert(4)>_fdp.html");
  assert.equal(await tab.page.locator("main :is(img, script, svg)").count(), 0);
  assert.equal(`${(await tab.saved(() => tab.press(/^Save <img/), markup.length)).bytes}`, markup);
  assert.equal(tab.page.context().pages().length, 1);

  // Even a bug in the page could not turn a string into markup.
  await assert.rejects(tab.page.evaluate((html) => document.body.insertAdjacentHTML("beforeend", html), markup));
  await until(() => complaints.length > 0);
  assert.ok(complaints.splice(0).every((complaint) => /Trusted|trusted-types/.test(complaint)));
});
