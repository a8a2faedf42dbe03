// The parts that the list of tasks shares with a task's own page.

import { createChart } from "./chart.js";
import { createBadge } from "./elements.js";
import { createShareBadge, createSlotChart } from "./shares.js";

const PREFERRED_METRICS = ["accuracy", "loss"];

export const getMetric = (values, name) => (values && Object.hasOwn(values, name) ? values[name] : null);

export function listMetricNames(valueTables) {
  const names = new Set(valueTables.flatMap((values) => Object.keys(values ?? {})));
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
  const names = listMetricNames(versions.flatMap((version) => [version.metrics, version.evaluation]));
  if (names.length === 0) return [create("Metrics", [])];
  return names.slice(0, maxCount).map((name) =>
    create(name, [
      { label: "training", className: "primary", values: versions.map((version) => getMetric(version.metrics, name)) },
      {
        label: "held-out",
        className: "secondary",
        values: versions.map((version) => getMetric(version.evaluation, name)),
      },
    ]),
  );
}
