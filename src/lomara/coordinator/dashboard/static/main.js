// Renders the view that the URL's fragment names, and refreshes it while the page is visible.

import { renderNodes, renderSites, renderSummary } from "./cluster_views.js";
import { createElement, formatSeconds } from "./elements.js";
import { renderGroups, renderTask, renderTasks } from "./task_views.js";

const REFRESH_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;

let latestRefreshId = 0;
let refreshTimer;

async function fetchJson(path) {
  // The path is relative because the loopback proxy serves the page under a prefix.
  const response = await fetch(`../v1/${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

function renderView(view, argument, statusRequest) {
  if (view === "sites") return renderSites(fetchJson);
  if (view === "groups") return renderGroups(fetchJson);
  if (view === "nodes") return renderNodes(statusRequest);
  return argument ? renderTask(fetchJson, argument) : renderTasks(fetchJson);
}

async function refreshPage() {
  const refreshId = ++latestRefreshId;
  clearTimeout(refreshTimer);
  const fragment = location.hash.slice(1) || "tasks";
  const [view, argument] = fragment.split("/");
  for (const link of document.querySelectorAll("nav a")) link.setAttribute("aria-current", link.hash === `#${view}`);

  const statusRequest = fetchJson("status");
  const renderError = (error) => [createElement("div", "alert", error.message)];
  const [connection, summary, content] = await Promise.all([
    statusRequest.then(
      (status) => `${status.node} · epoch ${status.epoch} · cluster time ${formatSeconds(status.cluster_time)}`,
      () => "disconnected",
    ),
    statusRequest.then(renderSummary, renderError),
    renderView(view, argument, statusRequest).catch(renderError),
  ]);
  if (refreshId !== latestRefreshId) return;
  document.getElementById("connection").textContent = connection;
  document.getElementById("summary").replaceChildren(...summary);
  document.getElementById("view").replaceChildren(...content);
  document.getElementById("view").dataset.fragment = fragment;
  if (!document.hidden) refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
