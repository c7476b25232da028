import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { work } from "./claims.js";
import { Rejected } from "./errors.js";
import { Message } from "./receiving.js";
import { Replies, replyChannel } from "./replies.js";
import { Sender } from "./sending.js";
import { Transport } from "./transport.js";

/** @typedef {import("./connections.js").Address} Address */
/** @typedef {import("./sending.js").Body} Body */
/** @typedef {{ leaseS?: number, signal?: AbortSignal, warn?: (text: string, cause?: unknown) => void }} Working */

const WORKING = {
  leaseS: 30,
  revokedToo: false,
  /** @param {string} text @param {unknown} [cause] */
  warn: (text, cause) => console.warn("splitmesh:", text, cause ?? ""),
};

/** A client of one office. */
export class Office {
  #transport;
  #sender;
  #replies;

  /**
   * A member is passed over after `silenceS`, and a call gives up `patienceS` after all have failed.
   * @param {Address | Address[]} addresses Each member's URL, or `{ socket }` with the path of `api.sock`
   * @param {string} token
   * @param {{ ca?: string | Buffer, silenceS?: number, patienceS?: number }} options `ca` is PEM to trust in place of the system's.
   */
  constructor(addresses, token, { ca, silenceS = 15, patienceS = 60 } = {}) {
    this.#transport = new Transport([addresses].flat(), token.trim(), ca, silenceS, patienceS);
    this.#sender = new Sender(this.#transport);
    this.#replies = new Replies(this.#transport);
  }

  /**
   * The office in a folder of this machine. Without a token it takes the one there, which opens everything.
   * @param {string} folder @param {string} token
   */
  static at(folder, token = readFileSync(join(folder, "token"), "utf8")) {
    return new Office({ socket: join(folder, "api.sock") }, token);
  }

  /**
   * Gives the message's id, once the office has it on disk. A `Blob`, as from `fs.openAsBlob`, is streamed.
   * @param {string} to @param {Body} body @param {import("./sending.js").Labels} labels
   */
  send(to, body, labels = {}) {
    return this.#sender.send(to, body, labels);
  }

  /**
   * Hands over a channel's mail in order, or with `null` that of all channels, until `signal` aborts.
   * A message is collected if the handler resolves, and turned down if that throws `Rejected`. After any other error it
   * comes again.
   * @param {string | null} channel @param {(message: Message) => unknown} handler
   * @param {Working & { revokedToo?: boolean }} options
   */
  consume(channel, handler, options = {}) {
    /** @param {Message} message */
    const handle = async (message) => {
      await handler(message);
      return {};
    };
    return work({ ...WORKING, ...options, transport: this.#transport, channel, handle });
  }

  /**
   * Gives the reply of that office's `serve`. After a `TimeoutError` the request may still be served.
   * @param {string} to @param {string} channel @param {Body} body
   * @param {{ timeoutS?: number, meta?: Record<string, string> }} options
   */
  async request(to, channel, body, { timeoutS = 60, meta = {} } = {}) {
    const tag = randomUUID();
    let timer;
    /** @type {import("./receiving.js").Entry} */
    let entry;
    try {
      entry = await new Promise((resolve, reject) => {
        timer = setTimeout(() => reject(new DOMException("no reply has come", "TimeoutError")), 1000 * timeoutS);
        this.#replies.expect(channel, tag, { resolve, reject });
        this.send(to, body, { channel, deadlineS: timeoutS, meta: { ...meta, request: tag } }).catch(reject);
      });
    } finally {
      clearTimeout(timer);
      this.#replies.forget(channel, tag);
    }
    const reply = new Message(this.#transport, entry);
    await reply.read();
    await this.#transport.call("POST", "/v1/collect", { json: { ids: [reply.id] } });
    if (reply.meta.rejected) throw new Rejected(reply.meta.rejected);
    return reply;
  }

  /**
   * As `consume`, and sends back what the handler returns. A request gets one reply, even if it comes again.
   * @param {string} channel @param {(message: Message) => Body | Promise<Body>} handler @param {Working} options
   */
  serve(channel, handler, options = {}) {
    /** @param {Message} message */
    const handle = async (message) => {
      let body, rejection;
      try {
        body = await handler(message);
      } catch (error) {
        if (!(error instanceof Rejected)) throw error;
        [body, rejection] = ["", error.reason];
      }
      const meta = { reply: message.meta.request ?? message.id, ...(rejection && { rejected: rejection }) };
      const reply = this.send(message.sender, body, {
        channel: replyChannel(channel),
        key: `reply-${message.id}`,
        meta,
      });
      const replyError = reply.then(() => null).catch((error) => error);
      return { rejection, replyError };
    };
    return work({ ...WORKING, ...options, transport: this.#transport, channel, handle });
  }

  /** Waits for the sends that are under way. */
  async close() {
    await this.#sender.close();
    await this.#transport.close();
  }
}
