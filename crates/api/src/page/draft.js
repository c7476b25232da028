// A letter being written. The office stores it as it changes, and sends it from there.

/** @import { FileEntry, Letter, Version } from "./api.js" */
/**
 * @typedef {{
 *   id: string, letter: Letter, version: Version, saved: Version | null, sending: boolean,
 *   partial: [string, number][], isErasedHere: boolean
 * }} Snapshot
 * @typedef {Iterable<Blob> | AsyncIterable<Blob>} Content A file, in stretches that start where chunks do.
 */
import * as api from "./api.js";
import { Outage, persist, randomId, Refusal } from "./connection.js";
import { storeUnsaved } from "./unsaved.js";

const SAVE_WITHIN_MS = 400;
/** In characters. A browser lets no request of over 64 KiB outlive its page, so a longer letter is saved at once. */
const LONGEST_TO_OUTLIVE = 16_000;

/** Those that hold something which the office does not have yet. @type {Set<Draft>} */
const unfinished = new Set();

export function unfinishedDrafts() {
  return [...unfinished];
}

/** Another tab has changed, sent or erased the draft. */
export class Conflict extends Error {}
export class SentElsewhere extends Conflict {}
/** The draft was removed before the office took it. */
export class Discarded extends Error {}

/** @param {unknown} error */
function isConflict(error) {
  return error instanceof Refusal && ["draft_conflict", "unknown_message"].includes(error.code);
}

/**
 * @param {Version | null} one
 * @param {Version} other
 */
function isSame(one, other) {
  return one?.editor === other.editor && one.count === other.count;
}

/** Emits "change" when its saving or its files move on, and "fork" when it takes a new id. */
export class Draft extends EventTarget {
  /** Bytes that the office has of each file that it does not have whole. @type {Map<string, number>} */
  partial = new Map();
  /** @type {Map<string, Promise<void>>} */
  uploads = new Map();
  /** Why the last save or upload was refused. @type {unknown} */
  problem = null;
  sending = false;
  /** Whether it is in the form. */
  isOpen = false;
  /** Whether the office has been asked to send it, and could not say yet. */
  isHeldUp = false;
  /** Whether this tab has asked for it to be erased for good. */
  isErasedHere = false;
  /** The version of this tab's that the office was last seen not to have as a draft. @type {Version | null} */
  #overtaken = null;
  #editor = randomId();
  /** @type {Promise<void> | null} */
  #saving = null;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {Letter} letter
   * @param {Version | null} saved The version that the office has.
   */
  constructor(letter, id = randomId(), saved = null) {
    super();
    this.letter = letter;
    this.id = id;
    this.saved = saved;
    /** @type {Version} */
    this.version = saved ?? { editor: this.#editor, count: 0 };
  }

  /** @param {Snapshot} snapshot */
  static revive({ id, letter, version, saved, partial, isErasedHere }) {
    const draft = new Draft(letter, id, saved);
    draft.partial = new Map(partial);
    draft.isErasedHere = isErasedHere;
    // The snapshot may be a key behind what its editor saved, so later words go under another editor.
    draft.version = version;
    if (saved && isSame(saved, version)) draft.version = saved;
    draft.#changed();
    return draft;
  }

  /** @returns {Snapshot} */
  snapshot() {
    const { id, letter, version, saved, sending, isErasedHere } = this;
    return { id, letter, version, saved, sending, isErasedHere, partial: [...this.partial] };
  }

  /** Whether the office has yet to take or refuse some of it. */
  get isBusy() {
    return this.sending || this.uploads.size > 0 || this.#saving !== null || this.#timer !== undefined;
  }

  giveUp() {
    unfinished.delete(this);
    storeUnsaved();
  }

  get isSaved() {
    return this.saved === this.version;
  }

  /** Whether another tab has changed, sent or removed it since it was saved. */
  get isOvertaken() {
    return this.#overtaken === this.version;
  }

  /**
   * Asks what has become of it. Another tab's words never replace these, since Send may be pressed at any moment.
   * @returns {Promise<boolean>} Whether its recipients have other names now, or its groups other members.
   */
  async check() {
    const { id, version, isSaved } = this;
    if (!isSaved) return false;
    const stored = await api.item(id).catch((error) => {
      if (!(error instanceof Refusal)) throw error;
      return isConflict(error) ? null : undefined;
    });
    if (stored === undefined || version !== this.version || id !== this.id || this.sending) return false;
    const isCurrent = stored?.kind === "draft" && !stored.removed && isSame(stored.version, version);
    this.#overtaken = isCurrent ? null : version;
    if (!isCurrent) return false;
    const { to, recipients } = this.letter;
    const { offices, office_ids, audiences } = stored;
    if (to.length === offices.length && to.every((name) => recipients?.[name] === office_ids[name])) return false;
    this.letter = { ...this.letter, to: offices, recipients: office_ids, audiences };
    return true;
  }

  /** @param {Partial<Letter>} changes */
  edit(changes) {
    this.letter = { ...this.letter, ...changes };
    this.version = { editor: this.#editor, count: this.version.count + 1 };
    const save = () => ((this.#timer = undefined), this.save().catch(() => {}));
    if (JSON.stringify(this.letter).length > LONGEST_TO_OUTLIVE) save();
    else if (!this.#timer) this.#timer = setTimeout(save, SAVE_WITHIN_MS);
    this.#changed();
  }

  #changed() {
    const isUntouched = this.version.count === 0;
    if ((this.isSaved || isUntouched) && this.uploads.size === 0 && !this.sending) unfinished.delete(this);
    else unfinished.add(this);
    storeUnsaved();
    this.dispatchEvent(new Event("change"));
  }

  /** One try, which may outlive the page. */
  async put(keepalive = false) {
    const { letter, version } = this;
    const answer = await api.saveDraft(this.id, { letter, version, based_on: this.saved }, keepalive);
    this.saved = version;
    return answer;
  }

  /** Settles once the office has every word, or has refused them. */
  save() {
    this.#saving ??= this.#saveAll().finally(() => {
      this.#saving = null;
      this.#changed();
    });
    return this.#saving;
  }

  async #saveAll() {
    while (!this.isSaved) {
      try {
        const { isRemoved } = await persist(() => this.put());
        this.problem = null;
        // The removal stands, and must not take the words of someone who is still writing.
        if (isRemoved && this.isOpen) this.#fork();
      } catch (error) {
        if (!isConflict(error)) throw (this.problem = error);
        this.#fork();
      }
    }
  }

  /** Goes on as a new draft, so that neither tab's words are lost. */
  #fork() {
    [this.id, this.saved, this.#overtaken] = [randomId(), null, null];
    this.dispatchEvent(new Event("fork"));
  }

  /**
   * @param {Omit<FileEntry, "id">} file
   * @param {Content} content
   */
  attach({ name, type, bytes }, content) {
    const entry = { id: randomId(), name, type, bytes };
    this.partial.set(entry.id, 0);
    this.edit({ files: [...this.letter.files, entry] });
    const upload = this.#upload(entry, content).catch((error) => void (this.problem = error));
    this.uploads.set(
      entry.id,
      upload.finally(() => (this.uploads.delete(entry.id), this.#changed())),
    );
    this.#changed();
  }

  /** @param {string} id */
  detach(id) {
    this.partial.delete(id);
    this.edit({ files: this.letter.files.filter((file) => file.id !== id) });
  }

  /**
   * @param {FileEntry} entry
   * @param {Content} content
   */
  async #upload({ id }, content) {
    await this.save();
    let done = 0;
    for await (const stretch of content) {
      for (let start = 0; start < stretch.size; start += api.CHUNK_BYTES) {
        if (!this.partial.has(id)) return;
        // Read first: a file that has changed on disk would otherwise look like an outage.
        const chunk = new Blob([await stretch.slice(start, start + api.CHUNK_BYTES).arrayBuffer()]);
        await persist(() => api.putChunk(this.id, id, done / api.CHUNK_BYTES, chunk)).catch((error) => {
          if (this.partial.has(id)) throw error;
        });
        done += chunk.size;
        if (this.partial.has(id)) this.partial.set(id, done);
        this.#changed();
      }
    }
    this.partial.delete(id);
  }

  async #askToSend() {
    try {
      await api.send(this.id, this.version);
    } catch (error) {
      this.isHeldUp = error instanceof Outage;
      this.#changed();
      throw error;
    }
  }

  /** Waits for the files, and sends exactly the words that are here. */
  async send() {
    const id = this.id;
    this.sending = true;
    this.#changed();
    try {
      await Promise.all(this.uploads.values());
      await this.save();
      if (this.partial.size > 0 && this.problem) throw this.problem;
      if (this.id !== id) throw new Conflict();
      await persist(() => this.#askToSend());
    } catch (error) {
      // The writer hears that it has gone again already, and a second Send is then meant.
      if (error instanceof Refusal && error.code === "idempotency_conflict") this.edit({ replaces: null });
      if (!isConflict(error) && !(error instanceof Conflict)) throw error;
      const stored = await persist(() => api.item(id)).catch(() => null);
      if (this.id === id) {
        if (stored ? stored.removed && isSame(stored.version, this.version) : this.isErasedHere) throw new Discarded();
        this.#fork();
        await this.save();
      }
      throw stored?.kind === "sent" ? new SentElsewhere() : new Conflict();
    } finally {
      this.sending = false;
      this.#changed();
    }
  }
}
