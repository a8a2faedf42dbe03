// Renders the view that the URL's fragment names, and refreshes it while the page is visible.

import { renderAlerts, renderNodes } from "./cluster_views.js";
import { renderComparison } from "./comparison_view.js";
import { handleControls } from "./controls.js";
import { createAlert, createElement, createEmptyState, createLink, flattenChildren, setKey } from "./elements.js";
import { renderFamilies } from "./family_views.js";
import { formatTime } from "./format.js";
import { patchChildren } from "./patch.js";
import { renderSite, renderSites } from "./site_views.js";
import { renderTask } from "./task_view.js";
import { renderTasks } from "./task_views.js";
import { renderTenants, renderUsage } from "./tenant_views.js";

const REFRESH_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;
const SLOW_REFRESH_MS = 4000;
// After any other failure, the page keeps what it shows.
const FINAL_ERROR_CODES = ["invalid", "unauthenticated", "forbidden", "not_found"];
// After any other failure, an action may have taken effect.
const REFUSAL_CODES = [...FINAL_ERROR_CODES, "conflict", "too_large"];

// The first view of a role is its default.
const USAGE_VIEW = { name: "usage", title: "Usage", render: renderUsage };
const CONSORTIUM_VIEWS = [
  { name: "tasks", title: "Tasks", render: renderTasks, renderItem: renderTask },
  { name: "compare", title: "Comparison", render: renderComparison, isHidden: true },
  { name: "tenants", title: "Tenants", render: renderTenants },
  { name: "sites", title: "Sites", render: renderSites, renderItem: renderSite },
  USAGE_VIEW,
  { name: "families", title: "Merge families", render: renderFamilies },
  { name: "nodes", title: "Nodes", render: renderNodes },
];
const SITE_ADMIN_VIEWS = [
  { name: "sites", title: "Your site", render: (context) => renderSite(context, context.status.caller.scope) },
  USAGE_VIEW,
];

const viewElement = document.getElementById("view");
let cluster = null; // The latest status and gateways.
let clusterTime = null;
let clusterFailure = null; // Of the last attempt to refresh `cluster`.
let actionAlert = null; // The class and the text of the last action or download on this page.
let outdatedReason = null; // Why the shown view is not current.
let updateTime = null;
let latestRefreshId = 0;
let refreshTimer, slowRefreshTimer;

// A number would round an integer of a task's config, such as a seed, beyond 2**53.
function keepLargeInteger(_, value, context) {
  return /^-?\d+$/.test(context?.source) && !Number.isSafeInteger(value) ? JSON.rawJSON(context.source) : value;
}

async function fetchJson(path, options = {}) {
  // The path is relative because the loopback proxy serves the page under a prefix.
  const response = await fetch(`../v1/${path}`, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const text = await response.text();
  const body = JSON.parse(text, /[:,[]-?\d{16,}[,\]}]/.test(text) ? keepLargeInteger : undefined);
  if (!response.ok) throw Object.assign(new Error(body.message.replace(`${body.code}: `, "")), { code: body.code });
  return body;
}

function showActionAlert(alert) {
  actionAlert = alert;
  renderAlertRegion();
}

async function requestAction(label, method, path) {
  showActionAlert(["neutral", `${label}: waiting for the cluster.`]);
  try {
    await fetchJson(path, { method, headers: { "X-Lomara-Dashboard": "1" } });
    showActionAlert(null);
  } catch ({ code, message }) {
    showActionAlert(
      REFUSAL_CODES.includes(code)
        ? ["bad", `The action failed: ${message}.`]
        : ["warning", `${label}: the outcome is unknown, and it may still take effect: ${message}.`],
    );
  }
  await refreshPage(true);
}

async function checkVersion(path) {
  try {
    const { number, retained } = await fetchJson(path);
    if (!retained) throw new Error(`version ${number} is no longer retained`);
    showActionAlert(null);
  } catch ({ message }) {
    showActionAlert(["bad", `The download failed: ${message}.`]);
    return false;
  }
  return true;
}

async function fetchCluster() {
  const status = await fetchJson("status");
  const canListGateways = status.caller.role !== "member" && status.leader !== null;
  const listing = canListGateways ? await fetchJson("gateways").catch(() => null) : null;
  return { status, gateways: listing?.gateways ?? cluster?.gateways ?? [] };
}

async function refreshCluster() {
  try {
    cluster = await fetchCluster();
    [clusterTime, clusterFailure] = [Date.now() / 1000, null];
  } catch (error) {
    clusterFailure = error;
    throw error;
  }
}

function patchRegion(selector, ...children) {
  patchChildren(document.querySelector(selector), flattenChildren(children));
}

function renderHeader(views, currentView, { name, role, scope }) {
  const links = views.filter((view) => !view.isHidden).map((view) =>
    Object.assign(createLink(view.name, view.title), { ariaCurrent: view === currentView ? "page" : null }),
  );
  patchRegion("nav", links);
  const description = [role.replace("_", " "), scope].filter(Boolean).join(" of ");
  patchRegion("#session", name !== role && createElement("b", "", name), createElement("span", "", description));
}

// The region scrolls, so what concerns this page is first.
function renderAlertRegion() {
  const outdatedText = outdatedReason && `This page is from ${formatTime(updateTime)}, and cannot be refreshed: ${outdatedReason}.`;
  patchRegion(
    "#alerts",
    outdatedText && setKey("outdated", createAlert("warning pinned", outdatedText)),
    actionAlert && setKey("action", createAlert(...actionAlert)),
    cluster && renderAlerts(cluster.status, cluster.gateways),
  );
  viewElement.classList.toggle("outdated", outdatedReason !== null);
}

function reportSlowRefresh() {
  if (updateTime === null) return;
  outdatedReason ??= "the cluster has not answered yet";
  renderAlertRegion();
}

function showContent(path, content) {
  const isNewPage = viewElement.dataset.path !== path;
  if (isNewPage) viewElement.replaceChildren();
  patchRegion("#view", content);
  viewElement.dataset.path = path;
  if (isNewPage) scrollTo(0, history.state?.scrollY ?? 0);
}

// A navigation does not wait for the status, which is slow while a coordinator is down.
async function refreshPage(isNavigation = false) {
  const refreshId = ++latestRefreshId;
  clearTimeout(refreshTimer);
  slowRefreshTimer ??= setTimeout(reportSlowRefresh, SLOW_REFRESH_MS);
  const [path, query = ""] = location.hash.slice(1).split("?");
  const [viewName, item] = path.split("/");
  let content, failure;
  try {
    if (!isNavigation || !cluster) await refreshCluster();
    if (refreshId !== latestRefreshId) return;
    const { caller } = cluster.status;
    const views = caller.role === "site_admin" ? SITE_ADMIN_VIEWS : CONSORTIUM_VIEWS;
    const view = views.find(({ name }) => name === viewName) ?? views[0];
    const render = (item && view.renderItem) || view.render;
    renderHeader(views, view, caller);
    document.title = `${render === view.render ? view.title : item} · Lomara`;
    content = await render({ ...cluster, fetchJson, query: new URLSearchParams(query) }, item);
  } catch (error) {
    failure = error;
  }
  if (refreshId !== latestRefreshId) return;
  clearTimeout(slowRefreshTimer);
  slowRefreshTimer = undefined;
  const isStale =
    failure !== undefined &&
    !FINAL_ERROR_CODES.includes(failure.code) &&
    viewElement.dataset.path === path &&
    viewElement.dataset.query === query &&
    updateTime !== null;
  // A navigation renders the last `cluster`, so the page is only as recent as that.
  if (!isStale) updateTime = failure ? null : clusterTime;
  outdatedReason = (isStale ? failure : failure ? null : clusterFailure)?.message ?? null;
  renderAlertRegion();
  if (!isStale) {
    showContent(path, content ?? [createEmptyState(`This page cannot be shown: ${failure.message}.`)]);
    viewElement.dataset.query = query;
  }
  if (!document.hidden) refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

history.scrollRestoration = "manual";
// The back button returns to where a link was followed.
addEventListener("click", (event) => event.target.closest("a") && history.replaceState({ scrollY }, ""));
addEventListener("change", ({ target }) => target.dataset.parameter || (location.hash = target.value));
addEventListener("hashchange", () => {
  actionAlert = null;
  refreshPage(true);
});
handleControls(() => refreshPage(true), requestAction, checkVersion);
document.addEventListener("visibilitychange", () => refreshPage());
refreshPage();
