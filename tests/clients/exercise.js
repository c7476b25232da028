// The JavaScript half of check.py. It answers each line of its input once more mail has gone round.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { openAsBlob, readFileSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Office, Rejected } from "splitmesh";

const places = JSON.parse(readFileSync("places.json", "utf8"));
const [HQ, FIELD] = [places.hq.name, places.field.name];
const hq = new Office([places.impostor, ...places.members], places.hq.token, { patienceS: 200 });
const field = Office.at(places.field.dir);
const drained = new AbortController();
let isSending = true;

const codeOf = (sent) => sent.catch((error) => error.key && error.code);

async function take(channel, wanted, handler, leaseS = 30) {
  const [taken, enough] = [[], new AbortController()];
  const handle = (message) => {
    if (taken.push(message) === wanted) enough.abort();
    return handler(message);
  };
  await field.consume(channel, handle, { signal: enough.signal, leaseS });
  return taken;
}

async function labelsAndRefusals() {
  const large = randomBytes(20_000_001);
  writeFileSync("js.bin", large);
  const file = await openAsBlob("js.bin");
  const odd = { channel: "js-odd", filename: `relevé "1'; ü.csv`, contentType: "text/csv", meta: { by: "Zoë 東" } };
  const subjects = ["Année 東", " two\r\nTo: lines ", "large"];
  const sent = ["", "--\r\n", file].map((body, n) => hq.send(FIELD, body, { ...odd, subject: subjects[n] }));
  const around = ["nobody", FIELD, "nobody", FIELD].map((to) =>
    hq.send(to, "x", { channel: "js-odd", key: `js-${to}` }),
  );
  const refused = [around[0], around[2], hq.send("nobody", file)];
  assert.deepEqual(await Promise.all(refused.map(codeOf)), Array(3).fill("unknown_recipient"));
  assert.equal(await around[1], await around[3]);
  assert.equal(await codeOf(hq.send(FIELD, "y", { channel: "js-odd", key: `js-${FIELD}` })), "idempotency_conflict");
  for (const addresses of [places.field.api, places.members]) {
    const sendWithWrongToken = () => codeOf(new Office(addresses, "wrong", { patienceS: 0 }).send(HQ, ""));
    let code;
    // A member that does not serve just then cannot tell.
    while ((code = await sendWithWrongToken()) === "unavailable") await sleep(200);
    assert.equal(code, "unauthorized");
  }
  assert.equal(
    await codeOf(new Office({ socket: "no.sock" }, "any", { patienceS: 0.1 }).send(FIELD, "")),
    "unavailable",
  );
  const taken = await take("js-odd", 4, (message) => message.read());
  const bodies = ["", "--\r\n", large, "x"];
  for (const [n, id] of (await Promise.all([...sent, around[1]])).entries()) {
    assert.ok(taken[n].id === id && (await taken[n].read()).equals(Buffer.from(bodies[n])));
  }
  for (const [n, expected] of subjects.entries()) {
    const { sender, subject, channel, filename, contentType, meta } = taken[n];
    assert.deepEqual([sender, subject, { channel, filename, contentType, meta }], [HQ, expected, odd]);
  }
}

async function noKeyIsNotAKey() {
  const unset = { channel: "js-keys", key: null, meta: null };
  assert.notEqual(await hq.send(FIELD, "x", unset), await hq.send(FIELD, "x", unset));
}

async function onlySilenceTimesOut() {
  const send = (socket, options) => new Office({ socket }, "any", options).send(FIELD, Buffer.alloc(20_000_000));
  assert.equal(await codeOf(send("silent.sock", { silenceS: 0.1, patienceS: 0 })), "unavailable");
  assert.equal(await send("slow.sock", { silenceS: 2, patienceS: 200 }), "slow");
}

async function aFailureHoldsUpLaterMail() {
  for (const body of "01234") await hq.send(FIELD, body, { channel: "js-fails" });
  let tries = "";
  await take("js-fails", 6, async (message) => {
    tries += await message.read();
    if (tries === "012") throw new Error("this failure is planned");
  });
  assert.equal(tries, "012234");
}

async function aSlowHandlerKeepsItsLease() {
  const stolen = [];
  const rival = () =>
    field.consume("js-slow", (message) => stolen.push(message), { signal: AbortSignal.timeout(27e3) });
  await hq.send(FIELD, "", { channel: "js-slow" });
  await take("js-slow", 1, rival, 24);
  assert.deepEqual(stolen, []);
}

/** Numbered mail, which must come once and in order, but for marked repeats. */
class Stream {
  sent = [];
  seen = new Map();
  unmarkedRepeats = 0;

  constructor(sender, to, recipient) {
    this.sending = this.send(sender, to);
    recipient.consume("js-stream", (message) => this.note(message), { signal: drained.signal });
  }

  async send(sender, to) {
    for (let number = 0; isSending; await sleep(50)) {
      const accepted = Array.from({ length: 5 }, () => sender.send(to, `${number++}`, { channel: "js-stream" }));
      this.sent.push(...(await Promise.all(accepted)));
    }
  }

  async note(message) {
    if (!this.seen.has(message.id)) this.seen.set(message.id, Number(await message.read()));
    else if (!message.redelivered) this.unmarkedRepeats++;
  }

  async awaitSeen(wanted) {
    while (this.seen.size < wanted) await sleep(50);
  }

  async check() {
    await this.sending;
    await this.awaitSeen(this.sent.length);
    assert.deepEqual([[...this.seen], this.unmarkedRepeats], [this.sent.map((id, number) => [id, number]), 0]);
  }
}

async function answer(request) {
  if (!request.size) throw new Rejected(`empty\n${"é".repeat(200)}`);
  return String(await request.read()).toUpperCase();
}

async function ask(words) {
  for (const [asker, to] of new Map().set(hq, FIELD).set(field, HQ)) {
    const reply = asker.request(to, "js-calls", words, { timeoutS: 250 });
    if (words) assert.equal(String(await (await reply).read()), words.toUpperCase());
    else await assert.rejects(reply, new Rejected(`empty ${"é".repeat(124)}`));
  }
}

await Promise.all([labelsAndRefusals(), noKeyIsNotAKey(), aFailureHoldsUpLaterMail()]);
const slow = [aSlowHandlerKeepsItsLease(), onlySilenceTimesOut()];
const streams = [new Stream(hq, FIELD, field), new Stream(field, HQ, hq)];
const servers = [hq, field].map((office) => office.serve("js-calls", answer, { signal: drained.signal }));
for await (const line of createInterface(process.stdin)) {
  await Promise.all(["", "rice", "salt"].map(ask));
  for (const stream of streams) await stream.awaitSeen(stream.sent.length + 20);
  if (line === "end") {
    isSending = false;
    for (const stream of streams) await stream.check();
    drained.abort();
    await Promise.all([...slow, ...servers]);
  }
  console.log(line);
}
