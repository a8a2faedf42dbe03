// One task's page.

import { createActionButton, createDownloadLink } from "./controls.js";
import {
  createAlert,
  createBadge,
  createBar,
  createCode,
  createDetails,
  createElement,
  createEmptyState,
  createNote,
  createSection,
  createTable,
  createTile,
  createTiles,
  createTitle,
  setKey,
} from "./elements.js";
import { createSplitList } from "./family_views.js";
import {
  compareText,
  formatAmount,
  formatBytes,
  formatClusterTime,
  formatCount,
  formatDuration,
  formatMemory,
  formatMetric,
  formatPercent,
  formatPlural,
  formatRatio,
  formatSentence,
  formatTime,
  MISSING,
  toRealSeconds,
} from "./format.js";
import { formatShare, isUnderShare } from "./shares.js";
import {
  createShareChart,
  createTaskBadge,
  createVersionCharts,
  getMetric,
  listMetricNames,
  readBase,
  readEvaluation,
  readMetrics,
  readTraining,
} from "./task_charts.js";

const PAGE_SIZE = 1000;
const MAX_KEPT_VERSION_COUNT = 150; // The pinned ones and the candidates for the best one.

async function fetchVersions(fetchJson, path) {
  const { versions } = await fetchJson(`${path}/versions?limit=${PAGE_SIZE}`);
  if (versions.length < PAGE_SIZE) return versions;
  const oldest = await fetchJson(`${path}/versions?since=-1&limit=${MAX_KEPT_VERSION_COUNT}`);
  return [...oldest.versions.filter((version) => version.number < versions[0].number), ...versions];
}

const canManageTasks = (status) => ["operator", "member"].includes(status.caller.role);

// The server then refuses a request if the task's name has been reused.
const formatIdQuery = (task) => `?task_id=${encodeURIComponent(task.id)}`;

function createPauseButton(task, path) {
  if (task.status === "paused") return createActionButton("Resume", "POST", `${path}/resume${formatIdQuery(task)}`);
  const question = task.group.length > 1 ? `Pausing ${task.name} splits it from its merged tasks for good. Pause it?` : "";
  return task.status === "running" && createActionButton("Pause", "POST", `${path}/pause${formatIdQuery(task)}`, question);
}

function createModelCell(status, task, { number, retained }) {
  if (!retained) return createElement("span", "muted", "deleted");
  if (!canManageTasks(status)) return "retained";
  const [path, query] = [`tasks/${task.name}/versions/${number}`, formatIdQuery(task)];
  return createDownloadLink("download", `${path}/model${query}`, `${task.name}-v${number}.safetensors`, path + query);
}

function describeOutlook(outlook) {
  const conflicts = outlook.conflicting_tasks.length
    ? ` It competes with ${outlook.conflicting_tasks.join(", ")}.`
    : "";
  return [
    createElement("b", "", "What it can expect: "),
    `${formatShare(outlook.expected_share)} of its entitlement, which is ${formatPercent(outlook.fleet_fraction)} of the online slots.`,
    outlook.limiting_setting && [" The setting that limits it is ", createCode(outlook.limiting_setting), "."],
    conflicts,
    outlook.warning && ` ${formatSentence(outlook.warning)}`,
  ];
}

function createExplanation({ stall, share, status }) {
  const paragraphs = [
    stall && [createElement("b", "", "Stalled. "), formatSentence(stall)],
    status === "running" &&
      share.reason && [createElement("b", "", "Why it gets no more leases: "), `${share.reason}.`],
    share.unavailable_boxes && [createElement("b", "", "Unavailable boxes: "), `${share.unavailable_boxes}.`],
    share.outlook && describeOutlook(share.outlook),
  ].filter(Boolean);
  const className = stall ? "bad" : isUnderShare(share.window_share) ? "warning" : "neutral";
  return (
    paragraphs.length > 0 &&
    createAlert(
      className,
      paragraphs.map((content) => createElement("p", "", content)),
    )
  );
}

function createTaskTiles(task) {
  const { share, spec, privacy, open_round: round } = task;
  const isRunning = task.status === "running";
  const shareDetail = share.window_share > 1.05 ? "and idle slots besides" : "of its entitlement";
  const roundAge = formatDuration(Math.round(task.cluster_time - round.open_time));
  const aborts = round.abort_count ? `, ${formatCount(round.abort_count)} aborted` : "";
  return createTiles(
    isRunning &&
      createTile(
        "Share",
        formatShare(share.window_share),
        shareDetail,
        isUnderShare(share.window_share) ? "warning" : "",
      ),
    isRunning &&
      createTile(
        "Slots held",
        formatAmount(share.running_slot_count),
        `${formatAmount(share.entitled_slot_count)} entitled`,
      ),
    isRunning &&
      createTile("Dominant share", formatPercent(share.dominant_share), `of the fleet's ${share.dominant_resource}`),
    isRunning &&
      createTile(
        "Boxes in the round",
        formatCount(round.box_count),
        `needs ${formatCount(round.min_box_count)}; ${roundAge} old${aborts}`,
      ),
    isRunning &&
      createTile(
        "Eligible boxes",
        formatCount(share.eligible_box_count),
        `${formatBytes(task.info.update_bytes)} per update`,
      ),
    createTile(
      "Version",
      spec.max_versions ? formatRatio(task.latest.number, spec.max_versions) : formatCount(task.latest.number),
      formatTime(task.latest.publish_wall_time),
    ),
    privacy &&
      createTile(
        "Privacy budget",
        `ε ${formatAmount(privacy.epsilon)} / ${formatAmount(spec.privacy.max_epsilon)}`,
        createBar(privacy.epsilon / spec.privacy.max_epsilon, `until v${privacy.last_version}`),
      ),
  );
}

const createMetricCell = ({ value, problem }) =>
  problem ? createElement("span", "bad", problem) : formatMetric(value);

// getTraining and getEvaluation return an item's metrics by name.
function listMetricColumns(items, getTraining, getEvaluation, getBase = () => ({})) {
  return [
    [getTraining, "Training"],
    [getBase, "Base"],
    [getEvaluation, "Held-out"],
  ].flatMap(([getValues, label]) =>
    listMetricNames(items.map(getValues)).map((name) => [
      `${label} ${name}`,
      (item) => createMetricCell(getMetric(getValues(item), name)),
      "number",
    ]),
  );
}

function createVersionTable(status, task, versions) {
  const createLabel = (version) => [
    `v${version.number} `,
    version.pinned && createBadge("pinned", "primary"),
    version.number === task.best_version && createBadge("best", "good"),
    [...task.undecided_versions, ...(task.incomparable_versions ?? [])].includes(version.number) &&
      createBadge("may be better"),
  ];
  const formatPublication = (version) =>
    version.publish_wall_time ? formatTime(version.publish_wall_time) : formatClusterTime(status, version.publish_time);
  const formatLag = (version) =>
    version.number ? formatDuration(toRealSeconds(status, version.publish_time - version.due_time)) : MISSING;
  const columns = [
    ["Version", createLabel],
    ["Published", formatPublication],
    ...listMetricColumns(versions, readTraining, readEvaluation, readBase),
    task.privacy && ["ε spent", (version) => formatMetric(version.epsilon), "number"],
    ["Updates", (version) => formatCount(version.update_count), "number"],
    task.spec.evaluation_box_count > 0 && ["Evaluations", (version) => formatCount(version.evaluation_count), "number"],
    ["Publish lag", formatLag, "number"],
    ["Model", (version) => createModelCell(status, task, version)],
    ["Digest", (version) => createCode(version.digest)],
  ];
  return createTable(columns, versions.toReversed(), (version) => version.number);
}

function createSiteTable(sites) {
  const formatErrors = (site) =>
    Object.entries(site.error_counts)
      .map(([name, count]) => `${formatCount(count)} ${name}`)
      .join(", ");
  const formatSource = (scalars, noun) =>
    scalars ? `v${scalars.version}, ${formatPlural(scalars.report_count, noun)}` : MISSING;
  const columns = [
    ["Site", (site) => site.site],
    ["Updates", (site) => formatCount(site.update_count), "number"],
    ...listMetricColumns(
      sites,
      (site) => readMetrics(site.training?.values, site.training?.non_finite_counts),
      (site) => readMetrics(site.evaluation?.values, site.evaluation?.non_finite_counts),
    ),
    sites.some((site) => site.training) && ["Training from", (site) => formatSource(site.training, "update")],
    sites.some((site) => site.evaluation) && ["Held-out from", (site) => formatSource(site.evaluation, "evaluation")],
    ["Errors", (site) => formatErrors(site) || MISSING],
  ];
  sites.sort((first, second) => compareText(first.site, second.site));
  return sites.length
    ? createTable(columns, sites, (site) => site.site)
    : createEmptyState("No site has contributed yet.");
}

function createErrorTable(status, task) {
  const describeLast = (name, describe) =>
    Object.hasOwn(task.last_errors, name) ? describe(task.last_errors[name]) : MISSING;
  const columns = [
    ["Type", (name) => name],
    ["Leases", (name) => formatCount(task.error_counts[name]), "number"],
    ["Last time", (name) => describeLast(name, (source) => formatClusterTime(status, source.time))],
    ["Last box", (name) => describeLast(name, (source) => `${source.box} at ${source.site}`)],
  ];
  return [
    createTable(columns, Object.keys(task.error_counts), (name) => name),
    ...Object.entries(task.error_advice).map(([name, text]) => createNote(`${name}: ${text}`)),
    task.last_rejection && createNote(`Last rejection: ${task.last_rejection}`),
  ];
}

function createChangeTable(status, task) {
  const columns = [
    ["From", (change) => [`v${change.from_version} `, task.pending_changes.includes(change) && createBadge("pending")]],
    ["Requested", (change) => formatClusterTime(status, change.request_time)],
    ["Change", (change) => createCode(JSON.stringify(change.changes))],
  ];
  return createTable(columns, [...task.changes, ...task.pending_changes].reverse(), (change) => change.request_time);
}

export async function renderTask({ status, fetchJson }, name) {
  const path = `tasks/${encodeURIComponent(name)}`;
  const task = await fetchJson(path); // First, so that no earlier task's version gets its ID.
  const [history, versions, { sites }] = await Promise.all([
    fetchJson("shares"),
    fetchVersions(fetchJson, path),
    fetchJson(`${path}/sites`),
  ]);
  const facts = [`Tenant ${task.tenant}`, `weight ${formatMetric(task.weight)}`, `dataset ${task.spec.dataset}`];
  if (task.spec.memory_mb) facts.push(`${formatMemory(task.spec.memory_mb)} of memory per lease`);
  if (task.spec.gpus) facts.push(`${formatPlural(task.spec.gpus, "GPU")} per lease`);
  if (task.group.length > 1) facts.push(`merged with ${task.group.filter((other) => other !== name).join(", ")}`);
  if (task.parent) facts.push(`forked from v${task.parent.version} of ${task.parent.task}`);
  if (task.stop_version !== null) facts.push(`stopped early at v${task.stop_version}`);
  const charts = [createShareChart(status, history, task), ...createVersionCharts(task, versions)];
  const explanation = createExplanation(task);
  return [
    createTitle(
      task.name,
      createTaskBadge(task),
      task.privacy && createBadge("differential privacy", "primary"),
      canManageTasks(status) && createPauseButton(task, path),
    ),
    createNote(facts.join(" · ")),
    createTaskTiles(task),
    explanation && setKey("explanation", explanation),
    createSection(
      "Share and quality",
      "Point at a chart, or use the arrow keys, to read earlier values.",
      createElement(
        "div",
        "cards wide",
        charts.map((chart) => setKey(chart.dataset.key, createElement("div", "card", chart))),
      ),
    ),
    createSection("Versions", "", createVersionTable(status, task, versions)),
    createSection(
      "Sites",
      task.privacy ? "A task with differential privacy has no metrics." : "Each site's latest weighted means.",
      createSiteTable(sites),
    ),
    Object.keys(task.error_counts).length > 0 && createSection("Errors", "", createErrorTable(status, task)),
    task.splits.length > 0 && createSection("Splits", "", createElement("div", "card", createSplitList(task.splits))),
    task.changes.length + task.pending_changes.length > 0 &&
      createSection("Changes", "", createChangeTable(status, task)),
    createSection("Settings", "", createElement("div", "card", createDetails("The task's spec", task.spec))),
  ];
}
