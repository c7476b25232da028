// Fetching a message's files a stretch at a time, and saving them.

/** @import { Attachment } from "./api.js" */
import { CHUNK_BYTES } from "./api.js";
import { persist, request } from "./connection.js";
import { el, progressBar } from "./dom.js";
import { plainName, words } from "./language.js";
import { isLinkEnding } from "./link.js";
import { announce, dismiss, explain, notify } from "./notices.js";

/** Chromium holds only so much in blobs, so a larger file goes straight to disk. Firefox puts blobs on disk itself. */
const LARGEST_HELD = 256 * 2 ** 20;
/** The office waits a while for damaged bytes to be fetched again. */
const HEALING_MS = 20_000;
const RANGE_BYTES = 4 * 2 ** 20;

/** The paths of the files being saved. @type {Set<string | null>} */
const underWay = new Set();
let fetches = 0;

export function isFetching() {
  return fetches > 0;
}

/** @param {Attachment} file */
export function fileName({ name }) {
  return name ? plainName(name) : words.unnamedFile;
}

/**
 * The requests whose answers make up a file.
 * @param {Attachment} file
 * @returns {Generator<{ path: string, headers?: Record<string, string> }>}
 */
function* requests({ path, bytes }) {
  if (path?.startsWith("inbox/")) {
    for (let at = 0; at < bytes; at += RANGE_BYTES)
      yield { path, headers: { Range: `bytes=${at}-${at + RANGE_BYTES - 1}` } };
  } else {
    for (let index = 0; index * CHUNK_BYTES < bytes; index++) yield { path: `${path}/${index}` };
  }
}

/**
 * Each but the last is a whole number of chunks. One that is cut is fetched again.
 * @param {Attachment} file
 * @param {(bytes: number) => void} onProgress
 */
export async function* stretchesOf(file, onProgress = () => {}) {
  let done = 0;
  fetches++;
  try {
    for (const { path, headers } of requests(file)) {
      const before = done;
      yield await persist(() => {
        done = before;
        return request(path, { headers, busyMs: HEALING_MS, onBytes: (n) => onProgress((done += n)) });
      });
    }
  } finally {
    fetches--;
  }
}

/**
 * Writes a file to `sink`.
 * @param {Attachment} file
 * @param {WritableStream<Blob>} sink
 * @returns {Promise<boolean>} False if it failed, which a notice then says.
 */
async function fetchInto(file, sink) {
  const [topic, text] = [`file ${file.path}`, words.fetching(fileName(file))];
  const [bar, writer] = [progressBar(text, 0, file.bytes), sink.getWriter()];
  underWay.add(file.path);
  notify(topic, "working", text, bar);
  try {
    for await (const stretch of stretchesOf(file, (bytes) => (bar.value = bytes))) await writer.write(stretch);
    await writer.close();
    dismiss(topic);
    return true;
  } catch (error) {
    writer.abort().catch(() => {});
    const why = error instanceof DOMException ? words.noRoomToSave : explain(error);
    notify(topic, "problem", `${words.notFetched(fileName(file))} ${why}`);
    return false;
  } finally {
    underWay.delete(file.path);
  }
}

/**
 * @param {Attachment} file
 * @returns {Promise<Blob | null>} Null if it failed, or is being fetched already.
 */
async function fetchFile(file) {
  if (underWay.has(file.path)) return null;
  /** @type {Blob[]} */
  const blobs = [];
  const sink = new WritableStream({
    async write(/** @type {Blob} */ blob) {
      // A blob for which the browser had no room shows that only when it is read.
      await blob.slice(-1).arrayBuffer();
      blobs.push(blob);
    },
  });
  return (await fetchInto(file, sink)) ? new Blob(blobs) : null;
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
  const browser = /** @type {{ showSaveFilePicker?: (options: object) => Promise<FileSystemFileHandle> }} */ (window);
  if (file.bytes > LARGEST_HELD && browser.showSaveFilePicker) {
    // It is refused if the user closes the dialog.
    const handle = await browser.showSaveFilePicker({ suggestedName: fileName(file) }).catch(() => null);
    const sink = await handle
      ?.createWritable()
      .catch(() => notify("change", "problem", words.notFetched(fileName(file))));
    if (sink && (await fetchInto(file, sink))) announce(words.wasSaved(fileName(file)));
  } else {
    const content = await fetchFile(file);
    if (content && !isLinkEnding()) saveAs(content, fileName(file));
  }
}
