// What the office does not have yet waits in the tab, encrypted for its writer, until she is here again.

import { currentLink } from "./link.js";

const NONCE_BYTES = 12;

/** @type {Map<string, () => unknown[]>} */
const sources = new Map();
/** What earlier loads of the page have left. @type {Record<string, unknown[] | undefined>} */
let left = {};
/** @type {{ name: string, key: CryptoKey } | null} */
let place = null;
let storing = Promise.resolve();
let isQueued = false;

/**
 * @template T
 * @param {string} name
 * @param {() => T[]} unsaved
 * @returns {() => T[]} Gives what earlier loads left, once.
 */
export function keep(name, unsaved) {
  sources.set(name, unsaved);
  return () => {
    const items = /** @type {T[]} */ (left[name] ?? []);
    delete left[name];
    return items;
  };
}

/** Call it once the office has given this link's key. Over plain HTTP to another machine, browsers do not encrypt. */
export async function openUnsaved() {
  const link = currentLink();
  if (place || !link?.key || !isSecureContext) return;
  const secret = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(link.key));
  const key = await crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
  const name = `unsaved ${link.writer}`;
  // Of one that is damaged, nothing can be saved.
  const found = await decrypt(key, sessionStorage.getItem(name) ?? "").catch(() => ({}));
  if (!place) [left, place] = [found, { name, key }];
}

/**
 * @param {CryptoKey} key
 * @param {string} stored
 */
async function decrypt(key, stored) {
  const bytes = Uint8Array.from(atob(stored), (char) => char.charCodeAt(0));
  const iv = bytes.subarray(0, NONCE_BYTES);
  return new Response(await crypto.subtle.decrypt({ name: "AES-GCM", iv }, key, bytes.subarray(NONCE_BYTES))).json();
}

async function store() {
  isQueued = false;
  if (!place) return;
  const all = [...sources].map(([name, unsaved]) => ({ name, items: [...(left[name] ?? []), ...unsaved()] }));
  if (all.every(({ items }) => items.length === 0)) return sessionStorage.removeItem(place.name);
  const plain = new TextEncoder().encode(JSON.stringify(Object.fromEntries(all.map((it) => [it.name, it.items]))));
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const sealed = new Uint8Array(await crypto.subtle.encrypt({ name: "AES-GCM", iv }, place.key, plain));
  const text = [iv, sealed].flatMap((bytes) => Array.from(bytes, (byte) => String.fromCharCode(byte))).join("");
  sessionStorage.setItem(place.name, btoa(text));
}

/** Call it at each change, since encryption takes longer than a page has when it is left. */
export function storeUnsaved() {
  // If the browser has no room, the warning on leaving the page is all that remains.
  if (!isQueued) storing = storing.then(store).catch(() => {});
  isQueued = true;
  return storing;
}
