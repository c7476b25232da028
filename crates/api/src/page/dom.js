// The only way that the page makes elements. Strings become text nodes, never markup.

/** @typedef {Node | string | false | null | undefined} Child */

/** @param {Child[]} children */
function present(children) {
  return /** @type {(Node | string)[]} */ (children.filter(Boolean));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, className = "", ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...present(children));
  return element;
}

/**
 * @template {HTMLElement} Kind
 * @param {string} id
 * @param {new () => Kind} kind
 * @returns {Kind}
 */
export function byId(id, kind) {
  const element = document.getElementById(id);
  if (!(element instanceof kind)) throw new Error(`The page has no #${id}.`);
  return element;
}

/**
 * Shows `text` in an element, or hides the element if there is none.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function say(element, text) {
  // Screen readers announce each write, even of the same text.
  if (element.textContent !== text) element.textContent = text;
  element.hidden = text === "";
}

/**
 * @param {string} key Tells `redraw` which new button stands for an old one.
 * @param {string} label
 * @param {() => unknown} action
 */
export function button(key, label, action, className = "") {
  const element = el("button", className, label);
  element.type = "button";
  element.dataset.key = key;
  element.addEventListener("click", action);
  return element;
}

/**
 * @param {string} key
 * @param {string} label
 * @param {Node} content Shown when the panel is opened.
 */
export function panel(key, label, content) {
  const summary = el("summary", "", label);
  summary.dataset.key = key;
  return Object.assign(el("details", "", summary, content), { id: key.replaceAll(" ", "-") });
}

/** @type {WeakMap<HTMLElement, string>} */
const drawn = new WeakMap();

/** What the pointer is down on. To replace it would swallow the click. @type {Node | null} */
let pressed = null;
/** @type {Map<HTMLElement, () => void>} */
const postponed = new Map();

function release() {
  pressed = null;
  for (const draw of [...postponed.values()]) draw();
}

/** Whether the next click is a pointer's own, and not a key's or one that a label passes on. */
let isPointing = false;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let releasing;

/** @param {PointerEvent} event */
function press({ target }) {
  // On a busy machine the last press's timer can run after this one has begun.
  clearTimeout(releasing);
  [pressed, isPointing] = [target instanceof Node ? target : null, true];
}

/** @param {MouseEvent} event */
function click(event) {
  if (isPointing) swallowStrayClick(event);
  [pressed, isPointing] = [null, false];
}

addEventListener("pointerdown", press, true);
addEventListener("keydown", () => (isPointing = false), true);
addEventListener("click", click, true);
for (const end of ["pointerup", "pointercancel", "contextmenu"])
  addEventListener(end, () => (releasing = setTimeout(release)), true);

/** A double tap, unlike a double click, is not always counted as one, and a finger does not land twice on one spot. */
const DOUBLE_TAP = { ms: 1500, pixels: 48 };
const DOUBLE_CLICK = { ms: 500, pixels: 4 };
/** @type {{ event: MouseEvent, control: string | Element | null } | null} */
let firstClick = null;

/**
 * @param {MouseEvent} first
 * @param {MouseEvent} next
 */
function isDouble(first, next) {
  const isFinger = next instanceof PointerEvent && next.pointerType === "touch";
  const { ms, pixels } = isFinger ? DOUBLE_TAP : DOUBLE_CLICK;
  const isNear = Math.hypot(next.clientX - first.clientX, next.clientY - first.clientY) <= pixels;
  return next.detail > 1 || (isNear && next.timeStamp - first.timeStamp < ms);
}

/**
 * A double click's first half can replace or hide its control. The second half must not press what came in its place.
 * @param {MouseEvent} event
 */
function swallowStrayClick(event) {
  const element = event.target instanceof Element ? event.target.closest("button, a, label, input, summary") : null;
  const control = element?.getAttribute("data-key") ?? element;
  const first = firstClick?.event;
  const isReplaced = first?.target instanceof Element && first.target.getClientRects().length === 0;
  if (!firstClick || !isReplaced || !isDouble(first, event)) firstClick = { event, control };
  else if (control && control !== firstClick.control) {
    event.preventDefault();
    event.stopPropagation();
  }
}

/**
 * Fills `container` anew if `state` or the language has changed. The focus and open panels are kept.
 * @param {HTMLElement} container
 * @param {unknown} state
 * @param {() => Child[]} draw
 */
export function redraw(container, state, draw) {
  postponed.delete(container);
  if (container.contains(pressed)) return void postponed.set(container, () => redraw(container, state, draw));
  const signature = JSON.stringify([document.documentElement.lang, state]);
  if (drawn.get(container) === signature) return;
  drawn.set(container, signature);
  const focused = container.contains(document.activeElement) ? document.activeElement : null;
  const opened = [...container.querySelectorAll("details[open]")].map((details) => details.id);
  container.replaceChildren(...present(draw()));
  for (const details of container.querySelectorAll("details")) details.open = opened.includes(details.id);
  if (!(focused instanceof HTMLElement) || focused === container) return;
  const successor = container.querySelector(`[data-key="${CSS.escape(focused.dataset.key ?? "")}"]`);
  const heir = successor ?? container.closest("[tabindex]");
  if (heir instanceof HTMLElement) heir.focus({ preventScroll: true });
}

/**
 * @param {string} label
 * @param {number} done
 * @param {number} total
 */
export function progressBar(label, done, total) {
  return Object.assign(el("progress"), { max: total || 1, value: done, ariaLabel: label });
}
