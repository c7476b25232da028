export const UNAVAILABLE = "unavailable";

/** `code` is the API's, or `unavailable` if no member gave an answer in time. `status` is then 0. */
export class OfficeError extends Error {
  /** @param {string} code @param {string} text @param {number} status @param {string} [key] */
  constructor(code, text, status = 0, key) {
    super(`${code}: ${text}`);
    this.code = code;
    this.text = text;
    this.status = status;
    /** Of a send. A repeat under this key makes no second message. */
    this.key = key;
  }

  /** A later try may succeed. */
  get isPassing() {
    return this.code === UNAVAILABLE || this.status >= 500;
  }
}

/** A handler throws it to turn a message down, and its sender sees the text. `request` then throws it too. */
export class Rejected extends Error {
  /** As much as the office takes, on one line. */
  get reason() {
    const line = this.message.replace(/\p{Cc}/gu, " ");
    return line.slice(0, new TextEncoder().encodeInto(line, new Uint8Array(255)).read).trim() || "rejected";
  }
}
