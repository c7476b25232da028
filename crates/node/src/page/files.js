// Fetching a message's files piece by piece, and saving them.

/** @import { Attachment } from "./api.js" */
import { persist, request } from "./connection.js";
import { el, progressBar } from "./dom.js";
import { plainName, words } from "./language.js";
import { dismiss, explain, notify } from "./notices.js";

/** The files being fetched, by their first piece. @type {Set<string | undefined>} */
const underWay = new Set();

export function isFetching() {
  return underWay.size > 0;
}

/** @param {Attachment} file */
export function fileName({ name }) {
  return name ? plainName(name) : words.unnamedFile;
}

/**
 * A piece that is cut is fetched again. The browser holds the pieces, on its disk if they are many.
 * @param {Attachment} file
 * @returns {Promise<Blob | null>} Null if it failed, which a notice then says.
 */
export async function fetchFile(file) {
  const [first] = file.pieces;
  if (underWay.has(first)) return null;
  underWay.add(first);
  const [topic, text] = [`file ${first}`, words.fetching(fileName(file))];
  const bar = progressBar(text, 0, file.bytes);
  notify(topic, "working", text, bar);
  try {
    const pieces = [];
    for (const path of file.pieces) {
      const before = bar.value;
      pieces.push(await persist(() => ((bar.value = before), request(path, { onBytes: (n) => (bar.value += n) }))));
    }
    dismiss(topic);
    return new Blob(pieces);
  } catch (error) {
    notify(topic, "problem", `${words.notFetched(fileName(file))} ${explain(error)}`);
    return null;
  } finally {
    underWay.delete(first);
  }
}

/**
 * @param {Blob | string} content
 * @param {string} name
 */
export function saveAs(content, name) {
  // Never the sender's type: a blob shares this page's origin, and one of HTML or SVG could run in it.
  const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  Object.assign(el("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** @param {Attachment} file */
export async function saveFile(file) {
  const content = await fetchFile(file);
  if (content) saveAs(content, fileName(file));
}
