// The curves of several tasks, with one chart for each metric.

import { createChart } from "./chart.js";
import { createCheckbox, readList } from "./controls.js";
import { createAlert, createBadge, createElement, createEmptyState, createLink, createSection, createTable, setKey } from "./elements.js";
import { formatMetric, MISSING } from "./format.js";
import { createTaskBadge, getMetric, listMetricNames, readEvaluation, readTraining } from "./task_charts.js";

export const MAX_COMPARED_COUNT = 16; // Eight colours, each solid and dashed.
const COLOR_COUNT = 8;
const DEFAULT_METRIC_COUNT = 4;

async function fetchRun(fetchJson, name) {
  const path = `tasks/${encodeURIComponent(name)}`;
  const [task, { versions }] = await Promise.all([fetchJson(path), fetchJson(`${path}/versions?limit=1000`)]);
  return { task, versions: new Map(versions.map((version) => [version.number, version])) };
}

// Returns {key, title, read}, whose function takes a version. Those from held-out data are first.
function listMetrics(runs) {
  const versions = runs.flatMap((run) => [...run.versions.values()]);
  return [
    ["evaluation", "held-out", readEvaluation],
    ["training", "training", readTraining],
  ].flatMap(([source, label, readAll]) =>
    listMetricNames(versions.map(readAll)).map((name) => ({
      key: `${source}/${name}`,
      title: `${label} ${name}`,
      read: (version) => getMetric(version ? readAll(version) : {}, name),
    })),
  );
}

function createOverlay(runs, { key, title, read }) {
  const numbers = new Set(runs.flatMap((run) => [...run.versions.keys()]));
  const positions = [...numbers].sort((first, second) => first - second);
  const lines = runs.map(({ task, versions }, index) => {
    const metrics = positions.map((number) => read(versions.get(number)));
    return {
      label: task.name,
      className: `color-${index % COLOR_COUNT} ${index < COLOR_COUNT ? "" : "dashed"}`,
      values: metrics.map((metric) => metric.value),
      problems: metrics.map((metric) => metric.problem),
    };
  });
  const formatPosition = (index) => `v${positions[index]}`;
  const chart = createChart({ key: `compare/${key}`, title, positions, lines, formatPosition, className: "large", clipsOutliers: true });
  return setKey(key, createElement("div", "card", chart));
}

// Each of `comparisons` is the server's answer for the metric of that index. The first has the listed version.
function createRunTable(runs, metrics, comparisons) {
  const rows = comparisons[0].tasks;
  const getRun = (row) => runs.find(({ task }) => task.name === row.task);
  const listCells = (row) => comparisons.map(({ tasks }) => tasks.find(({ task }) => task === row.task) ?? row);
  const createState = (row) => {
    const number = listCells(row).map((cell) => cell.non_finite_version).find((item) => item !== null);
    return [createTaskBadge(getRun(row).task), number !== undefined && createBadge(`not finite at v${number}`, "bad")];
  };
  const describeVersion = (row) => {
    const { best_version: bestNumber, latest } = getRun(row).task;
    return `v${row.version}, ${row.version === bestNumber ? "best" : row.version >= latest.number ? "latest" : "last measured"}`;
  };
  const columns = [
    ["Task", (row) => createLink(`tasks/${row.task}`, row.task)],
    ["State", createState],
    ["Version", describeVersion],
    ...metrics.map(({ title, read }, index) => {
      const describe = (row) => {
        const { version, value } = listCells(row)[index];
        const text = read(getRun(row).versions.get(version)).problem || formatMetric(value);
        return version === row.version ? text : `${text} (v${version})`;
      };
      return [title, describe, "number"];
    }),
    ...Object.keys(rows[0]?.settings ?? {}).map((key) => [
      key,
      (row) => (row.settings[key] === null ? MISSING : JSON.stringify(row.settings[key])),
    ]),
  ];
  return createTable(columns, rows, (row) => row.task);
}

export async function renderComparison({ fetchJson, query }) {
  const existing = new Set((await fetchJson("tasks")).tasks.map((task) => task.name));
  const requested = [...new Set(readList(query, "tasks"))];
  const names = requested.filter((name) => existing.has(name)).slice(0, MAX_COMPARED_COUNT);
  if (names.length === 0) return [createEmptyState("Choose the tasks to compare in ", createLink("tasks", "the list"), ".")];
  const runs = await Promise.all(names.map((name) => fetchRun(fetchJson, name)));
  const metrics = listMetrics(runs);
  const defaultKeys = metrics.slice(0, DEFAULT_METRIC_COUNT).map(({ key }) => key);
  const keys = query.has("metrics") ? readList(query, "metrics") : defaultKeys;
  const shown = metrics.filter(({ key }) => keys.includes(key));
  const fetchComparison = (metric) => fetchJson(`comparison?${new URLSearchParams({ tasks: names, metric })}`);
  const comparisons = await Promise.all((shown.length ? shown.map(({ key }) => key) : ["training/loss"]).map(fetchComparison));
  const warnings = new Set(comparisons.flatMap((comparison) => comparison.warnings));
  const omitted = requested.filter((name) => !names.includes(name));
  return [
    omitted.length > 0 &&
      createAlert("warning", `Not shown, because deleted or beyond ${MAX_COMPARED_COUNT} tasks: ${omitted.join(", ")}.`),
    createSection(
      "Comparison",
      metrics.length ? "Each task's last 1,000 versions, by number." : "These tasks have no metrics.",
      createElement("div", "controls", metrics.map(({ key, title }) => createCheckbox(title, "metrics", key, keys))),
      setKey("charts", createElement("div", "cards wide", shown.map((metric) => createOverlay(runs, metric)))),
      createRunTable(runs, shown, comparisons),
      warnings.size > 0 && createAlert("warning", [...warnings].map((text) => createElement("p", "", `Warning: ${text}.`))),
    ),
  ];
}
