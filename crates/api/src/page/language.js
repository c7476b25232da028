// The chosen language: its words, and its way of writing sizes and dates.

import ar from "./words/ar.js";
import en from "./words/en.js";
import es from "./words/es.js";
import fr from "./words/fr.js";

/** @typedef {typeof en} Words */

/** @type {Record<string, Words>} */
const LANGUAGES = { en, fr, es, ar };

export let words = en;
let locale = "en";

/**
 * Looks up a code that a later office might add to.
 * @template T
 * @param {Record<string, T>} table
 * @param {string | null | undefined} code
 */
export function lookUp(table, code) {
  return code && Object.hasOwn(table, code) ? table[code] : undefined;
}

/** Sets the language to the one last chosen, or else the browser's, and translates the fixed text. */
export function applyLanguage() {
  const wanted = [localStorage.getItem("language") ?? "", ...navigator.languages];
  const code = wanted.map((tag) => tag.slice(0, 2)).find((each) => lookUp(LANGUAGES, each)) ?? "en";
  words = LANGUAGES[code] ?? en;
  locale = navigator.languages.find((tag) => tag.startsWith(code)) ?? code;
  Object.assign(document.documentElement, { lang: code, dir: code === "ar" ? "rtl" : "ltr" });
  for (const element of document.querySelectorAll("[data-text], [data-label], [data-hint]")) {
    const { text, label, hint } = /** @type {HTMLElement} */ (element).dataset;
    if (text) element.textContent = fixed(text);
    if (label) element.ariaLabel = fixed(label);
    if (hint) element.setAttribute("placeholder", fixed(hint));
  }
}

/** @param {string} key */
function fixed(key) {
  const text = lookUp(/** @type {Record<string, unknown>} */ (words), key);
  if (typeof text !== "string") throw new Error(`There are no words for ${key}.`);
  return text;
}

/** @param {number} value */
export function count(value) {
  return value.toLocaleString(locale);
}

/** @param {number} bytes */
export function size(bytes) {
  const units = ["byte", "kilobyte", "megabyte", "gigabyte"];
  const step = Math.min(Math.floor(Math.log2(bytes || 1) / 10), units.length - 1);
  const unitDisplay = step === 0 ? "long" : "short";
  const style = /** @type {const} */ ({ style: "unit", unit: units[step], unitDisplay });
  return (bytes / 1024 ** step).toLocaleString(locale, { ...style, maximumFractionDigits: step > 1 ? 1 : 0 });
}

/** Each with the least that it is used for, and its length in milliseconds. */
const TIME_UNITS = /** @type {const} */ ([
  ["day", 2, 86_400_000],
  ["hour", 2, 3_600_000],
  ["minute", 2, 60_000],
  ["second", 1, 1000],
]);

/** @param {number} ms */
export function duration(ms) {
  const [unit, , length] = TIME_UNITS.find(([, least, each]) => ms >= least * each) ?? ["millisecond", 0, 1];
  return (ms / length).toLocaleString(locale, { style: "unit", unit, maximumSignificantDigits: 2 });
}

/** @param {number} ms */
export function timeOfDay(ms) {
  return new Date(ms).toLocaleTimeString(locale, { timeStyle: "short" });
}

/** @param {number} ms */
export function longDate(ms) {
  return new Date(ms).toLocaleString(locale, { dateStyle: "medium", timeStyle: "short" });
}

/** @param {number} ms */
export function shortDate(ms) {
  const [date, now] = [new Date(ms), new Date()];
  if (date.toDateString() === now.toDateString()) return date.toLocaleTimeString(locale, { timeStyle: "short" });
  const year = date.getFullYear() === now.getFullYear() ? undefined : "numeric";
  return date.toLocaleDateString(locale, { year, month: "short", day: "numeric" });
}

/** @param {string[]} names */
export function listOf(names) {
  return new Intl.ListFormat(locale, { style: "short" }).format(names);
}

/**
 * The names, or their number if they are many.
 * @param {string[]} names
 */
export function someOf(names, total = names.length) {
  return total > 5 ? words.officeCount(count(total)) : listOf(names);
}

/**
 * Marks that reverse the writing direction could make a program's name look like a photo's.
 * @param {string} name
 */
export function plainName(name) {
  return name.replace(/[\p{Cc}\p{Bidi_Control}]/gu, "_");
}

/**
 * The office comes first: the author is only its word, and must not pass for another office.
 * @param {{ offices: string[], author: string | null }} item
 */
export function senderOf({ offices, author }) {
  return author ? `${listOf(offices)} (${plainName(author)})` : listOf(offices);
}

/**
 * A subject keeps the marks that mixed scripts need. It loses only those that would show its letters backward.
 * @param {string} subject
 */
export function plainSubject(subject) {
  return subject.replace(/[\p{Cc}\u202d\u202e]/gu, "_");
}

/**
 * Ignores letter case, accents, spaces and punctuation.
 * @param {string} text
 */
export function fold(text) {
  return text
    .normalize("NFKD")
    .replace(/[^\p{L}\p{N}]|\p{Lm}/gu, "")
    .toLowerCase();
}

/**
 * A browser takes minutes to lay out one enormous word.
 * @param {string} text
 */
export function breakLongWords(text) {
  return text.replace(/[^ \n]+/g, (word) => word.replace(/.{2000}(?=.)/gsuy, "$&\n"));
}
