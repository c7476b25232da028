// A reply or a forward is as private as the letter that it quotes.

/** @import { Office } from "./network.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { network, open, setUp } from "./browser.js";
import { call, deliver, items, person, splitmesh, until } from "./network.js";

setUp(3);

/**
 * @param {Office} writer
 * @param {string} channel
 * @param {string} subject
 */
async function write(writer, channel, subject) {
  const tab = await open(writer, writer);
  await tab.write({ to: ["office-2"], subject, text: "For your eyes only" });
  await tab.channel.fill(channel);
  await tab.press("Send");
}

/**
 * @param {Office} reader
 * @param {"Reply" | "Forward"} button
 * @param {string} subject
 * @returns {Promise<string | null>} The channel on which it reaches the first office.
 */
async function answer(reader, button, subject) {
  const tab = await open(reader, reader);
  await tab.read(subject);
  await tab.press(button);
  if (button === "Forward") await tab.choose("office-1");
  const answered = await tab.subject.inputValue();
  await tab.press("Send");
  const find = async () => (await items(network.office(1), "inbox")).find((each) => each.subject === answered);
  return (await until(find)).channel;
}

test("the office's own link answers a person's letter to its writer, and forwards it to no namesake", async () => {
  const [here, there] = [network.office(1), network.office(2)];
  for (const office of [here, there]) person(office, "ali");
  await deliver(person(here, "bea"), there, { channel: "ali", subject: "Leave" });
  assert.equal(await answer(there, "Reply", "Leave"), "bea");
  splitmesh(there, ["token", "revoke", "ali"]);
  assert.equal(await answer(there, "Forward", "Leave"), "office only");
});

test("a person's answer to the office's own link is read by no personal link there", async () => {
  const [namesake, reader] = [person(network.office(1), "chen"), person(network.office(2), "chen")];
  await write(network.office(1), "chen", "Salary");
  for (const button of /** @type {const} */ (["Reply", "Forward"])) await answer(reader, button, "Salary");
  assert.deepEqual(await items(namesake, "inbox"), []);
});

test("the answer to a person's letter finds her, though she wrote to a channel that is nobody's there", async () => {
  await write(person(network.office(1), "dina"), "emil", "Complaint");
  assert.equal(await answer(network.office(2), "Reply", "Complaint"), "dina");
});

test("mail on the common channel or on a shared one is answered and forwarded there", async () => {
  const writer = person(network.office(1), "femi", "--read-channel", "health");
  for (const channel of ["", "health"]) {
    const subject = `Stock ${channel || "of all"}`;
    await write(writer, channel, subject);
    for (const button of /** @type {const} */ (["Reply", "Forward"]))
      assert.equal(await answer(network.office(2), button, subject), channel || null);
  }
});

test("a reply for someone who has left does not reach a namesake", async () => {
  const [headquarters, office] = [network.office(1), network.office(2)];
  const namesake = person(headquarters, "omar");
  // His first link was made with the wrong option.
  splitmesh(office, ["token", "create", "omar", "--can", "send,read", "--channel", "omar"]);
  splitmesh(office, ["token", "revoke", "omar"]);
  person(office, "omar");
  splitmesh(office, ["token", "revoke", "omar"]);
  await deliver(headquarters, office, { channel: "omar", subject: "Last pay" });
  const tab = await open(office);
  await tab.read("Last pay");
  await tab.press("Reply");
  await tab.sees("Draft saved");
  await tab.text.press("Control+Enter");
  await until(async () => (await items(headquarters, "inbox")).some(({ subject }) => subject === "Re: Last pay"));
  assert.ok(
    !(await items(namesake, "inbox")).some(({ subject }) => subject === "Re: Last pay"),
    "the other Omar reads it",
  );
});

test("an answer to a person reaches no namesake at an office that is added under To", async () => {
  const [author, namesake] = [person(network.office(1), "gita"), person(network.office(3), "gita")];
  const reader = person(network.office(2), "hugo");
  await write(author, "hugo", "Diagnosis");
  const tab = await open(reader, reader);
  await tab.read("Diagnosis");
  await tab.press("Reply");
  await tab.choose("office-3");
  await tab.sees("Draft saved");
  const { id, version } = (await items(reader))[0] ?? {};
  await assert.rejects(call(reader, `mail/${id}/send`, { method: "POST", body: JSON.stringify(version) }), /400/);
  await tab.page.reload();
  await tab.sees("Draft saved");
  await tab.press("Send");
  await tab.sees("This answers a private letter");
  await tab.press("Leave out office-3");
  await tab.press("Send");
  await until(async () => (await items(author, "inbox")).some(({ subject }) => subject === "Re: Diagnosis"));
  assert.deepEqual(await items(namesake, "inbox"), []);
});

test("the office's own link forwards a letter to a colleague", async () => {
  const [office, colleague] = [network.office(3), person(network.office(3), "ines")];
  await deliver(network.office(1), office, { channel: "desk", subject: "Visa" });
  const tab = await open(office);
  await tab.read("Visa");
  await tab.press("Forward");
  await tab.choose("office-3");
  await tab.channel.fill("ines");
  await tab.press("Send");
  await until(async () => (await items(colleague, "inbox"))[0]?.subject === "Fwd: Visa");
});
