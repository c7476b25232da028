// Repeats a request, at one member after another, until it is answered. So every request must be safe to repeat.

import { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { Impostor, poolFor } from "./connections.js";
import { OfficeError, UNAVAILABLE } from "./errors.js";

/**
 * @typedef {object} Request
 * @property {Record<string, string | number | null | undefined>} [query]
 * @property {Record<string, string>} [headers]
 * @property {Uint8Array | Blob} [body]
 * @property {object} [json]
 * @property {AbortSignal} [signal]
 * @property {boolean} [streamed]
 */

const PASSING = [408, 502, 503, 504];
const PIECE = 1 << 16;
export const WAIT_S = 5;

/** The timeout starts again with each write, so a slow line does not pass for silence. @param {Uint8Array | Blob} body */
async function* inPieces(body) {
  for await (const chunk of body instanceof Blob ? body.stream() : [body]) {
    for (let at = 0; at < chunk.length; at += PIECE) yield chunk.subarray(at, at + PIECE);
  }
}

export class Transport {
  #token;
  #pools;
  #silenceMs;
  #patienceMs;
  #lastToAnswer = 0;

  /**
   * @param {import("./connections.js").Address[]} addresses @param {string} token
   * @param {string | Buffer | undefined} ca @param {number} silenceS @param {number} patienceS
   */
  constructor(addresses, token, ca, silenceS, patienceS) {
    if (!addresses.length || /[^ -~]/.test(token)) {
      throw new TypeError("an office needs an address, and a token of one line");
    }
    this.#token = token;
    this.#silenceMs = 1000 * silenceS;
    this.#patienceMs = 1000 * patienceS;
    this.#pools = addresses.map((address) => poolFor(address, token, ca, this.#silenceMs));
  }

  /** @param {"GET" | "POST"} method @param {string} path @param {Request} request */
  async call(method, path, request) {
    let giveUp;
    for (let pause = 50; ; pause = Math.min(2 * pause, 1000)) {
      const causes = [];
      const pools = [...this.#pools.entries()];
      for (const [place, pool] of [...pools.splice(this.#lastToAnswer), ...pools]) {
        try {
          const answer = await this.#attempt(pool, method, path, request);
          this.#lastToAnswer = place;
          return answer;
        } catch (cause) {
          const isRefusal = cause instanceof OfficeError && !(cause instanceof Impostor);
          // A `DOMException` says that a file has changed, or that the caller has given up.
          if (isRefusal ? !PASSING.includes(cause.status) : cause instanceof DOMException || pool.closed) throw cause;
          causes.push(cause);
        }
      }
      if (!giveUp && causes.every((cause) => cause instanceof Impostor)) throw causes[0];
      giveUp ??= performance.now() + this.#patienceMs;
      if (performance.now() >= giveUp) throw new OfficeError(UNAVAILABLE, causes.join("; "));
      await sleep(pause, null, { signal: request.signal });
    }
  }

  /** @param {import("undici").Pool} pool @param {"GET" | "POST"} method @param {string} path @param {Request} request */
  async #attempt(pool, method, path, { query = {}, headers = {}, body, json, signal, streamed }) {
    const given = Object.entries(query).flatMap(([name, value]) => ((value ?? null) === null ? [] : [[name, value]]));
    const answer = await pool.request({
      method,
      path,
      query: Object.fromEntries(given),
      headers: {
        // HTTP libraries write headers in Latin-1, and the office reads UTF-8.
        ...Object.fromEntries(Object.entries(headers).map(([name, it]) => [name, Buffer.from(it).toString("latin1")])),
        ...(json && { "content-type": "application/json" }),
        ...(body && { "content-length": String(body instanceof Blob ? body.size : body.length) }),
        authorization: `Bearer ${this.#token}`,
      },
      body: body ? Readable.from(inPieces(body)) : json && JSON.stringify(json),
      headersTimeout: this.#silenceMs + ("wait_s" in query ? 1000 * WAIT_S : 0),
      bodyTimeout: this.#silenceMs,
      signal,
    });
    const status = answer.statusCode;
    if (status >= 300) {
      const said = /** @type {any} */ (await answer.body.json().catch(() => null));
      throw new OfficeError(said?.error ?? "not_an_office", said?.message ?? `status ${status}`, status);
    }
    const data = streamed ? Buffer.alloc(0) : Buffer.from(await answer.body.arrayBuffer());
    return { status, headers: answer.headers, stream: answer.body, data, json: () => JSON.parse(data.toString()) };
  }

  async close() {
    await Promise.all(this.#pools.map((pool) => pool.close()));
  }
}
