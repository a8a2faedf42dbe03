// The views of the cluster and the fleet.

import { createBar, createElement, createTable, createTile, formatBytes, formatCount, formatPercent } from "./elements.js";

const UNHEALTHY_ROLES = ["no_quorum", "unreachable"];

export function renderSummary(status) {
  const underReplicatedCount = status.under_replicated_blob_count;
  const tiles = [
    createTile("Leader", status.leader ?? "no quorum", status.leader === null ? "bad" : ""),
    createTile("Boxes online", `${formatCount(status.online_box_count)} / ${formatCount(status.box_count)}`),
    createTile("Tasks", formatCount(status.task_count)),
    createTile("Running leases", formatCount(status.lease_count)),
    createTile("Aggregator workers", formatCount(status.workers.length)),
    createTile("Under-replicated blobs", formatCount(underReplicatedCount), underReplicatedCount ? "bad" : ""),
  ];
  return [createElement("div", "tiles", ...tiles), ...status.advice.map((text) => createElement("div", "alert", text))];
}

export async function renderSites(fetchJson) {
  const { sites } = await fetchJson("sites");
  sites.sort((first, second) => first.name.localeCompare(second.name, "en", { numeric: true }));
  const updateCounts = sites.map((site) => Object.values(site.update_counts).reduce((total, count) => total + count, 0));
  const largestCount = Math.max(...updateCounts);
  const rows = sites.map((site, index) => [
    site.name,
    createBar(site.online_box_count, site.box_count, `${formatCount(site.online_box_count)} / ${formatCount(site.box_count)}`),
    createBar(site.busy_slot_count, site.online_slot_count, formatPercent(site.busy_slot_count / (site.online_slot_count || 1))),
    createBar(updateCounts[index], largestCount, formatCount(updateCounts[index])),
    (updateCounts[index] / (site.box_count || 1)).toFixed(1),
    Object.keys(site.update_counts).length,
  ]);
  return [
    createElement("h2", "", "Participation by site"),
    createTable(["Site", "Boxes online", "Busy slots", "Acknowledged updates", "Updates per box", "Tasks"], rows),
  ];
}

export async function renderNodes(statusRequest) {
  const { nodes, workers } = await statusRequest;
  const nodeRows = nodes.map((node) => [
    node.name,
    createElement("b", UNHEALTHY_ROLES.includes(node.role) ? "bad" : "good", node.role + (node.draining ? ", draining" : "")),
    createElement("span", node.worker_count ? "" : "bad", node.worker_count),
    formatCount(node.blob_count),
    formatBytes(node.blob_bytes),
  ]);
  const workerRows = workers.map((worker) => [
    worker.name,
    worker.control_address,
    formatCount(worker.box_count),
    createBar(worker.reserved_bytes, worker.spool_bytes, `${formatBytes(worker.reserved_bytes)} / ${formatBytes(worker.spool_bytes)}`),
  ]);
  return [
    createElement("h2", "", "Nodes"),
    createTable(["Node", "Role", "Live workers", "Blobs", "Stored"], nodeRows),
    createElement("h2", "", "Aggregator workers"),
    createTable(["Worker", "Control address", "Boxes", "Reserved spool"], workerRows),
  ];
}
