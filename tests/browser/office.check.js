// The office's side of the page, with no browser: what it keeps, and for whom.

/** @import { Item, Letter, Listing } from "../../crates/api/src/page/api.js" */
/** @import { Office } from "./network.js" */
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { call, deliver, emptyInbox, list, Network, splitmesh, until, withFullDisk } from "./network.js";

const MIB = 2 ** 20;
const network = new Network();
const version = { editor: "test", count: 1 };

before(() => network.start(4));
after(() => network.stop());

/**
 * @param {Office} office
 * @param {string} method
 * @param {string} path
 * @param {unknown} [json]
 */
async function status(office, method, path, json) {
  const options = { method, headers: { Authorization: `Bearer ${office.token}` }, body: JSON.stringify(json) };
  return (await fetch(`${office.api}/v1/${path}`, options)).status;
}

/**
 * @param {Office} office
 * @returns {Promise<Listing>}
 */
async function folder(office, query = "inbox") {
  return (await call(office, `mail?folder=${query}`)).json();
}

/**
 * @param {Office} office
 * @param {string} query
 */
async function subjects(office, query) {
  return (await folder(office, query)).items.map(({ subject }) => subject);
}

/**
 * Saves a draft, with one file if its bytes are given.
 * @param {Office} office
 * @param {Partial<Letter>} fields
 * @param {Buffer<ArrayBuffer>} [bytes]
 */
async function draft(office, fields, bytes) {
  const id = randomBytes(16).toString("hex");
  const files = bytes ? [{ id, name: "film.mp4", type: "video/mp4", bytes: bytes.length }] : [];
  const blank = { to: ["office-2"], subject: "", text: "words", channel: null, urgent: false, bulletin: false };
  const letter = { ...blank, replaces: null, files, ...fields };
  assert.equal(await status(office, "PUT", `mail/${id}`, { letter, version, based_on: null }), 204);
  for (let n = 0; bytes && n * MIB < bytes.length; n++) {
    await call(office, `mail/${id}/files/${id}/${n}`, { method: "PUT", body: bytes.subarray(n * MIB, (n + 1) * MIB) });
  }
  return { id, letter, send: () => status(office, "POST", `mail/${id}/send`, version) };
}

test("a token sees no other channel's mail, and no other token's words", async () => {
  const office = network.office(3);
  /** @param {string[]} args */
  const as = (...args) => ({ ...office, token: splitmesh(office, ["token", "create", ...args]) });
  const [nurse, guard] = [as("nurse", "--can", "send,read", "--channel", "health"), as("guard", "--can", "send,read")];
  const secret = await deliver(network.office(1), office, { channel: "security", subject: "Ambush" });
  const unsent = await draft(guard, { subject: "Unsent", channel: "health" });
  const [wound, patrol] = [
    await draft(guard, { to: ["office-1"], subject: "Wound", channel: "health" }, Buffer.from("film")),
    await draft(guard, { to: ["office-1"], subject: "Patrol", channel: "security" }),
  ];
  assert.deepEqual([await wound.send(), await patrol.send()], [204, 204]);

  assert.deepEqual(await subjects(guard, "inbox&search=ambush"), ["Ambush"]);
  assert.deepEqual(await subjects(guard, "sent&search=wound"), ["Wound"]);
  for (const query of ["inbox", "inbox&search=ambush", "drafts", "sent&search=wound"]) {
    assert.deepEqual(await subjects(nurse, query), [], query);
  }
  const { items, unread, drafts } = await folder(nurse, "sent");
  assert.deepEqual([unread, drafts, items], [0, 0, []]);
  for (const path of [secret, unsent.id, patrol.id, wound.id, `${wound.id}/files/${wound.id}/0`]) {
    assert.equal(await status(nurse, "GET", `mail/${path}`), 404, path);
  }
  for (const id of [secret, wound.id]) {
    await status(nurse, "PATCH", "mail", { ids: [id], removed: true });
    await status(nurse, "DELETE", `mail/${id}`);
    assert.equal(/** @type {Item} */ (await (await call(guard, `mail/${id}`)).json()).removed, false);
  }
  assert.equal(
    await status(nurse, "PUT", `mail/${unsent.id}`, { letter: unsent.letter, version, based_on: version }),
    409,
  );
  assert.equal(await status(nurse, "POST", `mail/${unsent.id}/send`, version), 404);
  assert.equal(await (await draft(nurse, { channel: "security" })).send(), 403);
});

test("a large letter that cannot fit stays a draft, sends nothing, and goes once when there is room", async () => {
  const [office, recipient] = [network.office(1), network.office(2)];
  const settings = join(office.dir, "settings.toml");
  const original = readFileSync(settings, "utf8");
  await network.restart(office, () => writeFileSync(settings, `outbox_mb_per_recipient = 34\n${original}`));
  const film = randomBytes(36 * MIB);
  const [large, earlier] = [await draft(office, { subject: "Whole" }, film), await list(office, "messages")];
  assert.equal(await large.send(), 507);
  assert.deepEqual([await subjects(office, "drafts"), await subjects(office, "sent&only=failed")], [["Whole"], []]);
  assert.equal((await list(office, "messages")).length, earlier.length);

  await network.restart(office, () => writeFileSync(settings, original));
  assert.deepEqual([await large.send(), await large.send()], [204, 204]);
  await until(async () => (await folder(recipient)).items[0]?.incomplete === false);
  assert.deepEqual([await subjects(office, "sent&only=failed"), await subjects(recipient, "inbox")], [[], ["Whole"]]);
  const out = join(network.dir, "whole");
  splitmesh(recipient, ["recv", "--out", out]);
  assert.ok(film.equals(readFileSync(join(out, "film.mp4"))));
  assert.deepEqual(await list(recipient, "inbox"), []);
});

test("a letter that the outbox has no room for stays a draft, and one that the disk stops goes on later, once", async () => {
  // One that has had no mail, since room that is freed at any moment would take the letter.
  const [office, recipient] = [network.office(4), network.office(2)];
  const settings = join(office.dir, "settings.toml");
  const original = readFileSync(settings, "utf8");
  const others = original.replace(/^spares_give_way = .*$/m, "");
  const cramped = `outbox_mb_per_recipient = 6\nspares_give_way = true\n${others}`;
  await network.restart(office, () => writeFileSync(settings, cramped));
  const film = randomBytes(36 * MIB);
  const [large, small] = [
    await draft(office, { subject: "Large" }, film),
    await draft(office, { subject: "Small" }, randomBytes(7 * MIB)),
  ];
  const refusals = [await large.send(), await small.send()];
  assert.deepEqual(refusals, [507, 507]);
  assert.deepEqual((await subjects(office, "drafts")).sort(), ["Large", "Small"]);

  // There is room for its file, but not beside its words.
  const exact = `outbox_mb_per_recipient = 36\nspares_give_way = false\n${others}`;
  await network.restart(office, () => writeFileSync(settings, exact));
  assert.equal(await large.send(), 507);
  assert.deepEqual((await subjects(office, "drafts")).sort(), ["Large", "Small"]);

  await network.restart(office, () => writeFileSync(settings, original));
  await withFullDisk(office, async () => assert.equal(await large.send(), 507));
  const { items, failed } = await folder(office, "sent&only=failed");
  assert.deepEqual([failed, items.map(({ deliveries }) => deliveries[0]?.state)], [1, ["interrupted"]]);

  // What is removed while it is incomplete comes back with the rest.
  await until(async () => (await list(recipient, "inbox")).length === 1);
  const [partial] = (await folder(recipient)).items;
  assert.equal(partial?.incomplete, true);
  assert.equal(await status(recipient, "PATCH", "mail", { ids: [partial?.id], removed: true }), 200);
  assert.deepEqual(await subjects(recipient, "inbox"), []);

  await network.restart(office, () => writeFileSync(settings, original));
  assert.deepEqual([await large.send(), await large.send()], [204, 204]);
  await until(async () => (await folder(recipient)).items[0]?.incomplete === false);
  assert.deepEqual([await subjects(recipient, "inbox"), (await list(recipient, "inbox")).length], [["Large"], 2]);
  const out = join(network.dir, "received");
  splitmesh(recipient, ["recv", "--out", out]);
  assert.ok(film.equals(readFileSync(join(out, "film.mp4"))));
  assert.deepEqual(await subjects(recipient, "inbox"), []);
});

test("a program's message leaves no word to find once it is collected, and a letter's words are not on disk", async () => {
  const [office, recipient] = [network.office(3), network.office(1)];
  const id = await deliver(office, recipient, { subject: "Payroll" });
  assert.deepEqual(await subjects(office, "sent&search=payroll"), ["Payroll"]);
  await call(recipient, `inbox/${id}`, { method: "DELETE" });
  await until(async () => (await subjects(office, "sent&search=payroll")).length === 0);

  await draft(office, { subject: "Informants" }, Buffer.from("Informants"));
  const data = join(office.dir, "data");
  for (const name of readdirSync(data)) assert.ok(!readFileSync(join(data, name)).includes("Informants"), name);
});

test("collected mail is not counted as unread, though hundreds of messages have come since", async () => {
  const [office, recipient] = [network.office(1), network.office(3)];
  await deliver(office, recipient, { subject: "Collected" });
  assert.ok((await subjects(recipient, "inbox")).includes("Collected"));
  await emptyInbox(recipient);

  const body = new FormData();
  for (let n = 0; n < 300; n++) body.append(recipient.name, "words");
  await call(office, "batch", { method: "POST", body });
  await until(async () => (await list(recipient, "inbox")).length === 300);
  const { unread } = await until(() => folder(recipient).then((listing) => (listing.indexing ? null : listing)));
  assert.equal(unread, 300);
});
