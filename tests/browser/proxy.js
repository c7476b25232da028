// A proxy in front of one office, which delays, holds, drops and cuts what the tests tell it to.

/** @import { IncomingMessage, ServerResponse } from "node:http" */
/** @typedef {"pass" | "drop request" | "drop answer" | "cut answer" | "bad gateway" | ((json: string) => string)} Fate */
/** @typedef {(request: string) => Fate | Promise<Fate>} Rule A request reads like "GET /v1/inbox/1 bytes=0-9". */
import { once } from "node:events";
import { createServer, request as forward } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { buffer } from "node:stream/consumers";

export class Proxy {
  /** @type {Rule} */
  rule = () => "pass";
  url = "";
  tokensSeen = 0;
  challengesSeen = 0;
  server = createServer((request, response) => this.serve(request, response).catch(() => response.destroy()));

  /** @param {string} target */
  constructor(target) {
    this.target = target;
  }

  async start() {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.server.address()).port}`;
    return this;
  }

  /**
   * Gives every request that matches this fate, and lets the rest pass.
   * @param {RegExp} pattern
   * @param {Fate | Promise<Fate>} fate
   * @returns {Promise<void>} Settles at the first match.
   */
  treat(pattern, fate) {
    return new Promise((matched) => {
      this.rule = (request) => (pattern.test(request) ? (matched(), fate) : "pass");
    });
  }

  /**
   * Holds the requests that match until `release` says what becomes of them.
   * @param {RegExp} pattern
   */
  hold(pattern) {
    /** @type {(fate: Fate) => void} */
    let release = () => {};
    const caught = this.treat(pattern, new Promise((resolve) => (release = resolve)));
    return { caught, release };
  }

  /**
   * Delays every request, and spoils two in every five of the API's, each in one of four ways.
   * @param {number} delayMs
   */
  degrade(delayMs) {
    /** @type {Fate[]} */
    const spoilt = ["drop request", "drop answer", "cut answer", "bad gateway"];
    let state = 1;
    this.rule = async (request) => {
      state = (state * 48271) % 0x7fffffff;
      const draw = state % 10;
      await sleep(delayMs);
      return (request.includes("/v1/") && spoilt[draw]) || "pass";
    };
  }

  heal() {
    this.rule = () => "pass";
  }

  /**
   * @param {IncomingMessage} request
   * @param {ServerResponse} response
   */
  async serve(request, response) {
    const { method, url, headers } = request;
    const sent = await buffer(request);
    const fate = await this.rule(`${method} ${url} ${headers.range ?? ""}`.trim());
    this.tokensSeen += Number("authorization" in headers);
    this.challengesSeen += Number(url?.includes("challenge="));
    if (fate === "drop request") return response.destroy();
    if (fate === "bad gateway") return response.writeHead(502).end("<html><h1>502 Bad Gateway</h1></html>");
    const upstream = forward(`${this.target}${url}`, { method, headers, agent: false }).end(sent);
    const [answer] = /** @type {[IncomingMessage]} */ (await once(upstream, "response"));
    const bytes = await buffer(answer);
    if (fate === "drop answer") return response.destroy();
    const body = typeof fate === "function" ? Buffer.from(fate(bytes.toString())) : bytes;
    delete answer.headers["transfer-encoding"];
    response.writeHead(answer.statusCode ?? 502, { ...answer.headers, "content-length": body.length });
    if (fate === "cut answer") return response.write(body.subarray(0, body.length / 2), () => response.destroy());
    return response.end(body);
  }

  stop() {
    this.server.close();
    this.server.closeAllConnections();
  }
}
