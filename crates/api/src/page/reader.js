// One open message: received, sent or removed.

/** @import { Attachment, Delivery, Item } from "./api.js" */
import { askToErase, cancel, change, markRead, remove, restore } from "./actions.js";
import * as api from "./api.js";
import { forward, reply, sendAgain } from "./compose.js";
import { button, byId, el, panel, progressBar, redraw } from "./dom.js";
import { fileName, saveAs, saveFile } from "./files.js";
import { breakLongWords, count, listOf, longDate, plainName, senderOf, size, someOf, words } from "./language.js";
import { tags, title } from "./list.js";
import { picture } from "./picture.js";
import { current, go } from "./route.js";
import { explanation, hasArrived, hasFailed, isUnderWay, stateBadge } from "./states.js";

const reader = byId("reader", HTMLElement);

/** Closes the message and opens no other, so that a second click can fall on nothing. */
function close() {
  go(current().view, null, { replace: true });
}

/**
 * @param {Item} item
 * @param {boolean} maySend
 */
function actions(item, maySend) {
  const { id, kind, deliveries, version } = item;
  if (item.removed) {
    return [
      button("restore", words.restore, () => (close(), restore([item])), "primary"),
      button("erase", words.eraseNow, () => askToErase([item])),
    ];
  }
  const hasCopy = kind !== "sent_by_program";
  const isInterrupted = deliveries.some(({ state }) => state === "interrupted");
  const failedFor = deliveries.filter((each) => hasFailed(each) && !each.sent_again).flatMap(({ to }) => to);
  const mayCancel = deliveries.some((delivery) => isUnderWay(delivery) && delivery.state !== "accepting");
  const maySendAgain = hasCopy && !isInterrupted && failedFor.length > 0;
  const resume = () => version && change(() => api.send(id, version));
  const whenSending = [
    kind === "received" && button("reply", words.reply, () => reply(item), "primary"),
    isInterrupted && button("resume", words.sendRest, resume, "primary"),
    maySendAgain && button("again", words.sendAgain, () => sendAgain(item, failedFor), "primary"),
    hasCopy && button("forward", words.forward, () => forward(item)),
    mayCancel && button("cancel", words.cancel, () => cancel(id)),
  ];
  return [
    ...(maySend ? whenSending : []),
    kind === "received" && button("unread", words.markUnread, () => (close(), markRead([item], false))),
    item.failed && button("dismiss", words.dismissFailure, () => markRead([item], true)),
    hasCopy && !deliveries.some(isUnderWay) && button("remove", words.remove, () => (close(), remove([item]))),
  ];
}

/** @param {Item} item */
function facts(item) {
  const { kind, offices, at_ms, sent_at_ms } = item;
  const received = kind === "received";
  const rows = [
    received ? [words.from, senderOf(item)] : [words.to, someOf(offices)],
    [words.sentAt, sent_at_ms && longDate(sent_at_ms)],
    [words.receivedAt, received && at_ms && longDate(at_ms)],
    // The prefix keeps a field named "from" from passing for the sender.
    ...Object.entries(item.meta)
      .filter(([name]) => name !== "reply-to-author")
      .map(([name, value]) => [`Meta-${name}`, plainName(value)]),
  ];
  const entries = rows.flatMap(([name, value]) => (value ? [el("dt", "", `${name}`), el("dd", "", `${value}`)] : []));
  return el("dl", "facts", ...entries);
}

/** @param {Item} item */
function warnings({ sender_revoked, maybe_repeated, incomplete, parts, parts_here, damaged, removed, erased_at_ms }) {
  const sentences = [
    sender_revoked && words.senderRevoked,
    maybe_repeated && words.maybeRepeated,
    incomplete && words.stillArriving(count(parts_here), count(parts)),
    damaged && words.refusals.corrupt,
    removed && erased_at_ms !== null && words.erasedAt(longDate(erased_at_ms)),
  ];
  return sentences.map((sentence) => sentence && el("p", "warning", sentence));
}

/** @param {Attachment} file */
function attachment(file) {
  const save = button(`save ${file.id}`, words.save, () => saveFile(file));
  save.ariaLabel = `${words.save} ${fileName(file)}`;
  return el(
    "li",
    "",
    el("span", "name", el("bdi", "", fileName(file)), el("span", "hint", size(file.bytes))),
    file.path !== null && save,
  );
}

/**
 * @param {Delivery} delivery
 * @param {Item} item
 */
function deliveryRow(delivery, { bytes, text, files }) {
  const { to, state, bytes_arrived, parts_arrived, sent_again } = delivery;
  const parts = [...(text ? [words.theText] : []), ...files.map(fileName)];
  const arrived = hasArrived(delivery) ? [] : parts.filter((_, part) => parts_arrived.includes(part));
  const isPartWay = ["sending", "waiting"].includes(state) && bytes_arrived > 0 && to.length === 1;
  return el(
    "li",
    "",
    el("bdi", "who", someOf(to)),
    stateBadge([delivery]),
    el("p", "hint", explanation(delivery)),
    arrived.length > 0 && el("p", "", words.partsArrived(listOf(arrived))),
    sent_again && el("p", "", words.wasSentAgain),
    someOf(to) !== listOf(to) && panel(`${state} ${to[0]}`, words.whichOffices, el("p", "", listOf(to))),
    isPartWay && progressBar(listOf(to), bytes_arrived, bytes),
  );
}

/** @param {Item} item */
function deliveryList(item) {
  const { deliveries, offices, bulletin } = item;
  const arrived = deliveries
    .filter((each) => hasArrived(each) || each.state === "rejected")
    .flatMap(({ to }) => to).length;
  const tally = words.arrivedAt(count(arrived), count(offices.length));
  const summary = bulletin && el("li", "", el("span", "who", tally), progressBar(tally, arrived, offices.length));
  return deliveries.length > 0 && el("ul", "deliveries", summary, ...deliveries.map((each) => deliveryRow(each, item)));
}

/** @param {Item} item */
function footnote({ kind, text, removed, erased_at_ms, id }) {
  if (kind === "sent_by_program") return el("p", "hint", words.noCopy);
  if (kind === "sent" && !removed && erased_at_ms) return el("p", "hint", words.keptUntil(longDate(erased_at_ms)));
  return (
    text &&
    el(
      "p",
      "",
      button("save text", words.saveText, () => saveAs(text, `${id}.txt`), "quiet"),
    )
  );
}

/**
 * @param {Item | string} item Or the words to show in its place.
 * @param {boolean} maySend
 */
export function showItem(item, maySend = false) {
  redraw(reader, [item, maySend], () => {
    const back = button("back", words.back, close, "back");
    if (typeof item === "string") return [el("div", "actions", back), el("p", "empty", item)];
    const { exposure, files } = item;
    return [
      el("div", "actions", back, ...actions(item, maySend)),
      el("h2", "", el("bdi", "", title(item)), ...tags(item)),
      facts(item),
      ...warnings(item),
      deliveryList(item),
      item.text && Object.assign(el("div", "letter", breakLongWords(item.text)), { dir: "auto" }),
      files.length > 0 && el("ul", "files", ...files.map(attachment)),
      footnote(item),
      exposure && panel("secrecy", words.secrecy, picture(exposure)),
    ];
  });
}

reader.addEventListener("keydown", (event) => event.key === "Escape" && close());
