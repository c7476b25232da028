// A worker's loop: claim, keep the lease, hand over, and then collect or put off.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { OfficeError, Rejected } from "./errors.js";
import { withBodies } from "./receiving.js";
import { WAIT_S } from "./transport.js";

/** @typedef {import("./receiving.js").Entry} Entry */
/** @typedef {import("./receiving.js").Message} Message */
/**
 * @typedef {object} Outcome
 * @property {string} [rejection]
 * @property {Promise<unknown>} [replyError] The reply must be accepted before the message is collected.
 */
/**
 * @typedef {object} Worker
 * @property {import("./transport.js").Transport} transport
 * @property {(message: Message) => Promise<Outcome>} handle
 * @property {string | null} channel
 * @property {number} leaseS
 * @property {boolean} revokedToo
 * @property {(text: string, cause?: unknown) => void} warn
 * @property {AbortSignal} [signal]
 */

// A claim is sized to take about this long, so that other workers get their turn and a crash repeats little.
const CLAIM_MS = 1000;
const LARGEST_CLAIM = 2048;
const LONGEST_DELAY_S = 60;
const OLD_PIECE = "application/vnd.splitmesh.piece";

/** @param {Worker} worker */
export async function work(worker) {
  const { transport, channel, leaseS, signal } = worker;
  for (let limit = 1; !signal?.aborted;) {
    const query = { channel, limit, lease_s: leaseS, wait_s: WAIT_S };
    const headers = { "idempotency-key": randomUUID() };
    try {
      // The signal does not end this request, since mail in an answer that nobody reads waits out its lease.
      const entries = (await transport.call("POST", "/v1/inbox/claim", { query, headers })).json().messages;
      if (!entries.length) continue;
      const began = performance.now();
      await new Claim(worker, entries).work();
      const canTake = Math.floor((entries.length * CLAIM_MS) / (performance.now() - began));
      limit = Math.max(1, Math.min(canTake, 4 * limit, LARGEST_CLAIM));
    } catch (error) {
      if (!(error instanceof OfficeError && error.isPassing)) throw error;
      worker.warn(`will try again: ${error.message}`);
      await sleep(1000);
    }
  }
}

/** @param {Entry} entry */
const queueOf = (entry) => `${entry.from}\n${entry.channel}`;

class Claim {
  /** @type {[Entry, Outcome][]} */
  #handled = [];
  /** @type {Map<string, Entry>} */
  #putOff = new Map();

  /** @param {Worker} worker @param {Entry[]} entries */
  constructor(worker, entries) {
    this.worker = worker;
    /** @type {string} */
    this.id = entries[0]?.claim;
    this.left = new Set(entries);
    this.heldUntil = performance.now() + 1000 * worker.leaseS;
  }

  async work() {
    const keeper = setInterval(() => this.#keepLease(), (1000 * this.worker.leaseS) / 3);
    try {
      await this.#handOverAll().finally(() => this.#collect());
      await this.#release();
    } finally {
      clearInterval(keeper);
    }
  }

  /** @param {string} path @param {import("./transport.js").Request} request */
  #post(path, request) {
    return this.worker.transport.call("POST", path, request);
  }

  #keepLease() {
    const until = performance.now() + 1000 * this.worker.leaseS;
    this.#post("/v1/inbox/extend", { query: { claim: this.id, lease_s: this.worker.leaseS } }).then(
      () => (this.heldUntil &&= Math.max(this.heldUntil, until)),
      () => (this.heldUntil = 0),
    );
  }

  async #handOverAll() {
    const end = performance.now() + 4 * CLAIM_MS;
    for await (const stretch of withBodies(this.worker.transport, [...this.left])) {
      for (const [entry, message] of stretch) {
        const now = performance.now();
        if (this.worker.signal?.aborted || now >= this.heldUntil || (this.#handled.length && now >= end)) return;
        if (!this.#putOff.has(queueOf(entry))) await this.#handOver(entry, message);
      }
    }
  }

  /** @param {Entry} entry @param {Message | null} message */
  async #handOver(entry, message) {
    if (!message || message.contentType?.split(";")[0] === OLD_PIECE) return this.#fail(entry, "it is not whole");
    if (entry.sender_revoked && !this.worker.revokedToo) {
      return this.#fail(entry, "its sender's key is revoked, so a person must look at it");
    }
    try {
      this.#handled.push([entry, await this.worker.handle(message)]);
    } catch (error) {
      if (error instanceof Rejected) this.#handled.push([entry, { rejection: error.reason }]);
      else this.#fail(entry, "its handler failed", error);
    }
  }

  /** @param {Entry} entry @param {string} why @param {unknown} [cause] */
  #fail(entry, why, cause) {
    this.worker.warn(`${entry.id} waits, with its sender's later mail on that channel: ${why}`, cause);
    this.#putOff.set(queueOf(entry), entry);
  }

  async #collect() {
    /** @type {{ ids: string[], rejected?: string }[]} */
    const alike = [];
    const unanswered = new Set();
    for (const [entry, { rejection, replyError }] of this.#handled) {
      const error = await replyError;
      if (unanswered.has(queueOf(entry))) continue;
      // A conflict says that an earlier attempt has replied.
      if (error && !(error instanceof OfficeError && error.code === "idempotency_conflict")) {
        unanswered.add(queueOf(entry));
        this.#fail(entry, "its reply was not accepted", error);
        continue;
      }
      this.left.delete(entry);
      const last = alike.at(-1);
      if (last && last.rejected === rejection) last.ids.push(entry.id);
      else alike.push({ ids: [entry.id], rejected: rejection });
    }
    for (const some of alike) {
      await this.#post("/v1/collect", { json: { ...some, claim: this.id } }).catch((error) => {
        if (error.status !== 409) throw error;
        this.worker.warn("a lease has lapsed, and another worker has taken its mail");
      });
    }
  }

  async #release() {
    for (const { id, attempts } of this.#putOff.values()) {
      const query = { claim: this.id, delay_s: Math.min(attempts ** 2, LONGEST_DELAY_S) };
      await this.#post("/v1/inbox/release", { query, json: { ids: [id] } });
    }
    const ids = [...this.left].filter((entry) => !this.#putOff.has(queueOf(entry))).map((entry) => entry.id);
    if (ids.length) await this.#post("/v1/inbox/release", { query: { claim: this.id }, json: { ids } });
  }
}
