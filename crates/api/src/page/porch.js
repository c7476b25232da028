// The page of an office that cannot run yet: it joins with an invitation, or takes the passphrase.
//
// Each request carries all that was entered, so the office may restart in between. Nothing of it is stored.

/** @typedef {{ step: "invitation" | "new_passphrase" | "passphrase" | "open" } | { step: "waiting", code: string }
 *   | { step: "joined", office: string, network: string, token: string }
 *   | { step: "problem", kind: string, message: string, may_pass: boolean }} Step */
import { signIn } from "./connection.js";
import { byId, say } from "./dom.js";
import { applyLanguage, lookUp } from "./language.js";
import languages from "./words/porch.js";

const SHORTEST_PAUSE_MS = 1000;
const LONGEST_PAUSE_MS = 30_000;
const START_PAUSE_MS = 250;
const START_TRIES = 40;

const language = byId("language", HTMLSelectElement);
const problem = byId("problem", HTMLElement);
const cards = [...document.querySelectorAll("main > *")].filter((card) => card instanceof HTMLElement);
/** Once this page has given the passphrase, the office knows it by this. */
const visitor = crypto.getRandomValues(new Uint32Array(4)).join("-");

let words = languages.en;
/** @type {{ invitation?: string, user?: string, proxy?: string, token?: string }} */
let entered = {};
let shown = "";
let shownSince = Date.now();
/** Counts requests, so that a slow answer never replaces a later one. */
let latest = 0;

function translate() {
  applyLanguage();
  language.value = document.documentElement.lang;
  words = lookUp(languages, language.value) ?? languages.en;
  for (const element of document.querySelectorAll("[data-word]")) {
    element.textContent = lookUp(words, element.getAttribute("data-word")) ?? "";
  }
}

/** @param {string} step */
function show(step) {
  if (step === shown) return;
  [shown, shownSince] = [step, Date.now()];
  for (const card of cards) card.hidden = card.id !== step;
  const card = byId(step, HTMLElement);
  (card.querySelector("input") ?? card.querySelector("button") ?? card).focus();
}

/** @param {number} ms */
function pause(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/**
 * @param {object} secrets
 * @returns {Promise<Step>}
 */
async function ask(secrets) {
  try {
    const body = JSON.stringify({ visitor, ...entered, ...secrets });
    const response = await fetch("porch", { method: "POST", headers: { "Content-Type": "application/json" }, body });
    // Only the running office does not know this path.
    if ([401, 404].includes(response.status)) return { step: "open" };
    const answer = await response.json();
    if (response.ok) return answer;
    return { step: "problem", kind: "other", message: answer.message, may_pass: answer.error === "busy" };
  } catch {
    return { step: "problem", kind: "silent", message: "", may_pass: true };
  }
}

/** The staff page takes over a session only across a reload. */
async function enter() {
  const isRunning = async () => (await fetch("healthz").catch(() => null))?.ok;
  // A member that has no majority is never healthy, and its page says so.
  for (let tries = 0; tries < START_TRIES && !(await isRunning()); tries++) await pause(START_PAUSE_MS);
  if (entered.token) await signIn(entered.token).catch(() => {});
  location.reload();
}

/** Goes on until the next step is a person's. */
async function advance(secrets = {}) {
  for (const ticket = ++latest; ticket === latest;) {
    const answer = await ask(secrets);
    if (ticket !== latest) return;
    if (answer.step === "open") return enter();
    if (answer.step === "problem") {
      const own = lookUp(words, answer.kind);
      say(problem, answer.kind === "unreachable" ? `${own}\n${answer.message}` : (own ?? answer.message));
      if (!answer.may_pass) return show(shown === "waiting" || !shown ? "invitation" : shown);
    } else {
      say(problem, "");
      if (answer.step === "joined") {
        say(byId("membership", HTMLElement), `${answer.office} · ${answer.network}`);
        say(byId("link", HTMLElement), answer.token);
      }
      if (answer.step === "waiting") say(byId("code", HTMLElement), answer.code);
      show(answer.step);
      if (answer.step !== "waiting") return;
      secrets = {};
    }
    await pause(Math.min(Math.max((Date.now() - shownSince) / 10, SHORTEST_PAUSE_MS), LONGEST_PAUSE_MS));
  }
}

/** @param {string} id */
function valueOf(id) {
  return byId(id, HTMLInputElement).value;
}

/**
 * @param {string} id
 * @param {(form: HTMLFormElement) => unknown} action
 */
function onSubmit(id, action) {
  const form = byId(id, HTMLFormElement);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    action(form);
  });
}

onSubmit("invitation", () => {
  const [invitation, user, proxy] = ["line", "user", "proxy"].map((id) => valueOf(id).trim() || undefined);
  entered = { invitation, user, proxy };
  advance();
});
onSubmit("new_passphrase", (form) => {
  if (valueOf("chosen") !== valueOf("again")) say(problem, words.differ);
  else advance({ new_passphrase: valueOf("chosen") });
  form.reset();
});
onSubmit("passphrase", (form) => {
  advance({ passphrase: valueOf("secret") });
  form.reset();
});
onSubmit("joined", () => {
  entered.token = byId("link", HTMLElement).textContent;
  advance();
});
language.addEventListener("change", () => {
  localStorage.setItem("language", language.value);
  translate();
});
translate();
advance();
