// The curves of several tasks, with one chart for each metric.

import { createChart } from "./chart.js";
import { createCheckbox, readList } from "./controls.js";
import { createAlert, createElement, createEmptyState, createLink, createSection, createTable, setKey } from "./elements.js";
import { formatMetric, MISSING } from "./format.js";
import { createTaskBadge, getMetric, listMetricNames, readBase, readEvaluation, readTraining } from "./task_charts.js";

export const MAX_COMPARED_COUNT = 16; // Eight colours, each solid and dashed.
const COLOR_COUNT = 8;
const DEFAULT_METRIC_COUNT = 4;

async function fetchRun(fetchJson, name) {
  const path = `tasks/${encodeURIComponent(name)}`;
  const [task, { versions }] = await Promise.all([fetchJson(path), fetchJson(`${path}/versions?limit=1000`)]);
  return { task, versions: new Map(versions.map((version) => [version.number, version])) };
}

// Returns {key, title, read, readBaseMean}, whose functions take a version. Those from held-out data are first.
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
      readBaseMean: (version) => getMetric(version && source === "training" ? readBase(version) : {}, name).value,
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
  const chart = createChart({ key: `compare/${key}`, title, positions, lines, formatPosition, className: "large" });
  return setKey(key, createElement("div", "card", chart));
}

// Returns each key of the spec as text, and those of its tables as `table.key`.
function listSettings(spec) {
  const isTable = (value) => value?.constructor === Object;
  const entries = Object.entries(spec).flatMap(([key, value]) =>
    isTable(value) ? Object.entries(value).map(([name, item]) => [`${key}.${name}`, item]) : [[key, value]],
  );
  return new Map(entries.filter(([, value]) => value !== null).map(([key, value]) => [key, JSON.stringify(value)]));
}

function createRunTable(runs, metrics) {
  const settings = new Map(runs.map((run) => [run, listSettings(run.task.spec)]));
  const tables = [...settings.values()];
  const keys = [...new Set(tables.flatMap((table) => [...table.keys()]))].filter(
    (key) => key !== "name" && new Set(tables.map((table) => table.get(key))).size > 1,
  );
  const getNumber = ({ task }) => task.best_version ?? task.latest.number;
  const columns = [
    ["Task", ({ task }) => createLink(`tasks/${task.name}`, task.name)],
    ["State", ({ task }) => createTaskBadge(task)],
    ["Version", (run) => `v${getNumber(run)}, ${run.task.best_version === null ? "latest" : "best"}`],
    ...metrics.map(({ title, read, readBaseMean }) => {
      const describe = (version) => {
        const [{ value, problem }, baseMean] = [read(version), readBaseMean(version)];
        return problem || (value === null && baseMean !== null ? `${formatMetric(baseMean)} (base)` : formatMetric(value));
      };
      return [title, (run) => describe(run.versions.get(getNumber(run))), "number"];
    }),
    ...keys.map((key) => [key, (run) => settings.get(run).get(key) ?? MISSING]),
  ];
  return createTable(columns, runs, ({ task }) => task.name);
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
  const omitted = requested.filter((name) => !names.includes(name));
  return [
    omitted.length > 0 &&
      createAlert("warning", `Not shown, because deleted or beyond ${MAX_COMPARED_COUNT} tasks: ${omitted.join(", ")}.`),
    createSection(
      "Comparison",
      metrics.length ? "Each task's last 1,000 versions, by number." : "These tasks have no metrics.",
      createElement("div", "controls", metrics.map(({ key, title }) => createCheckbox(title, "metrics", key, keys))),
      setKey("charts", createElement("div", "cards wide", shown.map((metric) => createOverlay(runs, metric)))),
      createRunTable(runs, shown),
    ),
  ];
}
