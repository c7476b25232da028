// The To box: finds offices by name or place, and never guesses between two.

/** @import { Office } from "./api.js" */
/** @typedef {{ to: string[], bulletin: boolean, recipients?: Record<string, number> }} Choice */
/** @typedef {Choice & { label: string, hint: string, folded: string }} Option */
import { button, byId, el, redraw, say } from "./dom.js";
import { count, fold, words } from "./language.js";

const MOST_OFFICES = 8;
const MOST_GROUPS = 2;

const input = byId("to", HTMLInputElement);
const listbox = byId("matches", HTMLElement);

/** @type {Option[]} */
let offices = [];
/** @type {Choice} */
let chosen = { to: [], bulletin: false };
/** The option that the arrow keys have reached, if any. */
let active = -1;
let isOpen = false;
/** @type {(choice: Choice) => void} */
let onChange = () => {};

/**
 * @param {Office[]} all
 * @param {string} ownName
 */
export function setOffices(all, ownName) {
  const order = new Intl.Collator(undefined, { numeric: true });
  offices = all
    .filter(({ name, revoked }) => name !== ownName && !revoked)
    .map(({ id, name, site }) => ({
      to: [name],
      recipients: { [name]: id },
      bulletin: false,
      label: name,
      hint: site,
      folded: `${fold(name)} ${fold(site)}`,
    }))
    .sort((a, b) => order.compare(a.label, b.label));
  drawRecipients();
}

/**
 * @param {Choice} choice
 * @param {(choice: Choice) => void} listener
 */
export function setRecipients({ to, bulletin, recipients }, listener) {
  [chosen, onChange, input.value, active, isOpen] = [{ to, bulletin, recipients }, listener, "", -1, false];
  drawRecipients();
}

/** Whether the box holds words that are not yet a choice. */
export function hasUnchosenText() {
  return input.value.trim() !== "";
}

/**
 * Offices that are chosen stay among the matches, or else the same words would come to mean another.
 * @param {Option[]} options
 */
function matching(options) {
  const terms = input.value.split(/\s+/).map(fold);
  const found = options.filter(({ folded }) => terms.every((term) => folded.includes(term)));
  const exact = found.filter(({ folded }) => folded.startsWith(`${terms.join("")} `));
  return [...new Set([...exact, ...found])];
}

/**
 * The audiences of a bulletin: all offices, and those of each site.
 * @returns {Option[]}
 */
function groups() {
  const sites = [...new Set(offices.map(({ hint }) => hint).filter(Boolean))];
  const named = [null, ...sites].map((site) => {
    const label = site === null ? words.allOffices : words.allOfficesAt(site);
    return { to: [], bulletin: true, label, hint: site ?? "", folded: fold(`${label} ${words.bulletin}`) };
  });
  return matching(named)
    .slice(0, MOST_GROUPS)
    .map((group) => {
      const all = offices.filter(({ hint }) => !group.hint || hint === group.hint);
      const to = all.map(({ label }) => label);
      const recipients = Object.fromEntries(all.flatMap((each) => Object.entries(each.recipients ?? {})));
      return { ...group, to, recipients, hint: words.bulletinTo(count(to.length)) };
    })
    .filter(({ to }) => to.length > 1);
}

function shownOptions() {
  return isOpen ? [...matching(offices).slice(0, MOST_OFFICES), ...groups()] : [];
}

/** @param {Choice} choice */
function choose(choice) {
  setRecipients({ ...choice, recipients: { ...chosen.recipients, ...choice.recipients } }, onChange);
  onChange(chosen);
}

/** @param {Option} option */
function add({ to, bulletin, recipients }) {
  choose({ to: [...new Set([...chosen.to, ...to])], bulletin: bulletin || chosen.bulletin, recipients });
}

/** The one office whose whole name has been typed. */
function exactMatch() {
  const named = offices.filter(({ label }) => fold(label) === fold(input.value));
  return named.length === 1 && fold(input.value) ? named[0] : undefined;
}

export function chooseExactName() {
  const office = exactMatch();
  if (office) add(office);
}

/** What Enter takes if the arrow keys have not been used. A bulletin is never chosen so lightly. */
function soleMatch() {
  const [only, ...others] = [...matching(offices), ...groups()];
  return fold(input.value) && others.length === 0 && !only?.bulletin ? only : undefined;
}

/**
 * @param {string} label
 * @param {string[]} others Those that stay if it is left out.
 */
function chip(label, others) {
  const drop = button(label, "×", () => (choose({ to: others, bulletin: false }), input.focus()), "quiet");
  drop.ariaLabel = words.leaveOut(label);
  return el("li", "chip", el("bdi", "", label), drop);
}

function chips() {
  const { to, bulletin } = chosen;
  if (bulletin) return [chip(words.bulletinTo(count(to.length)), [])];
  return to.map((name, place) => chip(name, [...to.slice(0, place), ...to.slice(place + 1)]));
}

/**
 * @param {Option} option
 * @param {number} place
 */
function optionRow(option, place) {
  const row = el("li", "", el("bdi", "", option.label), " ", el("bdi", "hint", option.hint));
  Object.assign(row, { id: `match-${place}`, role: "option", ariaSelected: String(place === active) });
  row.addEventListener("mousedown", (event) => event.preventDefault());
  row.addEventListener("click", () => add(option));
  return row;
}

function note() {
  const hidden = matching(offices).length - MOST_OFFICES;
  if (!isOpen) return "";
  if (hidden > 0) return words.moreOffices(count(hidden));
  return hasUnchosenText() && shownOptions().length === 0 ? words.noSuchOffice : "";
}

export function drawRecipients() {
  const shown = shownOptions();
  redraw(byId("chosen", HTMLElement), chosen, chips);
  redraw(listbox, [shown, active], () => shown.map(optionRow));
  listbox.hidden = shown.length === 0;
  input.ariaExpanded = String(shown.length > 0);
  input.setAttribute("aria-activedescendant", shown[active] ? `match-${active}` : "");
  say(byId("match-note", HTMLElement), note());
}

/** @param {boolean} open */
function reveal(open) {
  [isOpen, active] = [open, -1];
  drawRecipients();
}

/** @param {string} text */
export function typeName(text) {
  input.value = text;
  reveal(true);
}

input.addEventListener("input", () => reveal(true));
input.addEventListener("click", () => reveal(true));
input.addEventListener("blur", () => {
  // A name that was interrupted by another window may be the start of a longer one.
  if (document.activeElement !== input) chooseExactName();
  reveal(false);
});
input.addEventListener("keydown", (event) => {
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  const named = shownOptions()[active] ?? exactMatch();
  if (event.key === "Tab" && named) return add(named);
  const pick = named ?? soleMatch();
  if (step) {
    isOpen = true;
    active = Math.max(0, Math.min(active + step, shownOptions().length - 1));
    drawRecipients();
  } else if (event.key === "Enter" && pick && !event.isComposing) add(pick);
  else if (event.key === "Escape") reveal(false);
  else return;
  event.preventDefault();
});
