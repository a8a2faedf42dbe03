// The list of tasks. Every view takes the page's context and returns a list of elements.

import { renderSummary } from "./cluster_views.js";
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

function createTaskCard(status, task, history, versions) {
  const progress =
    task.group.length > 1
      ? `merged with ${task.group.length - 1} more`
      : formatPlural(task.acknowledged_count, "update");
  const facts = [task.tenant, `v${task.latest.number}`, progress];
  const isLimited = task.status === "running" && isUnderShare(task.share.window_share);
  const problem = formatSentence(task.stall || (isLimited ? task.share.reason : ""));
  const card = createElement(
    "article",
    "card task",
    createElement(
      "div",
      "row",
      createElement("h3", "", createLink(`tasks/${task.name}`, task.name)),
      createTaskBadge(task),
    ),
    createNote(facts.join(" · ")),
    createShareChart(status, history, task, "small"),
    createVersionCharts(task, versions, "small", 1),
    problem && createElement("p", `problem ${task.stall ? "bad" : "warning"}`, problem),
  );
  return setKey(task.name, card);
}

export async function renderTasks({ status, fetchJson }) {
  const versionCount = Math.min(CARD_VERSION_COUNT, Math.floor(MAX_VERSION_COUNT / (status.task_count || 1)));
  const [{ tasks }, history, { versions }] = await Promise.all([
    fetchJson("tasks"),
    fetchJson("shares"),
    fetchJson(`versions?since_time=0&limit=${versionCount}`),
  ]);
  const versionsByTask = Map.groupBy(versions, (version) => version.task);
  const getSortKey = (task) => `${Number(task.status !== "running")} ${task.tenant} ${task.name}`;
  tasks.sort((first, second) => compareText(getSortKey(first), getSortKey(second)));
  const cards = tasks.map((task) => createTaskCard(status, task, history, versionsByTask.get(task.name) ?? []));
  return [
    renderSummary(status),
    createSection(
      "Tasks",
      "A share is device time over entitlement in the last 10 minutes. The promise is 90%.",
      cards.length
        ? createElement("div", "cards", cards)
        : createEmptyState("There are no tasks. Submit one with ", createCode("lomara task submit"), "."),
    ),
  ];
}
