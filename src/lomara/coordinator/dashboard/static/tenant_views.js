// The tenants' shares of the fleet, and the account of their usage.

import {
  createBadge,
  createBar,
  createElement,
  createEmptyState,
  createFill,
  createSection,
  createSelect,
  createTable,
  createTile,
  createTiles,
} from "./elements.js";
import {
  formatAmount,
  formatBytes,
  formatCount,
  formatMetric,
  formatMonth,
  formatPercent,
  formatPlural,
} from "./format.js";
import { createShareBadge, createSlotChart } from "./shares.js";

const COLOR_COUNT = 8;
const GROUPINGS = [
  ["tenant", "Tenant"],
  ["tenant,task", "Task"],
  ["site", "Site"],
  ["tenant,site", "Tenant and site"],
  ["tenant,task,site", "Task and site"],
];

const computeTotal = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const formatHours = (seconds) => formatAmount(seconds / 3600);

function createDivision(label, tenants, field, slotCount) {
  const fills = tenants.map((tenant) => {
    const fraction = tenant[field] / slotCount || 0;
    const fill = createFill(fraction, tenant.className);
    fill.title = `${tenant.name}: ${formatPercent(fraction)}`;
    fill.append(
      createElement("span", "", fraction >= 0.13 && `${tenant.name} `, fraction >= 0.04 && formatPercent(fraction)),
    );
    return fill;
  });
  return [createElement("span", "muted", label), createElement("div", "bar stacked", fills)];
}

const getColorClass = (index) => `color-${index % COLOR_COUNT}`;

// A tenant keeps its line after its last task is deleted.
function createTenantLines(tenants, { times, tenant_series: series }) {
  const counts = new Map(series.map((item) => [item.tenant, item.running_slot_counts]));
  return [...new Set([...tenants.map((tenant) => tenant.name), ...counts.keys()])].map((name, index) => ({
    label: name,
    className: getColorClass(index),
    values: counts.get(name) ?? times.map(() => 0),
  }));
}

export async function renderTenants({ status, fetchJson }) {
  const [listing, history] = await Promise.all(["tenants", "shares"].map(fetchJson));
  const tenants = listing.tenants.map((tenant, index) => ({ ...tenant, className: getColorClass(index) }));
  if (tenants.length === 0) return [createSection("Tenants", "", createEmptyState("No tenant has a task."))];
  const slotCount = listing.online_slot_count;
  const largestShare = Math.max(...tenants.map((tenant) => tenant.dominant_share));
  const columns = [
    ["Tenant", (tenant) => [createElement("i", `swatch ${tenant.className}`), tenant.name]],
    ["Share", (tenant) => createShareBadge(tenant.window_share)],
    [
      "Dominant share",
      ({ dominant_share: share, dominant_resource: resource, className }) =>
        createBar(share / largestShare, `${formatPercent(share)} of ${resource}`, className),
    ],
    ["Weight", (tenant) => formatMetric(tenant.weight), "number"],
    ["Running tasks", (tenant) => formatCount(tenant.running_task_count), "number"],
    ["Slots held", (tenant) => formatAmount(tenant.running_slot_count), "number"],
    ["Entitled", (tenant) => formatAmount(tenant.entitled_slot_count), "number"],
    ...["compute", "uplink"].map((name) => [
      `Fleet ${name}`,
      (tenant) => formatPercent(tenant.resource_shares[name]),
      "number",
    ]),
  ];
  const lines = createTenantLines(tenants, history);
  const scope = status.caller.role === "member" ? " Other tenants are not shown to a member." : "";
  return [
    createSection(
      "Tenants",
      `How the ${formatPlural(slotCount, "slot")} of the online boxes are divided.${scope}`,
      createElement(
        "div",
        "card division",
        createDivision("Held", tenants, "running_slot_count", slotCount),
        createDivision("Entitled", tenants, "entitled_slot_count", slotCount),
      ),
      createTable(columns, tenants, (tenant) => tenant.name),
      createElement(
        "div",
        "card",
        createSlotChart(status, history, { key: "tenants", title: "Slots held", lines, className: "large" }),
      ),
    ),
  ];
}

// Returns "name/ID" for each task that is not deleted.
async function fetchTaskKeys(fetchJson, { role, scope }) {
  const { tasks } = await fetchJson(role === "site_admin" ? `sites/${encodeURIComponent(scope)}/tasks` : "tasks");
  const getKey = (task) => `${task.name ?? task.spec.name}/${task.id}`;
  return new Set(tasks.filter((task) => task.status !== "deleted").map(getKey));
}

function createUsageTable(rows, dimensions, taskKeys) {
  const createTaskCell = (row) => [row.task, !taskKeys.has(`${row.task}/${row.task_id}`) && [" ", createBadge("deleted")]];
  const largestSeconds = rows.reduce((largest, row) => Math.max(largest, row.device_seconds), 0);
  const columns = [
    dimensions.includes("task") && ["Task", createTaskCell],
    dimensions.includes("tenant") && ["Tenant", (row) => row.tenant],
    dimensions.includes("site") && ["Site", (row) => row.site ?? "all (private tasks)"],
    ["Slot-hours", (row) => createBar(row.device_seconds / largestSeconds, formatHours(row.device_seconds))],
    ["Revoked slot-hours", (row) => formatHours(row.revoked_seconds), "number"],
    ["Uploaded", (row) => formatBytes(row.upload_bytes), "number"],
    ["Downloaded", (row) => formatBytes(row.download_bytes), "number"],
  ];
  return createTable(columns, rows, (row) => [row.tenant, row.task, row.task_id, row.site].join("/"));
}

export async function renderUsage({ status, fetchJson, query }) {
  const grouping = query.get("by") ?? "tenant,task";
  const parameters = new URLSearchParams({
    group_by: grouping,
    ...(query.has("month") && { month: query.get("month") }),
  });
  const { month, rows, recorded_months: recordedMonths } = await fetchJson(`usage?${parameters}`);
  const taskKeys = rows.some((row) => row.task) ? await fetchTaskKeys(fetchJson, status.caller) : new Set();
  const months = [...new Set([month, ...recordedMonths])].sort().reverse();
  const getPath = (month, grouping) => `usage?month=${month}&by=${grouping}`;
  const getTotal = (field) => computeTotal(rows, (row) => row[field]);
  return [
    createSection(
      "Usage",
      "By calendar month in UTC. Deleted tasks are included, and suspended time is not.",
      createElement(
        "div",
        "controls",
        createSelect(
          "Month",
          months.map((other) => [getPath(other, grouping), formatMonth(other), other === month]),
        ),
        createSelect(
          "By",
          GROUPINGS.map(([other, label]) => [getPath(month, other), label, other === grouping]),
        ),
      ),
      createTiles(
        createTile("Device time", formatHours(getTotal("device_seconds")), "slot-hours"),
        createTile("Revoked leases", formatHours(getTotal("revoked_seconds")), "slot-hours besides"),
        createTile("Uploaded", formatBytes(getTotal("upload_bytes")), "updates, from boxes"),
        createTile("Downloaded", formatBytes(getTotal("download_bytes")), "models, to boxes"),
      ),
      rows.length
        ? createUsageTable(rows, grouping.split(","), taskKeys)
        : createEmptyState(`No lease ended in ${formatMonth(month)}.`),
    ),
  ];
}
