// Every office's last report, those in trouble first.

/** @import { Report } from "./api.js" */
import { byId, el, redraw, say } from "./dom.js";
import { count, fold, longDate, size, words } from "./language.js";

const MOST_ROWS = 100;
/** Each condition's colour, the worst first. */
const TONES = /** @type {const} */ ({
  disk_full: "bad",
  disk_failing: "bad",
  no_safe_plan: "bad",
  budget_spent: "bad",
  silent: "slow",
  never_heard: "slow",
  well: "good",
  revoked: "",
});

const search = byId("fleet-search", HTMLInputElement);

/** @type {Report[]} */
let reports = [];

/**
 * @param {Report} report
 * @returns {keyof typeof TONES}
 */
function condition({ revoked, trouble }) {
  return revoked ? "revoked" : (trouble ?? "well");
}

/** @param {Report} report */
function row(report) {
  const { name, site, last_contact, version, undelivered, uncollected, disk_free_bytes } = report;
  const state = condition(report);
  const values = [
    last_contact && longDate(Date.parse(last_contact)),
    undelivered !== null && count(undelivered),
    uncollected !== null && count(uncollected),
    disk_free_bytes !== null && size(disk_free_bytes),
    version,
  ];
  // A narrow window shows each cell under the name of its column.
  const cells = values.map((value, column) => {
    const cell = el("td", "", value && el("bdi", "", value));
    cell.dataset.column = words.fleetColumns[column + 2];
    return cell;
  });
  const head = Object.assign(el("th", "", el("bdi", "", name), " ", el("bdi", "hint", site)), { scope: "row" });
  return el("tr", "", head, el("td", "", el("span", `badge ${TONES[state]}`, words.conditions[state])), ...cells);
}

export function showFleet(latest = reports) {
  reports = latest;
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
