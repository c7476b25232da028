// Finds each request's reply. Requesters share a channel of replies, so they list it and claim nothing.

import { OfficeError, UNAVAILABLE } from "./errors.js";
import { WAIT_S } from "./transport.js";

/** @typedef {import("./receiving.js").Entry} Entry */
/** @typedef {{ resolve: (reply: Entry) => void, reject: (error: unknown) => void }} Waiter */
/** @typedef {{ waiters: Map<string, Waiter>, unwanted: AbortController }} Watch */

// A requester that still waits takes its reply at once.
const ABANDONED_AFTER_MS = 3_600_000;

/** @param {string} channel */
export const replyChannel = (channel) => `${channel}.replies`;

export class Replies {
  #transport;
  /** @type {Map<string, Watch>} */
  #watches = new Map();

  /** @param {import("./transport.js").Transport} transport */
  constructor(transport) {
    this.#transport = transport;
  }

  /** The reply names its request by a tag that nobody else can guess. @param {string} channel @param {string} tag @param {Waiter} waiter */
  expect(channel, tag, waiter) {
    if (this.#watches.get(channel)?.waiters.set(tag, waiter)) return;
    const watch = { waiters: new Map([[tag, waiter]]), unwanted: new AbortController() };
    this.#watches.set(channel, watch);
    void this.#watch(channel, watch);
  }

  /** @param {string} channel @param {string} tag */
  forget(channel, tag) {
    const watch = this.#watches.get(channel);
    if (watch?.waiters.delete(tag) && !watch.waiters.size) watch.unwanted.abort();
    if (!watch?.waiters.size) this.#watches.delete(channel);
  }

  /** @param {string} channel @param {Watch} watch */
  async #watch(channel, watch) {
    for (let after; watch.waiters.size;) {
      try {
        after = await this.#look(channel, watch, after);
      } catch (error) {
        if (error instanceof OfficeError && error.code === UNAVAILABLE) continue;
        watch.waiters.forEach((waiter) => waiter.reject(error));
        watch.waiters.clear();
      }
    }
    if (this.#watches.get(channel) === watch) this.#watches.delete(channel);
  }

  /** @param {string} channel @param {Watch} watch @param {string | undefined} after @returns {Promise<string | undefined>} */
  async #look(channel, { waiters, unwanted }, after) {
    const query = { channel: replyChannel(channel), after, limit: 1000, wait_s: WAIT_S };
    const answer = await this.#transport.call("GET", "/v1/inbox", { query, signal: unwanted.signal });
    const ids = [];
    for (const entry of answer.json().messages) {
      after = entry.cursor;
      const waiter = entry.sender_revoked ? undefined : waiters.get(entry.meta.reply);
      const age = Date.parse(String(answer.headers.date)) - Date.parse(entry.received_at);
      if (waiter && waiters.delete(entry.meta.reply)) waiter.resolve(entry);
      else if (entry.meta.reply && age > ABANDONED_AFTER_MS) ids.push(entry.id);
    }
    if (ids.length)
      await this.#transport.call("POST", "/v1/collect", { json: { ids, rejected: "nobody waited for it" } });
    return after;
  }
}
