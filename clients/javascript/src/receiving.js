// A message in the inbox, and the reading of bodies.

import { buffer } from "node:stream/consumers";
import { OfficeError, UNAVAILABLE } from "./errors.js";

/** @typedef {import("./transport.js").Transport} Transport */
/** @typedef {Record<string, any>} Entry */

const LARGEST_READ_AHEAD = 1 << 20;
const READ_AHEAD_BYTES = 16 << 20;
const FRUITLESS_TRIES = 3;

/** `subject`, `filename`, `contentType` and `meta` are the sender's text: never use them unchecked as a path. */
export class Message {
  #transport;
  #body;

  /** @param {Transport} transport @param {Entry} entry @param {Buffer} [body] */
  constructor(transport, entry, body) {
    this.#transport = transport;
    this.#body = body;
    /** @type {string} */
    this.id = entry.id;
    /** @type {string} */
    this.sender = entry.from;
    /** @type {number} */
    this.size = entry.bytes;
    /** @type {string} */
    this.channel = entry.channel;
    /** @type {string | null} */
    this.subject = entry.subject;
    /** @type {string | null} */
    this.filename = entry.filename;
    /** @type {string | null} */
    this.contentType = entry.content_type;
    /** @type {Record<string, string>} */
    this.meta = entry.meta;
    /** @type {boolean} */
    this.redelivered = entry.redelivered;
    /** @type {number} */
    this.attempts = entry.attempts ?? 1;
    /** All that the API says of it. */
    this.entry = entry;
  }

  async read() {
    return (this.#body ??= await buffer(this.chunks()));
  }

  /** Streams a large body. If that breaks off, it goes on from there. @returns {AsyncGenerator<Buffer>} */
  async *chunks() {
    if (this.#body) return yield this.#body;
    for (let done = 0, fruitless = 0; done < this.size; fruitless++) {
      if (fruitless > FRUITLESS_TRIES) throw new OfficeError(UNAVAILABLE, `the body breaks off after ${done} bytes`);
      const request = { headers: { range: `bytes=${done}-` }, streamed: true };
      const { status, stream } = await this.#transport.call("GET", `/v1/inbox/${this.id}`, request);
      if (done && status !== 206) {
        await stream.dump();
        throw new OfficeError(UNAVAILABLE, "the download broke off, and a proxy does not let it resume");
      }
      for await (const chunk of untilItBreaks(stream)) {
        [done, fruitless] = [done + chunk.length, 0];
        yield chunk;
      }
    }
  }
}

/** @param {AsyncIterable<Buffer>} stream */
async function* untilItBreaks(stream) {
  try {
    yield* stream;
  } catch {
    return;
  }
}

/**
 * Reads short bodies many at a time. There is no message where the office does not give the body.
 * @param {Transport} transport @param {Entry[]} entries @returns {AsyncGenerator<[Entry, Message | null][]>}
 */
export async function* withBodies(transport, entries) {
  for (let start = 0, end = 0; start < entries.length; start = end) {
    const ids = [];
    for (let size = 0, entry; size < READ_AHEAD_BYTES && (entry = entries[end]); end++) {
      if (entry.bytes > LARGEST_READ_AHEAD || entry.damaged) continue;
      size += entry.bytes;
      ids.push(entry.id);
    }
    const bodies = split(
      ids.length ? (await transport.call("POST", "/v1/inbox/bodies", { json: { ids } })).data : null,
    );
    yield entries.slice(start, end).map((entry) => {
      const isThere = bodies.has(entry.id) || (entry.bytes > LARGEST_READ_AHEAD && !entry.damaged);
      return [entry, isThere ? new Message(transport, entry, bodies.get(entry.id)) : null];
    });
  }
}

/** @param {Buffer | null} answer */
function split(answer) {
  /** @type {Map<string, Buffer>} */
  const bodies = new Map();
  for (let at = 0; answer && at < answer.length;) {
    const start = answer.indexOf("\n", at) + 1;
    const { id, bytes } = JSON.parse(answer.toString("utf8", at, start));
    at = start + bytes;
    if (at <= answer.length) bodies.set(id, answer.subarray(start, at));
  }
  return bodies;
}
