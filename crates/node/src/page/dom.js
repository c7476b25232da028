// The only way that the page makes elements. Strings become text nodes, never markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, className = "", ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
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
 * Runs `action` with its button disabled, and shows in `problem` what went wrong.
 * @param {HTMLButtonElement} control
 * @param {HTMLElement} problem
 * @param {() => Promise<void>} action
 */
export async function attempt(control, problem, action) {
  control.disabled = true;
  say(problem, "");
  try {
    await action();
  } catch (error) {
    say(problem, error instanceof Error ? error.message : String(error));
  } finally {
    control.disabled = false;
  }
}

/**
 * @param {string} label
 * @param {HTMLElement} problem
 * @param {() => Promise<void>} action
 */
export function actionButton(label, problem, action) {
  const button = el("button", "", label);
  button.addEventListener("click", () => attempt(button, problem, action));
  return button;
}

/**
 * @template Item
 * @typedef {{ element: HTMLElement, update?: (item: Item) => void }} Row
 */

/**
 * Returns a function that makes `list` show the given items. A row that stays is not rebuilt,
 * so a refresh keeps the reader's focus, selection and open panels.
 * @template {{ id: string }} Item
 * @param {HTMLElement} list
 * @param {(item: Item) => Row<Item>} makeRow
 * @returns {(items: Item[]) => void}
 */
export function keyedList(list, makeRow) {
  /** @type {Map<string, Row<Item>>} */
  const rows = new Map();
  return (items) => {
    const wanted = new Set(items.map((item) => item.id));
    for (const [id, row] of rows) {
      row.element.inert = !wanted.has(id);
    }
    // A row that moved under a resting pointer would take the click that was meant for another.
    if (list.matches(":hover") && [...rows.keys()].some((id) => !wanted.has(id))) return;
    for (const [id, row] of rows) {
      if (wanted.has(id)) continue;
      row.element.remove();
      rows.delete(id);
    }
    items.forEach((item, place) => {
      const row = rows.get(item.id) ?? makeRow(item);
      rows.set(item.id, row);
      row.update?.(item);
      if (list.children[place] !== row.element) list.insertBefore(row.element, list.children[place] ?? null);
    });
  };
}
