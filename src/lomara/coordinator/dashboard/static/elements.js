// DOM builders. Strings become text nodes and are never parsed as markup.

// Children may be nested arrays. null, false and "" are omitted.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...flattenChildren(children));
  return element;
}

export function flattenChildren(children) {
  return children.flat(Infinity).filter((child) => child !== null && child !== false && child !== "");
}

// A refresh matches an element with the sibling that has the same key.
export function setKey(key, element) {
  element.dataset.key = key;
  return element;
}

export function createLink(path, ...children) {
  return Object.assign(createElement("a", "", children), { href: `#${path}` });
}

export const createBadge = (text, className = "") => createElement("span", `badge ${className}`, text);
export const createNote = (...children) => createElement("p", "muted", children);
export const createCode = (text) => createElement("code", "", text);
export const createAlert = (className, ...children) => createElement("div", `alert ${className}`, children);
export const createEmptyState = (...children) => createElement("div", "card empty", children);

export function createSection(title, description, ...children) {
  const heading = createElement(
    "div",
    "heading",
    createElement("h2", "", title),
    description && createNote(description),
  );
  return setKey(title, createElement("section", "", heading, children));
}

export function createTitle(title, ...badges) {
  return createElement("div", "title", createElement("h2", "", title), badges);
}

export const createTiles = (...tiles) => createElement("div", "tiles", tiles);

export function createTile(label, value, detail = "", className = "") {
  const lines = [
    ["muted", label],
    [`value ${className}`, value],
    ["muted", detail],
  ];
  return setKey(
    label,
    createElement(
      "div",
      "card",
      lines.map(([name, text]) => createElement("div", name, text)),
    ),
  );
}

// Each of `columns` is [heading, createCell, className], or false to omit it.
export function createTable(columns, items, getKey) {
  const shownColumns = columns.filter(Boolean);
  const headings = shownColumns.map(([heading, , className]) => createElement("th", className, heading));
  const rows = items.map((item) => {
    const cells = shownColumns.map(([key, createCell, className]) =>
      setKey(key, createElement("td", className, createCell(item))),
    );
    return setKey(getKey(item), createElement("tr", "", cells));
  });
  const head = createElement("thead", "", createElement("tr", "", headings));
  const table = createElement("table", "", head, createElement("tbody", "", rows));
  return setKey("table", Object.assign(createElement("div", "card table", table), { tabIndex: 0 }));
}

export function createFill(fraction, className = "") {
  const fill = createElement("span", `fill ${className}`);
  fill.style.width = `${(100 * Math.min(1, fraction || 0)).toFixed(1)}%`;
  return fill;
}

export function createBar(fraction, label, className = "") {
  return createElement("span", "meter", createElement("span", "bar", createFill(fraction, className)), label);
}

export function createDetails(summary, value) {
  const content = createElement(
    "pre",
    "",
    JSON.stringify(value, (_, item) => item ?? undefined, 2),
  );
  return createElement("details", "", createElement("summary", "", summary), content);
}

// Choosing an option opens its path. Each of `options` is [path, label, isSelected].
export function createSelect(label, options) {
  const elements = options.map(([path, text, isSelected]) =>
    setKey(path, new Option(text, path, isSelected, isSelected)),
  );
  return createElement("label", "muted", label, createElement("select", "", elements));
}
