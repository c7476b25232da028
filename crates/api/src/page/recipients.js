// The To box: finds offices by name or place, and never guesses between two.

/** @import { Office } from "./api.js" */
/** @typedef {{ to: string[], bulletin: boolean, recipients?: Record<string, number> }} Choice */
/** @typedef {Choice & { label: string, hint: string, folded: string }} Option */
import { button, byId, el, redraw, say } from "./dom.js";
import { count, fold, words } from "./language.js";

const MOST_OFFICES = 8;
const MOST_BULLETINS = 2;

const input = byId("to", HTMLInputElement);
const listbox = byId("matches", HTMLElement);

/** @type {Option[]} */
let offices = [];
/** @type {ReturnType<typeof audiencesAmong>} */
let audiences = [];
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
 * @param {boolean} withOwn For writing to a colleague.
 */
export function setOffices(all, ownName, withOwn) {
  const order = new Intl.Collator(undefined, { numeric: true });
  const live = all.filter(({ revoked }) => !revoked).sort((a, b) => order.compare(a.name, b.name));
  const others = live.filter(({ name }) => name !== ownName);
  [offices, audiences] = [(withOwn ? live : others).map(optionFor), audiencesAmong(others)];
  drawRecipients();
}

/** @param {Office} office */
function optionFor({ id, name, site }) {
  const folded = `${fold(name)} ${fold(site)}`;
  return { to: [name], recipients: { [name]: id }, bulletin: false, label: name, hint: site, folded };
}

/**
 * Whom a bulletin can go to: all offices, and those of each site and each group.
 * @param {Office[]} all
 */
function audiencesAmong(all) {
  const found = new Map([["all", { label: () => words.allOffices, members: all }]]);
  for (const office of all) {
    const { site, groups } = office;
    const own = groups.map((group) => ({
      key: `group ${group.toLowerCase()}`,
      label: () => words.allOfficesOf(group),
    }));
    if (site) own.unshift({ key: `site ${site}`, label: () => words.allOfficesAt(site) });
    for (const { key, label } of own) {
      if (!found.has(key)) found.set(key, { label, members: [] });
      found.get(key)?.members.push(office);
    }
  }
  return [...found.values()];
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
 * @template {{ folded: string }} Named
 * @param {Named[]} options
 */
function matching(options) {
  const terms = input.value.split(/\s+/).map(fold);
  const found = options.filter(({ folded }) => terms.every((term) => folded.includes(term)));
  const exact = found.filter(({ folded }) => folded.startsWith(`${terms.join("")} `));
  return [...new Set([...exact, ...found])];
}

/** @returns {Option[]} */
function bulletins() {
  const named = audiences.map(({ label, members }) => ({
    label: label(),
    members,
    folded: fold(`${label()} ${words.bulletin}`),
  }));
  return matching(named)
    .slice(0, MOST_BULLETINS)
    .map(({ label, members, folded }) => {
      const recipients = Object.fromEntries(members.map(({ name, id }) => [name, id]));
      const to = [...new Set(members.map(({ name }) => name))];
      return { to, recipients, bulletin: true, label, folded, hint: words.bulletinTo(count(to.length)) };
    })
    .filter(({ to }) => to.length > 1);
}

function shownOptions() {
  return isOpen ? [...matching(offices).slice(0, MOST_OFFICES), ...bulletins()] : [];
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
  const [only, ...others] = [...matching(offices), ...bulletins()];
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
