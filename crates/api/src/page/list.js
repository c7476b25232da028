// The list of a folder: search, filters, pages and the selection.

/** @import { Folder, Item, Listing } from "./api.js" */
import { askToErase, markRead, remove, restore } from "./actions.js";
import { button, byId, el, redraw, say } from "./dom.js";
import { fileName } from "./files.js";
import { count, longDate, plainName, plainSubject, senderOf, shortDate, size, someOf, words } from "./language.js";
import { current, go, refresh } from "./route.js";
import { isUnderWay, stateBadge } from "./states.js";

const TYPING_PAUSE_MS = 200;
/** @type {Record<Folder, ("unread" | "failed" | "urgent" | "files")[]>} */
const FILTERS = { inbox: ["unread", "urgent", "files"], sent: ["failed", "urgent", "files"], drafts: [], removed: [] };

const rows = byId("rows", HTMLElement);
const search = byId("search", HTMLInputElement);
const sender = byId("sender", HTMLInputElement);
const selectAll = byId("select-all", HTMLInputElement);

/** @type {Folder} */
let folder = "inbox";
let only = "";
/** The cursors of the pages that lead to this one. @type {string[]} */
let trail = [];
/** @type {Listing | null} */
let listing = null;
/** @type {Set<string>} */
const selected = new Set();
/** The one row that Tab stops at. */
let cursor = "";
/** Set until the pause after a key, which starts the list anew. @type {ReturnType<typeof setTimeout> | undefined} */
let typing;

export function query() {
  return { folder, search: search.value.trim(), from: sender.value.trim(), only, before: trail.at(-1) ?? "" };
}

/**
 * Shows a folder from its start, with no search or filter that could hide something.
 * @param {Folder} next
 */
export function openFolder(next) {
  [folder, only, search.value, sender.value, listing] = [next, "", "", "", null];
  sender.hidden = folder !== "inbox";
  turnTo([]);
}

/** @param {string[]} pages */
function turnTo(pages) {
  trail = pages;
  selected.clear();
  rows.scrollTop = 0;
  draw();
  refresh();
}

/** @param {Listing} latest */
export function showListing(latest) {
  if (typing) return;
  listing = latest;
  for (const id of selected) if (!latest.items.some((item) => item.id === id)) selected.delete(id);
  if (latest.items.length === 0 && trail.length > 0) turnTo(trail.slice(0, -1));
  draw();
}

/** @param {Item} item */
export function title({ subject, kind, files, bytes }) {
  if (subject) return plainSubject(subject);
  if (files[0]?.name) return fileName(files[0]);
  return kind === "sent_by_program" ? words.byProgram(size(bytes)) : words.noSubject;
}

/** @param {Item} item */
export function tags({ urgent, bulletin, channel }) {
  return [
    bulletin && el("span", "badge", words.bulletin),
    urgent && el("span", "badge urgent", words.urgent),
    channel && el("bdi", "badge", plainName(channel)),
  ];
}

/** @param {Item} item */
function row(item) {
  const { id, kind, offices, files, at_ms } = item;
  const names =
    kind === "received" ? senderOf(item) : words.toOffices(someOf(offices, item.office_count) || words.nobodyYet);
  const link = el(
    "a",
    "summary",
    item.unread && el("span", "unseen", `${words.only.unread}: `),
    el("span", "who", el("bdi", "", names)),
    at_ms !== null && Object.assign(el("time", "", shortDate(at_ms)), { title: longDate(at_ms) }),
    el("span", "subject", el("bdi", "", title(item))),
    item.text && el("span", "preview", el("bdi", "", item.text)),
    el(
      "span",
      "tags",
      ...tags(item),
      files.length > 0 && el("span", "badge", words.fileCount(count(files.length))),
      kind === "draft" && files.some(({ whole }) => !whole) && el("span", "badge slow", words.cutShort),
      item.sender_revoked && el("span", "badge bad", words.conditions.revoked),
      item.incomplete && el("span", "badge slow", words.incomplete),
      stateBadge(item.deliveries),
    ),
  );
  const tabIndex = id === cursor ? 0 : -1;
  Object.assign(link, { href: `#${folder}`, tabIndex, ariaCurrent: id === current().id ? "true" : null });
  link.dataset.key = id;
  link.addEventListener("click", (event) => {
    event.preventDefault();
    cursor = id;
    go(kind === "draft" && !item.removed ? "write" : folder, id);
  });
  const box = Object.assign(el("input"), { type: "checkbox", tabIndex: -1, checked: selected.has(id) });
  box.ariaLabel = words.select(title(item));
  box.dataset.key = `select ${id}`;
  box.addEventListener("change", () => toggle(id));
  const marks = [item.unread && "unread", item.urgent && "urgent"].filter(Boolean).join(" ");
  return el("li", marks, el("label", "pick", isSelectable(item) && box), link);
}

/** @param {Item} item */
function isSelectable({ kind, deliveries }) {
  return kind !== "sent_by_program" && !deliveries.some(isUnderWay);
}

function selectable() {
  return (listing?.items ?? []).filter(isSelectable).map(({ id }) => id);
}

/** @param {string} id */
function toggle(id) {
  if (!selected.delete(id) && selectable().includes(id)) selected.add(id);
  cursor = id;
  draw();
}

/** @param {(items: Item[]) => unknown} action */
function withSelection(action) {
  return () => {
    const items = (listing?.items ?? []).filter(({ id }) => selected.has(id));
    selected.clear();
    draw();
    focusList();
    action(items);
  };
}

function selectionTools() {
  if (folder === "removed") {
    return [
      button("restore", words.restore, withSelection(restore)),
      button("erase", words.eraseNow, withSelection(askToErase)),
    ];
  }
  const read = withSelection((items) => markRead(items, true));
  return [
    button("remove", words.remove, withSelection(remove)),
    folder === "inbox" && button("read", words.markRead, read),
  ];
}

function filters() {
  return FILTERS[folder].map((name) => {
    const choose = () => ((only = only === name ? "" : name), turnTo([]));
    return Object.assign(button(name, words.only[name], choose, "chip"), { ariaPressed: String(only === name) });
  });
}

function pager() {
  const older = listing?.older;
  if (!older && trail.length === 0) return [];
  const back = button("newer", words.newer, () => trail.length > 0 && turnTo(trail.slice(0, -1)));
  const next = button("older", words.older, () => older && older !== trail.at(-1) && turnTo([...trail, older]));
  // A disabled button would drop the focus.
  [back.ariaDisabled, next.ariaDisabled] = [String(trail.length === 0), String(!older)];
  return [back, el("span", "hint", words.page(count(trail.length + 1))), next];
}

function emptyNote() {
  if (!listing) return "";
  if (listing.indexing) return words.indexing;
  if (listing.items.length > 0) return "";
  return query().search || query().from || only ? words.noMatch : words.empty[folder];
}

export function draw() {
  const items = listing?.items ?? [];
  const hadFocus = rows.contains(document.activeElement);
  if (listing && !items.some(({ id }) => id === cursor)) cursor = neighbour(items);
  // A row gives only the time if its date is today.
  const today = new Date().toDateString();
  redraw(rows, [items, [...selected], cursor, current().id, today], () => items.map(row));
  if (hadFocus && !rows.contains(document.activeElement)) focusList();
  const tools = selected.size > 0 ? selectionTools : filters;
  redraw(byId("tools", HTMLElement), [folder, only, selected.size > 0], tools);
  redraw(byId("pager", HTMLElement), [trail, listing?.older], pager);
  say(byId("folder-name", HTMLElement), words[folder]);
  say(byId("list-note", HTMLElement), emptyNote());
  selectAll.checked = selected.size > 0 && selected.size === selectable().length;
  selectAll.indeterminate = selected.size > 0 && !selectAll.checked;
}

function links() {
  return [...rows.querySelectorAll("a")];
}

/**
 * The item that takes the place of the row at the cursor.
 * @param {Item[]} items
 */
function neighbour(items) {
  const ids = links().map((link) => link.dataset.key ?? "");
  const place = Math.max(ids.indexOf(cursor), 0);
  const near = [...ids.slice(place), ...ids.slice(0, place).reverse()];
  return near.find((id) => items.some((item) => item.id === id)) ?? items[0]?.id ?? "";
}

export function focusList() {
  (links().find((link) => link.dataset.key === cursor) ?? byId("list", HTMLElement)).focus();
}

rows.addEventListener("keydown", (event) => {
  const ids = links().map((link) => link.dataset.key);
  const place = ids.indexOf(cursor);
  const next = { ArrowDown: ids[place + 1], ArrowUp: ids[place - 1], Home: ids[0], End: ids.at(-1) }[event.key];
  if (next) cursor = next;
  else if (event.key === " " && event.target instanceof HTMLAnchorElement) toggle(cursor);
  else return;
  event.preventDefault();
  draw();
  focusList();
});

selectAll.addEventListener("change", () => {
  selected.clear();
  if (selectAll.checked) selectable().forEach((id) => selected.add(id));
  draw();
});

for (const field of [search, sender]) {
  field.addEventListener("input", () => {
    clearTimeout(typing);
    typing = setTimeout(() => ((typing = undefined), (listing = null), turnTo([])), TYPING_PAUSE_MS);
  });
}
