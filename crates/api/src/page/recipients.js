// The To box: finds offices by name or place, and never guesses between two.

/** @import { Audience, Office } from "./api.js" */
/** @typedef {{ to: string[], bulletin: boolean, audiences?: Audience[], recipients?: Record<string, number> }} Choice */
/** @typedef {Choice & { label: string, hint: string, folded: string }} Option */
import { button, byId, el, panel, redraw, say } from "./dom.js";
import { count, fold, listOf, words } from "./language.js";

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
 * The office itself is offered too, for writing to a colleague.
 * @param {Office[]} all
 * @param {string} ownName
 */
export function setOffices(all, ownName) {
  const order = new Intl.Collator(undefined, { numeric: true });
  const live = all.filter(({ revoked }) => !revoked).sort((a, b) => order.compare(a.name, b.name));
  const others = live.filter(({ name }) => name !== ownName);
  [offices, audiences] = [live.map(optionFor), audiencesAmong(others)];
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
  /** @type {Map<string, Omit<Audience, "offices"> & { members: Office[] }>} */
  const found = new Map();
  for (const office of all) {
    const own = [null, ...(office.site ? [office.site] : [])].map((site) => ({ site, group: null }));
    for (const { site, group } of [...own, ...office.groups.map((group) => ({ site: null, group }))]) {
      const key = JSON.stringify([site, group?.toLowerCase()]);
      if (!found.has(key)) found.set(key, { site, group, members: [] });
      found.get(key)?.members.push(office);
    }
  }
  return [...found.values()];
}

/** @param {Omit<Audience, "offices">} audience */
function labelOf({ site, group }) {
  if (group) return words.allOfficesOf(group);
  return site ? words.allOfficesAt(site) : words.allOffices;
}

/**
 * @param {Choice} choice
 * @param {(choice: Choice) => void} listener
 */
export function setRecipients(choice, listener) {
  [onChange, input.value, active, isOpen] = [listener, "", -1, false];
  showChosen(choice);
}

/** @param {Choice} choice */
export function showChosen({ to, bulletin, audiences, recipients }) {
  chosen = { to, bulletin, audiences, recipients };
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
  const named = audiences
    .filter(({ members }) => members.length > 1)
    .map((audience) => ({ ...audience, folded: fold(`${labelOf(audience)} ${words.bulletin}`) }));
  return matching(named)
    .slice(0, MOST_BULLETINS)
    .map(({ site, group, members, folded }) => ({
      to: members.map(({ name }) => name),
      recipients: Object.fromEntries(members.map(({ name, id }) => [name, id])),
      bulletin: true,
      audiences: [{ site, group, offices: members.map(({ id }) => id) }],
      label: labelOf({ site, group }),
      hint: words.bulletinTo(count(members.length)),
      folded,
    }));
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
function add(option) {
  // An office that is chosen by name gets the letter even if it leaves its group.
  const byName = new Set([chosen, option].flatMap(chosenByName));
  const all = [...(chosen.audiences ?? []), ...(option.audiences ?? [])];
  choose({
    to: [...new Set([...chosen.to, ...option.to])],
    bulletin: option.bulletin || chosen.bulletin,
    audiences: all.map((each) => ({ ...each, offices: each.offices.filter((id) => !byName.has(id)) })),
    recipients: option.recipients,
  });
}

/** @param {Choice} choice */
function chosenByName({ to, recipients, audiences = [] }) {
  const implied = new Set(audiences.flatMap(({ offices }) => offices));
  return to.flatMap((name) => recipients?.[name] ?? []).filter((id) => !implied.has(id));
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
  const { to, bulletin, audiences = [] } = chosen;
  if (!bulletin) return to.map((name, place) => chip(name, [...to.slice(0, place), ...to.slice(place + 1)]));
  return [
    chip([words.bulletinTo(count(to.length)), ...new Set(audiences.map(labelOf))].join(" · "), []),
    el("li", "", panel("chosen offices", words.whichOffices, el("p", "", listOf(to)))),
  ];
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
  // Once it has come, the list has at least this office.
  if (offices.length === 0) return words.noListOfOffices;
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
