/** Element construction. Strings always become text nodes, so log content is never markup. */

/** @typedef {Node | string | false} Child */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number | boolean>} attributes
 * @param {Child[]} children
 */
export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.replaceChildren(...children.filter((child) => child !== false));
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number | boolean>} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Replaces the children of the element `id`, and moves the focus to the new element with the id of
 * the focused one.
 * @param {string} id
 * @param {Child[]} children
 */
export function replaceContent(id, ...children) {
  const focusedId = document.activeElement?.id;
  fillElement(getElement(id), {}, children);
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}

/**
 * Like `replaceContent` for content without listeners. Equal content is left in place, which
 * preserves a text selection or an open menu.
 * @param {string} id
 * @param {Node[]} children
 */
export function updateContent(id, ...children) {
  const current = getElement(id).childNodes;
  if (
    current.length !== children.length ||
    children.some((child, index) => !child.isEqualNode(current[index]))
  ) {
    replaceContent(id, ...children);
  }
}

/**
 * @param {string} tone A class that sets the colour.
 * @param {string} text
 */
export function createBadge(tone, text = tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

/**
 * @param {Record<string, string | boolean>} attributes
 * @param {string} label
 * @param {() => void} handleClick
 */
export function createButton(attributes, label, handleClick) {
  const button = createElement("button", attributes, label);
  button.addEventListener("click", handleClick);
  return button;
}

/** @param {Child[]} cells */
export function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/**
 * @param {string[]} headings
 * @param {HTMLTableRowElement[]} rows
 */
export function createTable(headings, rows) {
  const header = createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text)));
  const sections = [createElement("thead", {}, header), createElement("tbody", {}, ...rows)];
  return createElement("div", { class: "table" }, createElement("table", {}, ...sections));
}
