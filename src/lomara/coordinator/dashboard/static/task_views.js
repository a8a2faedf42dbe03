// The views of tasks and merge families. Each takes `fetchJson` and returns a list of elements.

import {
  createChart,
  createElement,
  createTable,
  createTile,
  formatBytes,
  formatCompact,
  formatCount,
  formatPercent,
  formatSeconds,
} from "./elements.js";

const PROMISED_SHARE = 0.9;
const CARD_VERSION_COUNT = 30;

const getShareClass = ({ window_share: share }) => (share === null ? "" : share < PROMISED_SHARE ? "bad" : "good");
const getScalar = (scalars, name) => (Object.hasOwn(scalars, name) ? scalars[name] : null);

function createCaption(title, ...legend) {
  return createElement("div", "row muted caption", title, createElement("span", "", ...legend));
}

function createShareChart(history, task, height) {
  const series = history.series.find((candidate) => candidate.task === task.name);
  const lines = [
    { className: "primary", values: series?.running_slot_counts ?? [] },
    { className: "secondary", values: series?.entitled_slot_counts ?? [] },
  ];
  return [
    createCaption(
      "Slots",
      createElement("span", "primary", `held ${formatCount(task.share.running_slot_count)} `),
      createElement("span", "secondary", `entitled ${formatCount(task.share.entitled_slot_count)}`),
    ),
    createChart(history.times, lines, { height, formatPosition: formatSeconds, includeZero: true }),
  ];
}

function createScalarChart(versions, name, height) {
  const lines = [
    { className: "primary", label: "training", values: versions.map((version) => getScalar(version.metrics, name)) },
    { className: "secondary", label: "held-out", values: versions.map((version) => getScalar(version.evaluation, name)) },
  ];
  const legend = lines.flatMap(({ className, label, values }) => {
    const latest = values.findLast((value) => value !== null);
    return latest === undefined ? [] : createElement("span", className, ` ${label} ${formatCompact(latest)}`);
  });
  const numbers = versions.map((version) => version.number);
  return [createCaption(name, ...legend), createChart(numbers, lines, { height, formatPosition: (number) => `v${number}` })];
}

function listScalarNames(versions) {
  return [...new Set(versions.flatMap((version) => Object.keys({ ...version.metrics, ...version.evaluation })))].sort();
}

function createTaskCard(task, history, versions) {
  const link = createElement("a", "", task.name);
  link.href = `#tasks/${encodeURIComponent(task.name)}`;
  const shareText = task.status === "running" ? `${formatPercent(task.share.window_share)} of share` : task.status;
  const facts = [task.tenant, `v${task.latest.number}`, `${formatCount(task.acknowledged_count)} updates`];
  if (task.group.length > 1) facts.push("merged");
  return createElement(
    "section",
    "card task",
    createElement("div", "row", createElement("h3", "", link), createElement("b", getShareClass(task.share), shareText)),
    createElement("p", "muted", facts.join(" · ")),
    ...createShareChart(history, task, 62),
    ...createScalarChart(versions, listScalarNames(versions).includes("accuracy") ? "accuracy" : "loss", 54),
  );
}

export async function renderTasks(fetchJson) {
  const [{ tasks }, history, { versions }] = await Promise.all([
    fetchJson("tasks"),
    fetchJson("shares"),
    fetchJson(`versions?since_time=0&limit=${CARD_VERSION_COUNT}`),
  ]);
  const versionsByTask = Map.groupBy(versions, (version) => version.task);
  const cards = tasks.map((task) => createTaskCard(task, history, versionsByTask.get(task.name) ?? []));
  return [
    createElement("h2", "", "Share against entitlement, and quality by version"),
    cards.length ? createElement("div", "cards", ...cards) : "No task has been submitted.",
  ];
}

export async function renderTask(fetchJson, encodedName) {
  const path = `tasks/${encodeURIComponent(decodeURIComponent(encodedName))}`;
  const [task, history, { versions }] = await Promise.all([
    fetchJson(path),
    fetchJson("shares"),
    fetchJson(`${path}/versions?limit=200`),
  ]);
  const round = task.open_round;
  const charts = [
    createShareChart(history, task, 130),
    ...listScalarNames(versions).map((name) => createScalarChart(versions, name, 130)),
  ];
  const rounds = versions.filter((version) => version.number > 0).slice(-20).reverse();
  const errors = Object.entries(task.error_counts).map(([name, count]) => [name, formatCount(count)]);
  return [
    createElement("h2", "", `${task.name} (${task.tenant}, ${task.status})`),
    createElement(
      "div",
      "tiles",
      createTile("Share in the window", formatPercent(task.share.window_share), getShareClass(task.share)),
      createTile("Dominant resource", task.share.dominant_resource),
      createTile("Eligible boxes", formatCount(task.share.eligible_box_count)),
      createTile("Open round: boxes / minimum", `${formatCount(round.box_count)} / ${formatCount(task.spec.min_updates)}`),
      createTile("Open round: age", formatSeconds(task.cluster_time - round.open_time)),
      createTile("Aborted rounds", formatCount(round.abort_count)),
      createTile("Update size", formatBytes(task.info.update_bytes)),
    ),
    createElement("p", "", task.share.reason),
    createElement("h2", "", "Share and quality"),
    createElement("div", "cards", ...charts.map((chart) => createElement("section", "card", ...chart))),
    createElement("h2", "", "Latest rounds"),
    createTable(
      ["Version", "Published at", "Publish lag", "Updates", "Evaluations", "Coordinator", "Digest"],
      rounds.map((version) => [
        version.number,
        formatSeconds(version.publish_time),
        `${(version.publish_time - version.due_time).toFixed(2)} s`,
        formatCount(version.update_count),
        formatCount(version.evaluation_count),
        version.node,
        version.digest,
      ]),
    ),
    createElement("h2", "", "Errors"),
    errors.length ? createTable(["Type", "Count"], errors) : "None.",
    createElement("p", "", task.last_rejection && `Last rejection: ${task.last_rejection}`),
  ];
}

function createAffinityMatrix({ affinity, affinity_tasks: tasks }) {
  const largestMagnitude = Math.max(...affinity.flat().map(Math.abs)) || 1;
  const createCell = (value) => {
    const cell = createElement("td", "", value.toFixed(3));
    const percent = (55 * Math.abs(value)) / largestMagnitude;
    cell.style.background = `color-mix(in srgb, var(${value < 0 ? "--secondary" : "--primary"}) ${percent}%, transparent)`;
    return cell;
  };
  const createHeading = (text) => createElement("th", "", text);
  return createElement(
    "table",
    "matrix",
    createElement("tr", "", ...["recipient \\ source", ...tasks].map(createHeading)),
    ...affinity.map((row, index) => createElement("tr", "", createHeading(tasks[index]), ...row.map(createCell))),
  );
}

export async function renderGroups(fetchJson) {
  const { families } = await fetchJson("families");
  const cards = families.map((family) =>
    createElement(
      "section",
      "card",
      createElement("h3", "", family.name + (family.measuring ? " (measuring affinity)" : "")),
      createElement("p", "", ...family.groups.map((group) => createElement("span", "badge", group.join(" + ")))),
      family.affinity.length ? createAffinityMatrix(family) : createElement("p", "muted", "No affinity measured."),
    ),
  );
  return [
    createElement("h2", "", "Groups and affinity"),
    cards.length ? createElement("div", "families", ...cards) : "No task names a merge family.",
  ];
}
