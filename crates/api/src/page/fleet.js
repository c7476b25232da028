// The fleet's last day, and every office's last report, those in trouble first.

/** @import { Fleet, HeldUp, Report } from "./api.js" */
import { byId, el, redraw, say } from "./dom.js";
import { count, duration, fold, listOf, longDate, lookUp, size, words } from "./language.js";
import { linear, logarithmic, plot } from "./plot.js";

const MOST_ROWS = 100;
const MOST_RELAYS_NAMED = 12;
/** Each condition's colour, the worst first. */
const TONES = /** @type {const} */ ({
  disk_full: "bad",
  disk_failing: "bad",
  no_safe_plan: "bad",
  budget_spent: "bad",
  silent: "slow",
  never_heard: "slow",
  held_up: "slow",
  well: "good",
  revoked: "",
});

const search = byId("fleet-search", HTMLInputElement);

/** @type {Fleet} */
export const NO_FLEET = { offices: [], relays: [], day: [] };
let fleet = NO_FLEET;

/**
 * @param {Report} report
 * @returns {keyof typeof TONES}
 */
function condition({ revoked, trouble, waiting }) {
  return revoked ? "revoked" : (trouble ?? (waiting.length > 0 ? "held_up" : "well"));
}

/** @param {HeldUp} mail */
function heldUp({ to, reason, messages, waited_s }) {
  const detail = `(${count(messages)}) · ${duration(1000 * waited_s)} · ${lookUp(words.heldUpBecause, reason) ?? reason}`;
  return el("li", "", el("bdi", "", to ?? words.otherOffices), " ", el("span", "hint", detail));
}

/** @param {Fleet["day"]} day */
function plots(day) {
  const counted = /** @type {const} */ (["waiting_messages", "offices_in_trouble", "relays_down"]);
  return [
    plot(day, {
      title: words.plots.wait_ms,
      lines: [
        [({ wait_ms }) => wait_ms?.p50, "p50"],
        [({ wait_ms }) => wait_ms?.p99, "p99"],
      ],
      scaleOf: logarithmic,
      format: duration,
    }),
    ...counted.map((name) =>
      plot(day, { title: words.plots[name], lines: [[(sample) => sample[name]]], scaleOf: linear, format: count }),
    ),
  ];
}

/** @param {Fleet["relays"]} relays */
function relaysDown(relays) {
  const names = relays.filter(({ is_down }) => is_down).map(({ name, operator }) => `${name} (${operator})`);
  const more = names.length > MOST_RELAYS_NAMED ? " …" : "";
  return names.length > 0 ? words.relaysDown(listOf(names.slice(0, MOST_RELAYS_NAMED)) + more) : "";
}

/** @param {Report} report */
function row(report) {
  const { name, site, last_contact, version, undelivered, uncollected, disk_free_bytes, wait_ms, waiting } = report;
  const state = condition(report);
  const values = [
    last_contact && longDate(Date.parse(last_contact)),
    undelivered !== null && count(undelivered),
    waiting.length > 0 && el("ul", "", ...waiting.map(heldUp)),
    wait_ms && duration(wait_ms.p99),
    uncollected !== null && count(uncollected),
    disk_free_bytes !== null && size(disk_free_bytes),
    version,
  ];
  // A narrow window shows each cell under the name of its column.
  const cells = values.map((value, column) => {
    const cell = el("td", "", typeof value === "string" ? el("bdi", "", value) : value);
    cell.dataset.column = words.fleetColumns[column + 2];
    return cell;
  });
  const head = Object.assign(el("th", "", el("bdi", "", name), " ", el("bdi", "hint", site)), { scope: "row" });
  return el("tr", "", head, el("td", "", el("span", `badge ${TONES[state]}`, words.conditions[state])), ...cells);
}

export function showFleet(latest = fleet) {
  fleet = latest;
  const { offices: reports, relays, day } = fleet;
  redraw(byId("fleet-day", HTMLElement), day, () => plots(day));
  say(byId("fleet-relays", HTMLElement), relaysDown(relays));
  const found = reports.filter(({ name, site }) => fold(`${name} ${site}`).includes(fold(search.value)));
  const shown = Object.keys(TONES)
    .flatMap((state) => found.filter((report) => condition(report) === state))
    .slice(0, MOST_ROWS);
  redraw(byId("fleet-table", HTMLElement), shown, () => [
    el("thead", "", el("tr", "", ...words.fleetColumns.map((column) => el("th", "", column)))),
    el("tbody", "", ...shown.map(row)),
  ]);
  const enrolled = reports.filter(({ revoked }) => !revoked);
  const well = enrolled.filter((report) => condition(report) === "well");
  say(byId("fleet-summary", HTMLElement), words.fleetSummary(count(well.length), count(enrolled.length)));
  const more = found.length > shown.length ? words.moreOffices(count(found.length - shown.length)) : "";
  say(byId("fleet-note", HTMLElement), found.length === 0 ? words.noSuchOffice : more);
}

search.addEventListener("input", () => showFleet());
