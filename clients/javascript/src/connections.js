// Opens connections on which a token is safe: the office's socket, TLS, or a port that proves to be the office's.

import { createHash, createHmac, randomUUID } from "node:crypto";
import { on } from "node:events";
import { buildConnector, Pool } from "undici";
import { OfficeError } from "./errors.js";

/** @typedef {string | { socket: string }} Address */

const LONGEST_HEAD = 8192;

export class Impostor extends OfficeError {}

/** @param {Address} address @param {string} token @param {string | Buffer | undefined} ca @param {number} timeout */
export function poolFor(address, token, ca, timeout) {
  if (typeof address !== "string") return new Pool("http://localhost", { socketPath: address.socket });
  const url = URL.parse(address);
  if (!url || url.href !== `${url.origin}/` || !/^https?:$/.test(url.protocol)) {
    throw new TypeError("an office's address must be http://HOST:PORT or https://HOST:PORT");
  }
  if (url.protocol === "https:") return new Pool(url, { connect: { ca, timeout } });
  const open = buildConnector({ timeout });
  return new Pool(url, {
    connect: (options, done) =>
      open(options, (error, socket) => {
        if (error) return done(error, null);
        checkProof(socket, token, timeout).then(
          () => done(null, socket),
          (error) => {
            socket.destroy();
            done(error, null);
          },
        );
      }),
  });
}

/**
 * Any user of the machine can take a plain port while its office is down.
 * @param {import("node:net").Socket} socket @param {string} token @param {number} timeout
 */
async function checkProof(socket, token, timeout) {
  const challenge = randomUUID();
  const label = /^(.+)\./.exec(token)?.[1];
  const query = new URLSearchParams({ challenge, ...(label && { token: label }) });
  const ends = [end(socket.localAddress, socket.localPort), end(socket.remoteAddress, socket.remotePort)];
  socket.write(`HEAD /healthz?${query} HTTP/1.1\r\nHost: localhost\r\n\r\n`);
  let head = "";
  for await (const [chunk] of on(socket, "data", { close: ["close"], signal: AbortSignal.timeout(timeout) })) {
    head += chunk;
    if (head.includes("\r\n\r\n") || head.length > LONGEST_HEAD) break;
  }
  if (!head.startsWith("HTTP/1.1 200")) throw new Error("it does not serve");
  const key = createHash("sha256").update(token).digest();
  const proof = createHmac("sha256", key)
    .update([challenge, ...ends].join(" "))
    .digest("hex");
  if (!head.toLowerCase().includes(`\r\nsplitmesh-proof: ${proof}\r\n`)) {
    const text = `the token is not live, or ${ends[1]} is not the office, so the token was not sent`;
    throw new Impostor("unauthorized", text, 401);
  }
}

/** @param {string | undefined} host @param {number | undefined} port */
function end(host, port) {
  return host?.includes(":") ? `[${host}]:${port}` : `${host}:${port}`;
}
