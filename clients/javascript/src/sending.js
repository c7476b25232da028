// Puts whatever piles up into batches. Each queue has one request under way at most, which keeps its order.

import { randomUUID } from "node:crypto";
import { setImmediate as nextTurn } from "node:timers/promises";
import { OfficeError } from "./errors.js";

/**
 * @typedef {object} Labels
 * @property {string} [channel]
 * @property {"urgent" | "normal" | "bulk"} [priority]
 * @property {string} [subject]
 * @property {string} [filename]
 * @property {string} [contentType]
 * @property {number} [deadlineS]
 * @property {boolean} [compress]
 * @property {Record<string, string>} [meta]
 * @property {string} [key]
 */
/** @typedef {string | Uint8Array | Blob} Body */

const REQUESTS = 4;
const BATCH_BYTES = 8 << 20;
const BATCH_PARTS = 2000;
const LARGEST_PART = 1 << 20;
const PARAMETERS = new Map([
  ["channel", "channel"],
  ["priority", "priority"],
  ["subject", "subject"],
  ["filename", "filename"],
  ["contentType", "content_type"],
  ["deadlineS", "deadline_s"],
  ["compress", "compress"],
]);

/** @param {string} text */
const fitsAHeader = (text) => !/\p{Cc}|^ | $/u.test(text);

class Outgoing {
  /**
   * @param {string} to @param {Body} body @param {Labels} labels
   * @param {(id: string) => void} accept @param {(error: unknown) => void} refuse
   */
  constructor(to, body, { key, meta, ...labels }, accept, refuse) {
    key = String(key ?? randomUUID());
    if (typeof body !== "string" && !(body instanceof Uint8Array || body instanceof Blob)) {
      throw new TypeError("a body must be a string, bytes or a Blob");
    }
    // A copy, since the caller may use its buffer again before this leaves.
    this.body = body instanceof Blob ? body : Buffer.from(body);
    this.accept = accept;
    /** @param {unknown} error */
    this.fail = (error) =>
      refuse(error instanceof OfficeError ? new OfficeError(error.code, error.text, error.status, key) : error);
    /** @type {Record<string, string>} */
    this.headers = { "Idempotency-Key": key };
    for (const [name, value] of Object.entries(meta ?? {})) this.headers[`Meta-${name}`] = String(value);
    if (Object.entries(this.headers).some(([name, value]) => /[^\w-]/.test(name) || /\p{Cc}/u.test(value))) {
      throw new TypeError("`key` and `meta` can have no control characters, and a name only a-z, 0-9, - and _");
    }
    /** @type {Record<string, string>} */
    this.query = { to: String(to) };
    for (const [name, value] of Object.entries(labels)) {
      const parameter = PARAMETERS.get(name);
      if (!parameter) throw new TypeError(`a message has no \`${name}\``);
      if ((value ?? null) !== null) this.query[parameter] = String(value).toWellFormed();
    }
    this.queue = JSON.stringify([to.toLowerCase(), labels.channel ?? "default", labels.priority ?? "normal"]);
    this.part = this.#asPart();
  }

  /** `null` if it needs a request of its own. */
  #asPart() {
    const { body, query, headers } = this;
    if (body instanceof Blob || body.length > LARGEST_PART || !Object.values(query).every(fitsAHeader)) return null;
    let head = "";
    for (const [name, value] of Object.entries(query)) {
      head +=
        name === "filename"
          ? `Content-Disposition: attachment; filename*=UTF-8''${encodeURIComponent(value).replaceAll("'", "%27")}\r\n`
          : `${name.replace("_", "-")}: ${value}\r\n`;
    }
    for (const [name, value] of Object.entries(headers)) head += `${name}: ${value}\r\n`;
    return { head: `${head}\r\n`, body };
  }
}

export class Sender {
  #transport;
  /** @type {Map<string, Outgoing[]>} */
  #waiting = new Map();
  /** @type {Set<string>} */
  #underWay = new Set();
  /** @type {Set<Promise<unknown>>} */
  #workers = new Set();

  /** @param {import("./transport.js").Transport} transport */
  constructor(transport) {
    this.#transport = transport;
  }

  /** @param {string} to @param {Body} body @param {Labels} labels @returns {Promise<string>} */
  send(to, body, labels) {
    return new Promise((accept, refuse) => {
      const message = new Outgoing(to, body, labels, accept, refuse);
      const earlier = this.#waiting.get(message.queue);
      if (earlier) return void earlier.push(message);
      this.#waiting.set(message.queue, [message]);
      if (!this.#underWay.has(message.queue)) this.#addWorker();
    });
  }

  async close() {
    while (this.#workers.size) await Promise.all(this.#workers);
  }

  #addWorker() {
    if (this.#workers.size === REQUESTS) return;
    /** @type {Promise<unknown>} */
    const worker = nextTurn().then(() => this.#work(() => this.#workers.delete(worker)));
    this.#workers.add(worker);
  }

  /** @param {() => void} retire */
  async #work(retire) {
    for (let batch; (batch = this.#takeBatch()).length;) {
      /** @type {Map<string, unknown>} */
      const stopped = new Map();
      await this.#send(batch, stopped);
      for (const [queue, error] of stopped) {
        this.#waiting.get(queue)?.forEach((message) => message.fail(error));
        this.#waiting.delete(queue);
      }
      // Those who awaited this batch can add to the next.
      await nextTurn();
      for (const message of batch) this.#underWay.delete(message.queue);
    }
    retire();
  }

  #takeBatch() {
    /** @type {Outgoing[]} */
    const batch = [];
    let size = 0;
    const hasRoom = () => size < BATCH_BYTES && batch.length < BATCH_PARTS;
    const free = () => [...this.#waiting].filter(([queue]) => !this.#underWay.has(queue));
    for (const [queue, messages] of free()) {
      if (!hasRoom()) break;
      let taken = 0;
      for (let next; (next = messages[taken]) && hasRoom() && (next.part || !batch.length); taken++) {
        batch.push(next);
        size += next.part?.body.length ?? BATCH_BYTES;
      }
      if (taken) this.#underWay.add(queue);
      // What is left of it goes to the back, so that queues take turns.
      this.#waiting.delete(queue);
      if (taken < messages.length) this.#waiting.set(queue, messages.slice(taken));
    }
    if (free().length) this.#addWorker();
    return batch;
  }

  /**
   * A failure that a repeat may get past stops its queue, since later mail would overtake the repeat.
   * @param {Outgoing[]} batch @param {Map<string, unknown>} stopped
   */
  async #send(batch, stopped) {
    for (const message of batch) if (stopped.has(message.queue)) message.fail(stopped.get(message.queue));
    batch = batch.filter((message) => !stopped.has(message.queue));
    if (!batch.length) return;
    try {
      const receipts = await this.#post(batch);
      batch.forEach((message, index) => message.accept(receipts[index].id));
    } catch (error) {
      if (batch.length > 1 && error instanceof OfficeError && ![0, 401].includes(error.status)) {
        // The office takes all or none, and only one of them may be at fault.
        await this.#send(batch.slice(0, batch.length >> 1), stopped);
        await this.#send(batch.slice(batch.length >> 1), stopped);
        return;
      }
      for (const message of batch) {
        message.fail(error);
        if (error instanceof OfficeError && error.isPassing) stopped.set(message.queue, error);
      }
    }
  }

  /** @param {Outgoing[]} batch */
  async #post(batch) {
    const [first] = batch;
    if (first && !first.part) return [(await this.#transport.call("POST", "/v1/messages", first)).json()];
    const boundary = randomUUID();
    const parts = batch.flatMap(({ part }) =>
      part ? [Buffer.from(`\r\n--${boundary}\r\n${part.head}`), part.body] : [],
    );
    const body = Buffer.concat([...parts, Buffer.from(`\r\n--${boundary}--\r\n`)]);
    const headers = { "content-type": `multipart/mixed; boundary=${boundary}` };
    return (await this.#transport.call("POST", "/v1/batch", { body, headers })).json().messages;
  }
}
