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
  // An empty text node keeps the index of the later children, by which `patchChildren` pairs them.
  element.replaceChildren(...children.map((child) => child || ""));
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

/** @param {string} id An input, select or textarea. */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Gives the element `id` the content `children`, by changing its present nodes where possible. That
 * preserves the focus, typed text, a text selection and a click in progress.
 * @param {string} id
 * @param {Child[]} children
 */
export function updateContent(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/**
 * @param {Element} target
 * @param {Element} source
 */
function patchChildren(target, source) {
  const [currentNodes, nextNodes] = [[...target.childNodes], [...source.childNodes]];
  for (const node of currentNodes.slice(nextNodes.length)) node.remove();
  for (const [index, next] of nextNodes.entries()) {
    const current = currentNodes.at(index);
    if (!current) target.append(next);
    else if (
      current instanceof HTMLElement &&
      next instanceof HTMLElement &&
      current.tagName === next.tagName &&
      current.id === next.id
    ) {
      for (const name of current.getAttributeNames())
        if (!next.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of next.attributes)
        if (current.getAttribute(name) !== value) current.setAttribute(name, value);
      Object.assign(current, {
        onclick: next.onclick,
        onchange: next.onchange,
        oninput: next.oninput,
        onkeydown: next.onkeydown,
        onblur: next.onblur,
        onsubmit: next.onsubmit,
      });
      patchChildren(current, next);
    } else if (!current.isEqualNode(next)) current.replaceWith(next);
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
 * @param {(event: MouseEvent) => void} handleClick
 */
export function createButton(attributes, label, handleClick) {
  const button = createElement("button", attributes, label);
  button.onclick = handleClick;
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

/**
 * @param {string} title
 * @param {Child[]} controls
 * @param {Child[]} content
 */
export function createCard(title, controls, ...content) {
  const heading = createElement("h3", { class: "grow" }, title);
  return createElement(
    "section",
    { class: "card" },
    createElement("div", { class: "row" }, heading, ...controls),
    ...content,
  );
}

/** @param {Record<string, Child>} properties Those without a value are left out. */
export function createProperties(properties) {
  const items = Object.entries(properties).map(
    ([name, value]) =>
      !!value &&
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
  );
  return createElement("dl", {}, ...items);
}

/**
 * @param {Record<string, string>} attributes
 * @param {string[][]} options The value and the label of each.
 * @param {string} selected
 * @param {(value: string) => void} [handleChange]
 */
export function createSelect(attributes, options, selected, handleChange) {
  const select = createElement(
    "select",
    attributes,
    ...options.map(([value, label = value]) =>
      createElement("option", value === selected ? { value, selected: "" } : { value }, label),
    ),
  );
  select.onchange = () => handleChange?.(getInput(attributes.id).value);
  return select;
}
