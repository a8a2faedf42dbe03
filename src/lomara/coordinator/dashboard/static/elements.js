// DOM builders. Strings become text nodes and are never parsed as markup.

const CHART_WIDTH = 300;
const CHART_MARGIN = { left: 38, right: 2, top: 6, bottom: 15 };
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCount = (value) => integerFormat.format(value);
export const formatCompact = (value) => compactFormat.format(value);
export const formatPercent = (value) => (value === null ? "–" : `${Math.floor(100 * value + 1e-9)}%`);
export const formatSeconds = (value) => `${formatCount(value)} s`;

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatCompact(byteCount / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createTile(label, value, className = "") {
  return createElement(
    "div",
    "card",
    createElement("div", "muted", label),
    createElement("div", `value ${className}`, value),
  );
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const table = createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
  return createElement("div", "card", table);
}

export function createBar(value, maximum, label) {
  const bar = Object.assign(document.createElement("progress"), { max: maximum || 1, value });
  return createElement("span", "", bar, label);
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Each of `lines` is {className, values}, with one value or null for each of `positions`.
export function createChart(positions, lines, { height, formatPosition, includeZero = false }) {
  const values = lines.flatMap((line) => line.values).filter((value) => value !== null);
  if (values.length === 0) return createElement("p", "muted", "No data yet.");
  const minimum = includeZero ? 0 : Math.min(...values);
  const maximum = Math.max(...values);
  const [left, right] = [CHART_MARGIN.left, CHART_WIDTH - CHART_MARGIN.right];
  const [top, bottom] = [CHART_MARGIN.top, height - CHART_MARGIN.bottom];
  const [first, last] = [positions[0], positions.at(-1)];
  const scaleX = (position) => left + ((right - left) * (position - first)) / (last - first || 1);
  const scaleY = (value) => bottom - ((bottom - top) * (value - minimum)) / (maximum - minimum || 1);
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const createPath = (line) => {
    const points = line.values.flatMap((value, index) =>
      value === null ? [] : `${scaleX(positions[index]).toFixed(1)} ${scaleY(value).toFixed(1)}`,
    );
    // Repeating the first point makes a single point visible.
    return points.length ? createSvgElement("path", { class: line.className, d: `M${points[0]}L${points.join("L")}` }) : [];
  };
  return createSvgElement(
    "svg",
    { class: "chart", role: "img", viewBox: `0 0 ${CHART_WIDTH} ${height}` },
    ...[...new Set([minimum, maximum])].flatMap((value) => [
      createSvgElement("line", { x1: left, x2: right, y1: scaleY(value), y2: scaleY(value) }),
      createLabel(left - 4, scaleY(value) + 3, "end", formatCompact(value)),
    ]),
    createLabel(left, height - 3, "start", formatPosition(first)),
    createLabel(right, height - 3, "end", formatPosition(last)),
    ...lines.flatMap(createPath),
  );
}
