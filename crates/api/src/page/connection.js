// Requests to the office.

/** @import { Session } from "./link.js" */
import { adoptLink, currentLink, dropCredentials, meansOfRenewal, renewLink } from "./link.js";

const SIGN_OUT_MS = 3000;
const SILENCE_MS = 10_000;
const RETRY_MS = 1000;
/** A browser reports no progress on an upload, so its time is allowed for at this rate: 64 kbit/s. */
const SLOWEST_BYTES_PER_MS = 8;

/** The office gave no whole answer. It may have acted all the same. */
export class Outage extends Error {}
/** No token, or not one of this office's. */
export class Locked extends Error {}
/** The listener does not know the token, and so may not be the office. */
class Unproven extends Locked {}
/** The office answered, and did not act. */
export class Refusal extends Error {
  /** @param {{ error: string, message: string }} answer */
  constructor({ error, message }) {
    super(message);
    this.code = error;
  }
}

/** @typedef {{
 *   method?: string, body?: Blob, headers?: Record<string, string>, keepalive?: boolean, busyMs?: number,
 *   onBytes?: (count: number) => void
 * }} Options
 * `busyMs` is how long the office may rightly work before it answers. */

/** Whether the listener has proved that it is the office, since the last failed request. */
let isOfficeProven = false;

/**
 * The part of a token that says which one it is, and opens nothing.
 * @param {string} token From `splitmesh token create`, or a session's credential. Any other has none.
 */
function nameOf(token) {
  return /^(.+)\./.exec(token)?.[1];
}

/**
 * Fetches a whole answer, and gives up when nothing comes for a while.
 * @param {string} url
 * @param {Options} options
 */
async function exchange(url, { onBytes, busyMs = 0, ...options }) {
  const silence = new AbortController();
  let timer = setTimeout(() => silence.abort(), SILENCE_MS + busyMs + (options.body?.size ?? 0) / SLOWEST_BYTES_PER_MS);
  try {
    const response = await fetch(url, { ...options, signal: silence.signal, cache: "no-store" });
    const reader = response.body?.getReader();
    const chunks = [];
    for (let chunk; (chunk = (await reader?.read())?.value);) {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), SILENCE_MS);
      chunks.push(chunk);
      onBytes?.(chunk.length);
    }
    return { response, body: new Blob(chunks) };
  } catch (cause) {
    isOfficeProven = false;
    throw new Outage("no answer", { cause });
  } finally {
    clearTimeout(timer);
  }
}

/** @param {Uint8Array} bytes */
function hex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function randomId() {
  return hex(crypto.getRandomValues(new Uint8Array(16)));
}

/**
 * Another program can take the office's port while the office is down, and must not be handed the token.
 * @param {string} token
 */
async function demandProof(token) {
  const name = nameOf(token);
  // The office's own token may hold a dot too, and has no name.
  isOfficeProven = Boolean(name && (await isProven(token, name))) || (await isProven(token));
  if (!isOfficeProven) throw new Unproven();
}

/**
 * @param {string} token
 * @param {string} [name]
 */
async function isProven(token, name) {
  const challenge = randomId();
  const query = new URLSearchParams(name ? { challenge, token: name } : { challenge });
  const { response } = await exchange(`healthz?${query}`, { method: "HEAD" });
  if (!response.ok) throw new Outage(`status ${response.status}`);
  const utf8 = new TextEncoder();
  const secret = await crypto.subtle.digest("SHA-256", utf8.encode(token));
  const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const signed = utf8.encode(`${challenge} ${response.headers.get("Splitmesh-Connection")}`);
  const proof = hex(new Uint8Array(await crypto.subtle.sign("HMAC", key, signed)));
  return proof === response.headers.get("Splitmesh-Proof");
}

/**
 * @param {string | undefined} token Or a session's credential.
 * @param {string} path
 * @param {Options} options
 */
async function requestWith(token, path, options) {
  if (!token || /[^!-~]/.test(token)) throw new Locked();
  // A plain port can change hands between two requests, and none need fail. But a page that is being left cannot wait.
  const mayBeAnothers = !isOfficeProven || (location.protocol === "http:" && !options.keepalive);
  // Browsers offer no cryptography over plain HTTP to another machine, where the token is open to the network anyway.
  if (mayBeAnothers && isSecureContext) await demandProof(token);
  const { response, body } = await exchange(`v1/${path}`, {
    ...options,
    headers: { ...options.headers, Authorization: `Bearer ${token}` },
  });
  if (response.ok) return body;
  const answer = await new Response(body).json().catch(() => null);
  if (answer?.error === "unauthorized") throw new Locked();
  if (typeof answer?.error === "string" && !["busy", "timeout", "outcome_unknown"].includes(answer.error))
    throw new Refusal(answer);
  isOfficeProven = false;
  throw new Outage(`status ${response.status}`);
}

/** @param {Blob} answer */
export function parse(answer) {
  return new Response(answer).json().catch((cause) => {
    throw new Outage("not JSON", { cause });
  });
}

/**
 * @param {string | undefined} token
 * @returns {Promise<Session>}
 */
async function sessionFor(token) {
  return parse(await requestWith(token, "session", { method: "POST" }));
}

/**
 * One try, and no more, since whoever gave the token may leave.
 * @param {string} token
 */
export async function signIn(token) {
  isOfficeProven = false;
  adoptLink({ ...(await sessionFor(token)), isScoped: nameOf(token) !== undefined });
}

/** Ends any copy of the credential too. The next person does not wait long for an office that is out of reach. */
export async function endSession() {
  const told = requestWith(meansOfRenewal(), "session", { method: "DELETE" }).catch(() => {});
  await Promise.race([told, new Promise((resolve) => setTimeout(resolve, SIGN_OUT_MS))]);
}

export async function renewSession() {
  const means = meansOfRenewal();
  await sessionFor(means).then(renewLink, (error) => {
    if (means && error instanceof Locked && !(error instanceof Unproven)) dropCredentials();
    throw error;
  });
}

/**
 * @param {string} path
 * @param {Options} options
 */
export async function request(path, options = {}) {
  const attempt = () => requestWith(currentLink()?.credential, path, options);
  return attempt().catch(async (error) => {
    if (!(error instanceof Locked)) throw error;
    // The credential may only have lapsed in an outage.
    await renewSession();
    return attempt();
  });
}

/**
 * Repeats a request that is safe to repeat, until the office answers it. While the page is locked, the work stays
 * unfinished, and so is kept for the link's holder.
 * @template T
 * @param {() => Promise<T>} attempt
 * @returns {Promise<T>}
 */
export async function persist(attempt) {
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (!(error instanceof Outage || error instanceof Locked)) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}
