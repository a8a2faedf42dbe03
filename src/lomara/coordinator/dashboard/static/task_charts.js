// The parts that the list of tasks shares with a task's own page.

import { createChart } from "./chart.js";
import { createBadge } from "./elements.js";
import { formatMetric, formatPlural } from "./format.js";
import { createShareBadge, createSlotChart } from "./shares.js";

const PREFERRED_METRICS = ["accuracy", "loss"];

const NO_METRIC = { value: null, problem: "" };

// Returns {value, problem} by name. `problem` describes a mean that omits non-finite reports.
// nonFiniteCounts has each name after `prefix`.
export function readMetrics(means = {}, nonFiniteCounts = {}, prefix = "") {
  const metrics = new Map(Object.entries(means).map(([name, value]) => [name, { value, problem: "" }]));
  for (const [key, count] of Object.entries(nonFiniteCounts).filter(([key]) => key.startsWith(prefix))) {
    const name = key.slice(prefix.length);
    const { value } = metrics.get(name) ?? NO_METRIC;
    const problem =
      value === null ? "not finite" : `${formatMetric(value)}, ${formatPlural(count, "report")} not finite`;
    metrics.set(name, { value, problem });
  }
  return Object.fromEntries(metrics);
}

export const readTraining = (version) => readMetrics(version.metrics, version.non_finite_counts, "training/");
// The means of a version's updates, if they measure the versions that those were trained from.
export const readBase = (version) => readMetrics(version.base_metrics);
export const readEvaluation = (version) => readMetrics(version.evaluation, version.non_finite_counts, "evaluation/");
export const getMetric = (metrics, name) => (Object.hasOwn(metrics, name) ? metrics[name] : NO_METRIC);

export function listMetricNames(valueTables) {
  const names = new Set(valueTables.flatMap((values) => Object.keys(values)));
  return [...new Set([...PREFERRED_METRICS.filter((name) => names.has(name)), ...[...names].sort()])];
}

export function createTaskBadge(task) {
  if (task.stall) return createBadge("stalled", "bad");
  return task.status === "running" ? createShareBadge(task.share.window_share) : createBadge(task.status);
}

// A task has no samples while it is finished or cancelled, and then holds and is owed no slots.
function fillEndedSamples(values = []) {
  const firstIndex = values.findIndex((value) => value !== null);
  return values.map((value, index) => value ?? (firstIndex >= 0 && index > firstIndex ? 0 : null));
}

export function createShareChart(status, history, task, className) {
  const series = history.series.find((candidate) => candidate.task === task.name);
  const lines = [
    { label: "held", className: "primary", values: fillEndedSamples(series?.running_slot_counts) },
    { label: "entitled", className: "secondary dashed", values: fillEndedSamples(series?.entitled_slot_counts) },
  ];
  const emptyText = task.status === "running" ? "Waiting for the first sample." : "No recent leases.";
  return createSlotChart(status, history, { key: `${task.name}/slots`, title: "Slots", lines, className, emptyText });
}

// Returns at least one chart, the most telling one first.
export function createVersionCharts(task, versions, className, maxCount = Infinity) {
  const positions = versions.map((version) => version.number);
  const create = (title, lines) =>
    createChart({
      key: `${task.name}/metric/${title}`,
      title,
      positions,
      lines,
      className,
      formatPosition: (index) => `v${positions[index]}`,
      emptyText: task.latest.number ? "The boxes report no metrics." : "No version is published yet.",
    });
  if (task.latest.epsilon !== null) {
    return [
      create("Privacy", [
        { label: "ε spent", className: "primary", values: versions.map((version) => version.epsilon) },
      ]),
    ];
  }
  const [training, evaluation] = [versions.map(readTraining), versions.map(readEvaluation)];
  const names = listMetricNames([...training, ...evaluation]);
  if (names.length === 0) return [create("Metrics", [])];
  // A diverged model can still have a finite accuracy, which must not hide its loss.
  const latest = [training, evaluation].map((tables) => tables.findLast((table) => Object.keys(table).length) ?? {});
  const hasProblem = (name) => latest.some((metrics) => getMetric(metrics, name).problem);
  names.sort((first, second) => hasProblem(second) - hasProblem(first));
  const createLine = (label, className, tables, name) => ({
    label,
    className,
    values: tables.map((metrics) => getMetric(metrics, name).value),
    problems: tables.map((metrics) => getMetric(metrics, name).problem),
  });
  return names
    .slice(0, maxCount)
    .map((name) =>
      create(name, [
        createLine("training", "primary", training, name),
        createLine("held-out", "secondary", evaluation, name),
      ]),
    );
}
