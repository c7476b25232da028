// The calls that the page makes, and their types.

import { parse, request } from "./connection.js";

/**
 * @typedef {{
 *   office: string, name: string | null, can: string[], send_channels: string[] | null,
 *   read_channels: string[] | null, can_send: boolean, why_not: string | null
 * }} Access
 * @typedef {{ id: number, name: string, site: string, groups: string[], revoked: boolean }} Office
 * @typedef {{ operator: string, shares: number }} OperatorShares
 * @typedef {{ kind?: string, z: number, k: number, worst_coalition: number, by_operator: OperatorShares[] }} Exposure
 * @typedef {{
 *   to: string[], state: string, reason: string | null, maybe_delivered: boolean, bytes_arrived: number,
 *   parts_arrived: number[], sent_again: boolean, pending: boolean
 * }} Delivery
 * @typedef {{ id: string, name: string | null, type: string | null, bytes: number }} FileEntry
 * @typedef {FileEntry & { whole: boolean, path: string | null }} Attachment
 * @typedef {Omit<Office, "id" | "groups"> & {
 *   last_contact: string | null, version: string | null, undelivered: number | null, uncollected: number | null,
 *   disk_free_bytes: number | null, wait_ms: Wait | null, waiting: HeldUp[],
 *   trouble: "never_heard" | "silent" | "disk_full" | "disk_failing" | "no_safe_plan" | "budget_spent" | null
 * }} Report
 * @typedef {{ p50: number, p99: number, messages: number }} Wait
 * @typedef {{ to: string | null, reason: string, messages: number, waited_s: number }} HeldUp
 * @typedef {{
 *   at: number, wait_ms: Wait | null, waiting_messages: number, offices_in_trouble: number, relays_down: number
 * }} Sample
 * @typedef {{ name: string, operator: string, is_down: boolean | null }} Relay
 * @typedef {{ offices: Report[], relays: Relay[], day: Sample[] }} Fleet The last of its `day` is the present.
 * @typedef {{ editor: string, count: number }} Version
 * @typedef {{ site: string | null, group: string | null, offices: number[] }} Audience
 *   Its `offices` are those that a letter names only for being in it.
 * @typedef {{ office: number, channel: string }} Person Whose private letter is being answered.
 * @typedef {"inbox" | "drafts" | "sent" | "removed"} Folder
 * @typedef {{
 *   id: string, kind: "received" | "draft" | "sent" | "sent_by_program", offices: string[], subject: string,
 *   text: string, files: Attachment[], bytes: number, channel: string | null, urgent: boolean, at_ms: number | null,
 *   sent_at_ms: number | null, erased_at_ms: number | null, unread: boolean, failed: boolean, removed: boolean,
 *   incomplete: boolean, damaged: boolean, maybe_repeated: boolean, sender_revoked: boolean, deliveries: Delivery[],
 *   version: Version | null, replaces: string | null, bulletin: boolean, office_count: number,
 *   exposure: Exposure | null, parts: number, parts_here: number, level: number, office_ids: Record<string, number>,
 *   author: string | null, meta: Record<string, string>, audiences: Audience[], private: boolean,
 *   text_is_file: boolean, person: Person | null
 * }} Item In a list, `text` and `offices` are cut short.
 * @typedef {Pick<Item, "id" | "kind" | "version" | "level" | "removed">} Seen An item as the user saw it.
 * @typedef {{
 *   items: Item[], older: string | null, unread: number, drafts: number, failed: number, indexing: boolean,
 *   disk_full: boolean, revoked: boolean, unread_urgent: number, budget_spent: boolean
 * }} Listing
 * @typedef {{
 *   to: string[], subject: string, text: string, channel: string | null, urgent: boolean, files: FileEntry[],
 *   bulletin: boolean, replaces: string | null, audiences?: Audience[], recipients?: Record<string, number>,
 *   person?: Person | null
 * }} Letter Its `recipients` say which office each name meant when it was chosen.
 */

export const MAX_FILES = 100;
export const MAX_FILE_BYTES = 2 ** 31;
export const MAX_TEXT_BYTES = 256 * 1024;
/** Of a subject, a file's name or its type. */
export const MAX_FIELD_BYTES = 255;
export const CHUNK_BYTES = 2 ** 20;
/** No token can have this name, so it is nobody's personal channel. */
export const OFFICE_ONLY = "office only";

/**
 * @param {string} path
 * @param {Parameters<typeof request>[1]} [options]
 */
async function ask(path, options) {
  return parse(await request(path, options));
}

/** @param {unknown} value */
function json(value) {
  return new Blob([JSON.stringify(value)], { type: "application/json" });
}

/** @returns {Promise<Access>} */
export function access() {
  return ask("token");
}

/** @returns {Promise<Fleet>} */
export async function fleet() {
  return ask("fleet");
}

/** @returns {Promise<Office[]>} */
export async function offices() {
  return (await ask("offices")).offices;
}

/**
 * @param {{ folder: Folder, search: string, from: string, only: string, before: string }} query
 * @returns {Promise<Listing>}
 */
export function list(query) {
  return ask(`mail?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`);
}

/**
 * @param {string} id
 * @returns {Promise<Item>}
 */
export function item(id) {
  return ask(`mail/${id}`);
}

/** @param {Seen} item */
function seen({ kind, version, level, removed }) {
  return { draft: kind === "draft" ? version : null, level, removed };
}

/**
 * @param {Seen[]} items
 * @param {{ read?: boolean, removed?: boolean }} marks
 * @returns {Promise<{ gone: number, changed: string[] }>}
 */
export function mark(items, marks) {
  const named = { ids: items.map(({ id }) => id), seen: Object.fromEntries(items.map((it) => [it.id, seen(it)])) };
  return ask("mail", { method: "PATCH", body: json({ ...named, ...marks }) });
}

/** @param {Seen} item */
export function erase(item) {
  return request(`mail/${item.id}`, { method: "DELETE", body: json(seen(item)) });
}

/**
 * @param {string} id
 * @param {{ letter: Letter, version: Version, based_on: Version | null }} draft
 * @returns {Promise<{ isRemoved: boolean }>}
 */
export async function saveDraft(id, draft, keepalive = false) {
  const body = json({ ...draft, recipients: draft.letter.recipients });
  const answer = await request(`mail/${id}`, { method: "PUT", body, keepalive });
  return { isRemoved: answer.size > 0 && (await parse(answer)).removed };
}

/**
 * @param {string} id
 * @param {string} file
 * @param {number} index
 * @param {Blob} body
 */
export function putChunk(id, file, index, body) {
  return request(`mail/${id}/files/${file}/${index}`, { method: "PUT", body });
}

/**
 * However often it is called, the letter goes once.
 * @param {string} id
 * @param {Version} version
 */
export function send(id, version) {
  return request(`mail/${id}/send`, { method: "POST", body: json(version) });
}

/** @param {string} id */
export function cancel(id) {
  return request(`mail/${id}/cancel`, { method: "POST" });
}
