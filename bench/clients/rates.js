// The JavaScript half of time_clients.py. The bare side has no retries, no proof, and one key for a whole batch.

import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { openAsBlob } from "node:fs";
import { Office } from "splitmesh";
import { request } from "undici";

const { here, there, notes, sizes } = JSON.parse(process.argv[2] ?? "");
const [sender, reader] = [new Office(here.api, here.token), new Office(there.api, there.token)];

/** @param {{api: string, token: string}} office @param {string} path @param {string | Buffer} [body] */
async function call(office, path, body, headers = {}) {
  const method = body === undefined ? "GET" : "POST";
  const answer = await request(office.api + path, {
    method,
    body,
    headers: { ...headers, authorization: `Bearer ${office.token}` },
  });
  assert.ok(answer.statusCode < 300);
  return Buffer.from(await answer.body.arrayBuffer());
}

/** @param {Buffer} note @returns {Promise<string>} */
async function sendBare(note) {
  let answer;
  for (let sent = 0; sent < notes; sent += 1000) {
    const parts = Array.from({ length: 1000 }, () => [Buffer.from("\r\n--edge\r\n\r\n"), note]).flat();
    const headers = { "content-type": "multipart/mixed; boundary=edge", "idempotency-key": randomUUID() };
    const body = Buffer.concat([...parts, Buffer.from("\r\n--edge--\r\n")]);
    answer = JSON.parse(String(await call(here, `/v1/batch?to=${there.name}`, body, headers)));
  }
  return answer.messages.at(-1).id;
}

/** @param {Buffer} note */
async function consumeBare(note) {
  for (let left = notes; left;) {
    /** @type {{id: string}[]} */
    const entries = JSON.parse(String(await call(there, "/v1/inbox/claim?limit=1000", ""))).messages;
    const ids = JSON.stringify({ ids: entries.map((it) => it.id) });
    const answer = await call(there, "/v1/inbox/bodies", ids);
    for (let at = 0; at < answer.length; left--) {
      const start = answer.indexOf("\n", at) + 1;
      at = start + JSON.parse(answer.toString("utf8", at, start)).bytes;
      assert.ok(answer.subarray(start, at).equals(note));
    }
    await call(there, "/v1/collect", ids);
  }
}

/** @param {(message: import("splitmesh").Message) => Promise<boolean>} check @param {number} wanted */
async function consumeByClient(check, wanted) {
  /** @type {boolean[]} */
  const verdicts = [];
  const enough = new AbortController();
  await reader.consume(null, async (it) => verdicts.push(await check(it)) === wanted && enough.abort(), {
    signal: enough.signal,
  });
  assert.ok(verdicts.every(Boolean));
}

/** @param {() => Promise<string | undefined>} send @param {() => Promise<void>} consume */
async function seconds(send, consume) {
  let began = performance.now();
  const last = await send();
  const sending = (performance.now() - began) / 1000;
  assert.equal(JSON.parse(String(await call(here, `/v1/messages/${last}?wait_s=280`))).state, "delivered");
  began = performance.now();
  await consume();
  return { send: sending, consume: (performance.now() - began) / 1000 };
}

const file = await openAsBlob("file");
/** @param {import("splitmesh").Message} message */
async function isTheFile(message) {
  let left = file.size;
  for await (const chunk of message.chunks()) if (chunk.equals(Buffer.alloc(chunk.length))) left -= chunk.length;
  return left === 0;
}
const took = await seconds(
  () => sender.send(there.name, file),
  () => consumeByClient(isTheFile, 1),
);
const memory = `with ${process.resourceUsage().maxRSS >> 10} MB of memory`;
console.log(
  `  ${file.size >> 20} MiB: sent in ${took.send.toFixed(1)} s, read in ${took.consume.toFixed(1)} s, ${memory}`,
);

for (const size of sizes) {
  const note = randomBytes(size);
  const bare = await seconds(
    () => sendBare(note),
    () => consumeBare(note),
  );
  const own = await seconds(
    async () => (await Promise.all(Array.from({ length: notes }, () => sender.send(there.name, note)))).at(-1),
    () => consumeByClient(async (it) => (await it.read()).equals(note), notes),
  );
  for (const verb of /** @type {const} */ (["send", "consume"])) {
    const rates = `${Math.round(notes / own[verb])} a second, bare ${Math.round(notes / bare[verb])}`;
    console.log(`  ${verb} ${size} B: ${rates}: ${(bare[verb] / own[verb]).toFixed(2)}`);
  }
}
