// The list of tasks. Every view takes the page's context and returns a list of elements.

import { renderSummary } from "./cluster_views.js";
import { MAX_COMPARED_COUNT } from "./comparison_view.js";
import { createCheckbox, createChoice, createSearch, readList } from "./controls.js";
import {
  createCode,
  createElement,
  createEmptyState,
  createLink,
  createNote,
  createSection,
  setKey,
} from "./elements.js";
import { compareText, formatPlural, formatSentence } from "./format.js";
import { isUnderShare } from "./shares.js";
import { createShareChart, createTaskBadge, createVersionCharts } from "./task_charts.js";

const CARD_VERSION_COUNT = 30;
// One listing of versions has at most this many.
const MAX_VERSION_COUNT = 18000;

const isLimited = (task) => task.status === "running" && isUnderShare(task.share.window_share);
// Each has a label and a predicate. The first is the default.
const FILTERS = {
  all: ["All", () => true],
  running: ["Running", (task) => task.status === "running"],
  stalled: ["Stalled", (task) => Boolean(task.stall)],
  under_share: ["Under share", isLimited],
  paused: ["Paused", (task) => task.status === "paused"],
  ended: ["Ended", (task) => ["finished", "cancelled"].includes(task.status)],
};
// Each has a label, and a number by which tasks are in ascending order before their names.
const ORDERS = {
  tenant: ["Tenant", (task) => Number(task.status !== "running")],
  name: ["Name", () => 0],
  share: ["Lowest share", (task) => (task.status === "running" && task.share.window_share !== null ? task.share.window_share : Number.MAX_VALUE)],
  recent: ["Latest version first", (task) => -task.latest.publish_time],
  updates: ["Most updates", (task) => -task.acknowledged_count],
};

const getChoice = (choices, key) => choices[Object.hasOwn(choices, key) ? key : Object.keys(choices)[0]];

function searchTasks(tasks, text) {
  const words = text.toLowerCase().split(/\s+/);
  return tasks.filter((task) => words.every((word) => `${task.name} ${task.tenant}`.toLowerCase().includes(word)));
}

function sortTasks(tasks, order) {
  const [, getRank] = order;
  const getText = (task) => (order === ORDERS.tenant ? `${task.tenant} ${task.name}` : task.name);
  return tasks.toSorted((first, second) => getRank(first) - getRank(second) || compareText(getText(first), getText(second)));
}

// `found` matches the search, and `shown` the filter too.
function createControls(query, found, shown, chosenNames) {
  const listLabels = (choices, describe) =>
    Object.fromEntries(Object.entries(choices).map(([key, choice]) => [key, describe(choice)]));
  const names = chosenNames.length ? chosenNames : shown.slice(0, MAX_COMPARED_COUNT).map((task) => task.name);
  const subject = chosenNames.length ? "chosen" : names.length < shown.length ? "first" : "shown";
  return createElement(
    "div",
    "controls",
    createSearch("Search tasks or tenants", query, "search"),
    createChoice("Show", query, "show", listLabels(FILTERS, ([label, test]) => `${label} (${found.filter(test).length})`)),
    createChoice("Sort by", query, "sort", listLabels(ORDERS, ([label]) => label)),
    names.length > 0 && createLink(`compare?tasks=${names.join(",")}`, `Compare the ${subject} ${names.length}`),
  );
}

function createTaskCard(status, task, history, versions, chosenNames) {
  const progress =
    task.group.length > 1
      ? `merged with ${task.group.length - 1} more`
      : formatPlural(task.acknowledged_count, "update");
  const facts = [task.tenant, `v${task.latest.number}`, progress];
  const problem = formatSentence(task.stall || (isLimited(task) ? task.share.reason : ""));
  const card = createElement(
    "article",
    "card task",
    createElement(
      "div",
      "row",
      createElement("h3", "", createLink(`tasks/${task.name}`, task.name)),
      createTaskBadge(task),
    ),
    createElement(
      "div",
      "row",
      createNote(facts.join(" · ")),
      createCheckbox("Compare", "chosen", task.name, chosenNames, `Compare ${task.name}`),
    ),
    createShareChart(status, history, task, "small"),
    createVersionCharts(task, versions, "small", 1),
    problem && createElement("p", `problem ${task.stall ? "bad" : "warning"}`, problem),
  );
  return setKey(task.name, card);
}

export async function renderTasks({ status, fetchJson, query }) {
  const versionCount = Math.min(CARD_VERSION_COUNT, Math.floor(MAX_VERSION_COUNT / (status.task_count || 1)));
  const [{ tasks }, history, { versions }] = await Promise.all([
    fetchJson("tasks"),
    fetchJson("shares"),
    fetchJson(`versions?since_time=0&limit=${versionCount}`),
  ]);
  const versionsByTask = Map.groupBy(versions, (version) => version.task);
  const found = searchTasks(tasks, query.get("search") ?? "");
  const shown = sortTasks(found.filter(getChoice(FILTERS, query.get("show"))[1]), getChoice(ORDERS, query.get("sort")));
  const chosenNames = readList(query, "chosen");
  const cards = shown.map((task) => createTaskCard(status, task, history, versionsByTask.get(task.name) ?? [], chosenNames));
  const emptyText = tasks.length
    ? "No task matches."
    : ["There are no tasks. Submit one with ", createCode("lomara task submit"), "."];
  return [
    renderSummary(status),
    createSection(
      "Tasks",
      "A share is device time over entitlement in the last 10 minutes. The promise is 90%.",
      tasks.length > 0 && setKey("controls", createControls(query, found, shown, chosenNames)),
      cards.length ? createElement("div", "cards", cards) : createEmptyState(emptyText),
    ),
  ];
}
