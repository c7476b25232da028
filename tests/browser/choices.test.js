// The page sends, removes and keeps just what its user chose.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { network, open, setUp } from "./browser.js";
import { call, deliver, emptyInbox, items, list, person, splitmesh, until, withFullDisk } from "./network.js";

setUp(5);

const MIB = 2 ** 20;
const sender = () => network.office(1);
const recipient = () => network.office(2);
const film = (bytes = 9 * MIB) => ({ name: "film.mp4", mimeType: "video/mp4", buffer: Buffer.alloc(bytes) });
let tokens = 0;

/** A token has drafts of its own. */
function writer() {
  return { ...sender(), token: splitmesh(sender(), ["token", "create", `writer-${++tokens}`, "--can", "send,read"]) };
}

/**
 * Presses Send at an office whose disk fills just then. It must be a new one, with no room that old mail has freed.
 * @param {import("./browser.js").Tab} tab
 * @param {import("./network.js").Office} owner
 */
async function sendOnlyText(tab, owner) {
  await until(async () => (await items(owner))[0]?.files[0]?.whole);
  await withFullDisk(owner, async () => {
    await tab.press("Send");
    await tab.sees("before all of it was in line");
  });
}

beforeEach(() => emptyInbox(recipient()));

test("a double click on a draft does not press what opens beneath the pointer", async () => {
  const owner = writer();
  for (let n = 0; n < 12; n++) {
    const letter = { to: ["office-3"], subject: `${n}`, text: "Half", urgent: false, bulletin: false, files: [] };
    const body = JSON.stringify({ letter, version: { editor: "test", count: 1 } });
    await call(owner, `mail/${randomBytes(16).toString("hex")}`, { method: "PUT", body });
  }
  const tab = await open(owner, { token: owner.token, width: 360 });
  await tab.folder("drafts");
  await tab.rows.first().getByRole("link").click();
  await tab.sees("Draft saved");
  const { x, y, width, height } = (await tab.page.locator("#send").boundingBox()) ?? assert.fail();
  await tab.folder("drafts");
  await tab.rows.first().waitFor();
  await tab.page.mouse.move(x + width - 4, y + height / 2);
  await tab.page.mouse.down();
  await tab.page.mouse.up();
  await tab.sees("Draft saved");
  await tab.clickAgain();
  assert.ok(await tab.text.isVisible(), "the draft was sent");
  assert.equal((await items(owner)).length, 12);
});

test("an earlier removal's Undo does not stand for one that the office has yet to make", async () => {
  for (const subject of ["first", "second"]) await deliver(sender(), recipient(), { subject });
  const tab = await open(recipient());
  await tab.read("first");
  await tab.press("Remove");
  await tab.sees("You can put it back");
  await tab.read("second");
  const marking = tab.proxy.hold(/PATCH/);
  await tab.press("Remove");
  const withUndo = tab.page.locator(".notice").filter({ has: tab.page.getByRole("button", { name: "Undo" }) });
  assert.match(await withUndo.innerText(), /^second: Not removed yet/);
  marking.release("pass");
  await tab.sees("You can put it back");
  await tab.press("Undo");
  await tab.lists(["second"]);
});

test("a cancelled letter is not called undelivered while part of it may arrive", async () => {
  const tab = await open(sender());
  await deliver(sender(), recipient(), {});
  await tab.write({ to: ["office-2"], subject: "Stopped", text: "Leave tonight." });
  await tab.attach(film(40 * MIB));
  await until(async () => (await items(sender()))[0]?.files[0]?.whole);
  process.kill(recipient().pid, "SIGSTOP");
  try {
    await tab.press("Send");
    await tab.read("Stopped");
    await tab.press("Cancel sending");
    await tab.sees("It was cancelled");
    const { messages } = await (await call(sender(), "messages?state=overdue")).json();
    await tab.sees(messages.length > 0 ? "Not known yet" : "Not delivered", tab.reader);
  } finally {
    process.kill(recipient().pid, "SIGCONT");
  }
  await until(async () => (await items(sender(), "sent"))[0]?.deliveries[0]?.state === "failed");
});

test("a recipient whose whole name was typed is saved with the draft", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await tab.write({ to: ["office-2"] });
  await tab.to.fill("office-3");
  await tab.text.fill("To both");
  await tab.sees("Draft saved");
  assert.deepEqual((await items(owner))[0]?.offices, ["office-2", "office-3"]);
});

test("a forward whose file is slow to come leaves the next letter alone", async () => {
  await deliver(sender(), recipient(), { subject: "Map", filename: "map.png", content_type: "image/png" });
  const tab = await open(recipient());
  await tab.read("Map");
  const fetching = tab.proxy.hold(/GET \/v1\/inbox\//);
  await tab.press("Forward");
  await fetching.caught;
  await tab.write({ text: "Something else" });
  fetching.release("pass");
  await until(async () => (await items(recipient())).some(({ files }) => files[0]?.whole));
  assert.equal(await tab.text.inputValue(), "Something else");
});

test("a forward of a letter that has partly arrived says so", async () => {
  const owner = network.office(4);
  const writing = await open(owner, owner);
  await writing.write({ to: ["office-2"], subject: "Half", text: "The film follows." });
  await writing.attach(film(16 * MIB));
  await sendOnlyText(writing, owner);
  const tab = await open(recipient());
  await tab.sees("Some parts are not here", tab.rows);
  await tab.read("Half");
  await tab.press("Forward");
  await tab.sees("the rest is not forwarded");
});

test("a letter's warning stays until it has gone again to every office that lacks it", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await network.restart(recipient(), () =>
    network.restart(network.office(3), async () => {
      await network.restart(sender(), () => {});
      await tab.write({ to: ["office-2", "office-3"], subject: "Both" });
      await tab.press("Send");
      await tab.read("Both");
      await tab.press("Cancel sending");
      // Recipients that came back before the office had the cancel would get the letter.
      await until(async () => (await items(owner, "sent"))[0]?.deliveries.every(({ pending }) => !pending));
    }),
  );
  await until(async () => (await items(owner, "sent"))[0]?.deliveries.every(({ state }) => state === "failed"));
  await tab.sees("Not delivered", tab.reader);
  await tab.seesNo("Not known yet");
  /** @type {string[]} */
  const marks = [];
  tab.proxy.rule = (request) => (request.startsWith("PATCH") && marks.push(request), "pass");
  for (const left of ["office-3", null]) {
    await tab.press("Send again");
    if (left) await tab.press(`Leave out ${left}`);
    await tab.press("Send");
    await tab.sees("Your message is stored");
    await tab.rows
      .nth(left ? 1 : 2)
      .getByRole("link")
      .click();
    await tab.sees("It has been sent again");
    if (left) assert.deepEqual(marks, []);
  }
  await until(() => marks.length === 1);
});

test("Write takes typing while a draft is still being fetched", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await tab.write({ subject: "Earlier" });
  await tab.sees("Draft saved");
  await tab.folder("drafts");
  const fetching = tab.proxy.treat(/GET \/v1\/mail\//, "drop request");
  await tab.rows.getByRole("link").click();
  await fetching;
  await tab.write({});
  await tab.text.click();
  await tab.page.keyboard.type("Now");
  assert.equal(await tab.text.inputValue(), "Now");
});

test("an enormous word is shown in lines, all of it", async () => {
  const word = `a${"\u0301".repeat(20_000)}`;
  await deliver(sender(), recipient(), { subject: "Marks" }, word);
  const tab = await open(recipient());
  await tab.read("Marks");
  const lines = `${await tab.reader.locator(".letter").textContent()}`.split("\n");
  assert.ok(lines.join("") === word && lines.every((line) => line.length <= 2000));
});

test("a file that a reload cut short says so, though the office lacked the last words", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await tab.write({ subject: "Cut" });
  const uploading = tab.proxy.treat(/\/files\//, "drop request");
  await tab.attach(film(MIB));
  await uploading;
  tab.proxy.treat(/PUT/, "drop request");
  await tab.text.fill("Last words");
  await tab.reload();
  await tab.sees("Not fully attached");
});

test("words are saved while the typing goes on", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await tab.write({});
  await tab.text.evaluate((field) => void setInterval(() => field.dispatchEvent(new Event("input")), 20));
  await until(async () => (await items(owner)).length === 1);
});

test("a text too long to be saved as its tab closes is saved at once", async () => {
  const owner = writer();
  const tab = await open(owner, owner);
  await tab.write({});
  await tab.page.evaluate("window.setTimeout = () => 0; 0");
  await tab.text.fill("word ".repeat(16_000));
  await until(async () => (await items(owner)).length === 1);
});

test("a letter that is not all sent can be cancelled, and only then removed", async () => {
  const owner = network.office(5);
  const tab = await open(owner, owner);
  await network.restart(recipient(), async () => {
    await tab.write({ to: ["office-2"], subject: "Too much", text: "The list." });
    await tab.attach(film(16 * MIB));
    await sendOnlyText(tab, owner);
    await tab.read("Too much");
    await tab.sees("Not all sent", tab.reader);
    assert.equal(await tab.reader.getByRole("button", { name: "Remove" }).count(), 0);
    await tab.press("Cancel sending");
    await tab.reader.getByRole("button", { name: "Remove" }).waitFor();
    assert.equal(await tab.reader.getByRole("button", { name: "Send the rest" }).count(), 0);
    await tab.sees("It was cancelled");
    await tab.press("Remove");
    await tab.sees("You can put it back");
  });
});

test("text does not go alone when its large file has no room beside earlier mail", async () => {
  const owner = person(sender(), "cramped", "--outbox-mb", "20");
  const tab = await open(owner, owner);
  await network.restart(recipient(), async () => {
    await call(owner, "messages?to=office-2", { method: "POST", body: film(13 * MIB).buffer });
    await tab.write({ to: ["office-2"], subject: "Second", text: "Go by the attached map." });
    await tab.attach(film(13 * MIB));
    await tab.press("Send");
    await tab.sees("Too many messages are waiting");
    assert.equal((await list(owner, "messages")).length, 1, "its text is accepted");
    assert.equal((await items(owner))[0]?.subject, "Second");
  });
  await until(async () => (await list(owner, "messages"))[0]?.state === "delivered");
});

test("a letter to a mistyped channel is not called delivered", async () => {
  const [owner, chen] = [person(sender(), "typist"), person(recipient(), "chen")];
  const tab = await open(owner, owner);
  await tab.write({ to: ["office-2"], subject: "For Chen" });
  await tab.channel.fill("Chen");
  await tab.press("Send");
  await tab.sees(/^(Delivered|At their office)$/, tab.rows);
  assert.deepEqual([await items(chen, "inbox"), await tab.page.getByText("Delivered").count()], [[], 0]);
});

test("a letter whose file cannot fit is refused at once, with the reason, and stays a draft", async () => {
  const token = splitmesh(sender(), ["token", "create", "narrow", "--can", "send,read", "--outbox-mb", "10"]);
  const tab = await open(sender(), { token });
  await tab.write({ to: ["office-2"], subject: "Too large" });
  await tab.attach(film(16 * MIB));
  await tab.press("Send");
  await tab.sees("or this one is too large");
  const drafts = await items({ ...sender(), token });
  assert.deepEqual(
    drafts.map(({ subject, files }) => [subject, files[0]?.whole]),
    [["Too large", true]],
  );
});

test("a file is saved though the office takes long over a part of it", async () => {
  const bytes = randomBytes(9 * MIB);
  splitmesh(sender(), ["send", "--to", "office-2", "--filename", "survey.zip", "--wait"], bytes);
  const tab = await open(recipient());
  await tab.read("survey.zip");
  let delays = 0;
  tab.proxy.rule = (request) => (request.includes("bytes=4194304-") ? (delays++, sleep(11_000, "pass")) : "pass");
  assert.ok((await tab.saved(() => tab.press("Save survey.zip"), bytes.length)).bytes.equals(bytes));
  assert.ok(delays > 0);
});

test("a text with a file that can never fit stays a draft", async () => {
  const owner = person(sender(), "too-narrow", "--outbox-mb", "10");
  const tab = await open(owner, owner);
  await tab.write({ to: ["office-2"], text: "See the film." });
  await tab.attach(film(16 * MIB));
  await tab.press("Send");
  await tab.sees("this one is too large");
  assert.ok((await items(owner, "sent")).length === 0, "the text went alone");
});
