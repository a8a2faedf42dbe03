// Line charts. The pointer, a tap or the arrow keys select the position that the legend shows.

import { createElement, createNote, setKey } from "./elements.js";
import { formatMetric } from "./format.js";
import { patchNode } from "./patch.js";

// With clipsOutliers, the axis omits values that are this many times larger than the median line's.
const OUTLIER_RATIO = 10;

let cursor = null; // The key of one chart, and the selected position.

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function findNearestIndex(positions, position) {
  const distances = positions.map((other) => Math.abs(other - position));
  return distances.indexOf(Math.min(...distances));
}

function roundUp(value) {
  const step = 10 ** Math.floor(Math.log10(Math.max(1, value))) / 2;
  return Math.ceil((1.05 * Math.max(1, value)) / step) * step;
}

function getOutlierLimit(lines) {
  const magnitudes = lines.map((line) => Math.max(...line.values.map(Math.abs))).sort((first, second) => first - second);
  return OUTLIER_RATIO * magnitudes[Math.floor((magnitudes.length - 1) / 2)] || Infinity;
}

function createPlot({ positions, lines }, minimum, maximum, selectedIndex) {
  const [first, last] = [positions[0], positions.at(-1)];
  const getHeight = (value) => (value > maximum ? 100 : value < minimum ? 0 : scale(value, minimum, maximum));
  const scale = (value, low, high) => (high > low ? (100 * (value - low)) / (high - low) : 50);
  const getX = (index) => scale(positions[index], first, last).toFixed(2);
  const getPoint = (value, index) => `${getX(index)} ${(100 - getHeight(value)).toFixed(2)}`;
  const createPath = (className, points) =>
    createSvgElement("path", { class: className, d: `M${points[0]}L${points.join("L")}` });
  const paths = lines.flatMap(({ className, values }) => {
    const markedIndex = selectedIndex ?? values.findLastIndex((value) => value !== null);
    const points = values.flatMap((value, index) => (value === null ? [] : getPoint(value, index)));
    const marker =
      values[markedIndex] === null
        ? []
        : createPath(`marker ${className}`, [getPoint(values[markedIndex], markedIndex)]);
    return [createPath(`line ${className}`, points)].concat(marker);
  });
  if (selectedIndex !== null)
    paths.push(createPath("cursor", [`${getX(selectedIndex)} 0`, `${getX(selectedIndex)} 100`]));
  return createSvgElement(
    "svg",
    { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true },
    ...paths,
  );
}

// Without a selection it shows the last report, with its position if later ones have none.
function createLegend({ label, className, values, problems = [] }, selectedIndex, formatValue, formatPosition) {
  const lastIndex = values.findLastIndex((value, index) => value !== null || problems[index]);
  if (lastIndex < 0) return null;
  const index = selectedIndex ?? lastIndex;
  const text = problems[index] || (values[index] === null ? formatMetric(null) : formatValue(values[index]));
  const isOutdated = selectedIndex === null && lastIndex < values.length - 1;
  return createElement(
    "span",
    "",
    createElement("i", `swatch ${className}`),
    `${label} `,
    createElement("b", problems[index] ? "bad" : "", text),
    isOutdated && ` at ${formatPosition(lastIndex)}`,
  );
}

// Each of `lines` is {label, className, values}, with one value or null for each of `positions`.
// It may have `problems` too: for each position, a text that the legend shows instead of the value.
// formatPosition takes an index. formatValue takes a value, and one from which to distinguish it.
export function createChart(options) {
  const { key, title, positions, formatPosition, formatValue = formatMetric, className = "" } = options;
  const lines = options.lines.filter((line) => line.values.some((value) => value !== null));
  const selectedIndex = cursor?.key === key && lines.length ? findNearestIndex(positions, cursor.position) : null;
  const legend = options.lines.map((line) => createLegend(line, selectedIndex, formatValue, formatPosition));
  const heading = selectedIndex === null ? title : `${title} at ${formatPosition(selectedIndex)}`;
  const caption = createElement("figcaption", "", createElement("span", "name", heading), legend);
  const chart = setKey(key, createElement("figure", `chart ${className}`, caption));
  if (lines.length === 0) {
    const text = legend.some(Boolean) ? "No value is finite." : (options.emptyText ?? "No data yet.");
    chart.append(createElement("div", "placeholder", createNote(text)));
    return chart;
  }
  const allValues = lines.flatMap((line) => line.values).filter((value) => value !== null);
  const limit = options.clipsOutliers ? getOutlierLimit(lines) : Infinity;
  const values = allValues.filter((value) => Math.abs(value) <= limit);
  const largest = values.reduce((first, second) => Math.max(first, second));
  const maximum = options.includesZero ? roundUp(largest) : largest;
  const minimum = options.includesZero ? 0 : values.reduce((first, second) => Math.min(first, second));
  const createAxis = (name, labels) =>
    createElement(
      "div",
      name,
      [...new Set(labels)].map((text) => createElement("span", "", text)),
    );
  const upperLabel = (allValues.some((value) => value > maximum) ? "≥" : "") + formatValue(maximum, minimum < maximum ? minimum : null);
  const lowerLabel = (allValues.some((value) => value < minimum) ? "≤" : "") + formatValue(minimum, maximum);
  chart.append(
    createAxis("y-axis", minimum < maximum ? [upperLabel, lowerLabel] : [upperLabel]),
    createElement("div", "plot", createPlot({ positions, lines }, minimum, maximum, selectedIndex)),
    createAxis("x-axis", [formatPosition(0), formatPosition(positions.length - 1)]),
  );
  return Object.assign(chart, { tabIndex: 0, chartOptions: options });
}

function moveCursor(chart, position) {
  const previous = cursor?.chart;
  cursor = chart && { chart, key: chart.chartOptions.key, position };
  for (const item of new Set([previous, chart]))
    if (item?.chartOptions) patchNode(item, createChart(item.chartOptions));
}

function followPointer(event) {
  const plot = event.target.closest?.(".plot");
  if (!plot) return cursor && !cursor.chart.matches(":focus-visible") && moveCursor(null);
  const { left, width } = plot.getBoundingClientRect();
  const { positions } = plot.parentNode.chartOptions;
  moveCursor(plot.parentNode, positions[0] + ((positions.at(-1) - positions[0]) * (event.clientX - left)) / width);
}

function followKey(event) {
  const positions = event.target.chartOptions?.positions;
  if (!positions) return;
  const lastIndex = positions.length - 1;
  const index = cursor?.chart === event.target ? findNearestIndex(positions, cursor.position) : lastIndex;
  const nextIndex = {
    ArrowLeft: Math.max(0, index - 1),
    ArrowRight: Math.min(lastIndex, index + 1),
    Home: 0,
    End: lastIndex,
  }[event.key];
  if (nextIndex === undefined) return;
  event.preventDefault();
  moveCursor(event.target, positions[nextIndex]);
}

addEventListener("pointermove", followPointer);
addEventListener("pointerdown", followPointer);
addEventListener("keydown", followKey);
addEventListener("focusout", (event) => cursor?.chart === event.target && moveCursor(null));
