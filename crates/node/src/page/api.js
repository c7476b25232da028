// The office's HTTP API, and the token that opens it.

/**
 * @typedef {{
 *   name: string, can_send: boolean, why_not: string | null, revoked: boolean, store: { disk_full: boolean }
 * }} Status
 * @typedef {{ name: string, site: string, revoked: boolean }} Office
 * @typedef {{ operator: string, shares: number }} OperatorShares
 * @typedef {{ z: number, k: number, worst_coalition: number, by_operator: OperatorShares[] }} Exposure
 * @typedef {{
 *   id: string, from: string, bytes: number, filename: string | null, content_type: string | null, redelivered: boolean
 * }} Received
 * @typedef {{
 *   id: string, to: string, bytes: number, accepted_at: number, state: string, reason: string | null,
 *   filename: string | null, maybe_delivered?: boolean, exposure: Exposure | null
 * }} Sent
 */

export const MAX_BYTES = 8 * 1024 * 1024;

const ANSWER_MS = 10_000;

export class Locked extends Error {}
export class KeyUsed extends Error {}

/**
 * @param {unknown} cause
 * @returns {never}
 */
function notAnswering(cause) {
  throw new Error("The splitmesh program of this office is not answering. Is it running?", { cause });
}

/** Moves the token from the link to this tab's storage, so that it is not left in the address bar. */
export function takeTokenFromLink() {
  const token = /^#token=(.+)/.exec(location.hash)?.[1];
  if (!token) return;
  sessionStorage.setItem("token", decodeURIComponent(token));
  history.replaceState(null, "", location.pathname);
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function call(path, options = {}) {
  const token = sessionStorage.getItem("token");
  if (!token || /[^!-~]/.test(token)) throw new Locked("This page needs its link.");
  const headers = { ...options.headers, Authorization: `Bearer ${token}` };
  const response = await fetch(`v1/${path}`, { ...options, headers, cache: "no-store" }).catch(notAnswering);
  if (response.status === 409 && options.method === "POST") throw new KeyUsed();
  if (response.status === 401) throw new Locked("This link is not the right one for this office.");
  if (!response.ok) throw new Error(`The office refused: ${(await response.json()).message}`);
  return response;
}

/** @param {string} path */
async function getJson(path) {
  return (await call(path, { signal: AbortSignal.timeout(ANSWER_MS) })).json().catch(notAnswering);
}

/** @returns {Promise<Status>} */
export function status() {
  return getJson("status");
}

/** @returns {Promise<Office[]>} */
export async function offices() {
  return (await getJson("offices")).offices;
}

/**
 * @param {number} limit
 * @returns {Promise<Received[]>}
 */
export async function inbox(limit) {
  return (await getJson(`inbox?limit=${limit}`)).messages;
}

/** @param {string} id */
export async function content(id) {
  return (await call(`inbox/${encodeURIComponent(id)}`)).arrayBuffer().catch(notAnswering);
}

/** @param {string} id */
export async function collect(id) {
  await call(`inbox/${encodeURIComponent(id)}`, { method: "DELETE" });
}

/**
 * @param {number} limit
 * @param {boolean} onlyFailed
 * @returns {Promise<Sent[]>}
 */
export async function newestSent(limit, onlyFailed) {
  return (await getJson(`messages?order=newest&limit=${limit}${onlyFailed ? "&state=failed" : ""}`)).messages;
}

/**
 * @param {string} to
 * @param {Blob[]} parts They are accepted all or none.
 * @param {string} key The same key again sends nothing twice.
 */
export async function send(to, parts, key) {
  const body = new FormData();
  for (const part of parts) body.append("message", part, part instanceof File ? part.name : "");
  await call(`batch?${new URLSearchParams({ to })}`, { method: "POST", body, headers: { "Idempotency-Key": key } });
}

/** @param {string} id */
export async function cancel(id) {
  await call(`messages/${encodeURIComponent(id)}`, { method: "DELETE" });
}
