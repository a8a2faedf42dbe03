// The health of the nodes and gateways.

import {
  createAlert,
  createBadge,
  createBar,
  createLink,
  createSection,
  createTable,
  createTile,
  createTiles,
} from "./elements.js";
import { formatBytes, formatCount, formatPercent, formatPlural, formatRatio, formatTime, MISSING } from "./format.js";

const SERVER_RESOURCE_NAMES = {
  spool: "spool space",
  leases: "lease rate",
  bytes: "bandwidth",
  aggregations: "aggregation",
};

const getProblem = (node) => node.problem || (node.role === "no_quorum" ? "no quorum" : "");
const createSpoolBar = ({ reserved_bytes: reserved, spool_bytes: total }) =>
  createBar(reserved / total, `${formatBytes(reserved)} / ${formatBytes(total)}`);
const createLoadBar = ({ load }) => createBar(load, formatPercent(load));

// These are shown above every view.
export function renderAlerts(status, gateways) {
  const offlineNames = gateways
    .filter((gateway) => !gateway.worker_count)
    .map(({ name, site }) => `${name} at ${site}`);
  const gatewayAlert = offlineNames.length > 0 && createAlert("bad", `Offline gateways: ${offlineNames.join(", ")}.`);
  if (status.caller.role === "site_admin") {
    return [
      status.leader === null && createAlert("bad", "The consortium's servers have no quorum, and grant no leases."),
      gatewayAlert,
    ];
  }
  return [
    status.nodes
      .filter((node) => node.problem)
      .map((node) => createAlert("bad", createLink("nodes", `Node ${node.name}`), `: ${node.problem}.`)),
    gatewayAlert,
    status.advice.map((text) => createAlert(status.leader === null ? "bad" : "warning", text)),
  ];
}

export function renderSummary(status) {
  const { nodes, leader, server_limit: limit, under_replicated_blob_count: underReplicatedCount } = status;
  const healthyCount = nodes.filter((node) => !getProblem(node)).length;
  const load = Math.max(0, ...status.workers.map((worker) => worker.load));
  const isMeasured = leader !== null && status.cells.every((cell) => cell.leader);
  const createMeasuredTile = (label, ...content) =>
    isMeasured ? createTile(label, ...content) : createTile(label, MISSING, "unknown without a leader");
  return createTiles(
    createMeasuredTile("Boxes online", formatCount(status.online_box_count), `of ${formatCount(status.box_count)}`),
    createMeasuredTile("Leases", formatCount(status.lease_count), `of ${formatPlural(status.task_count, "task")}`),
    createTile(
      "Healthy nodes",
      formatRatio(healthyCount, nodes.length),
      leader ? `${leader} leads` : "no quorum",
      healthyCount < nodes.length ? "bad" : "",
    ),
    limit
      ? createTile(
          "Servers limit the fleet",
          SERVER_RESOURCE_NAMES[limit] ?? limit,
          "tasks share it by weight",
          "warning",
        )
      : createMeasuredTile("Server load", formatPercent(load), "of the busiest worker"),
    createMeasuredTile(
      "Under-replicated blobs",
      formatCount(underReplicatedCount),
      `of ${formatCount(status.blob_count)}`,
      underReplicatedCount ? "bad" : "",
    ),
  );
}

export function createGatewayTable(gateways) {
  const createCell = (createLiveCell) => (gateway) => (gateway.worker_count ? createLiveCell(gateway) : MISSING);
  const columns = [
    ["Gateway", (gateway) => gateway.name],
    ["Health", (gateway) => (gateway.worker_count ? createBadge("up", "good") : createBadge("offline", "bad"))],
    ["Site", (gateway) => createLink(`sites/${gateway.site}`, gateway.site)],
    ["Workers", (gateway) => gateway.worker_count, "number"],
    ["Boxes", (gateway) => formatCount(gateway.box_count), "number"],
    ["Minimum sum size", (gateway) => gateway.min_sum_size ?? MISSING, "number"],
    ["Load", createCell(createLoadBar)],
    ["Reserved spool", createCell(createSpoolBar)],
    ["Certificate expires", (gateway) => formatTime(gateway.certificate_expiry_wall_time)],
  ];
  return createTable(columns, gateways, (gateway) => gateway.name);
}

function createZoneTable(zones) {
  const columns = [
    ["Zone", (zone) => zone.name],
    ["Nodes", (zone) => zone.nodes.join(", ")],
    ["Can be lost", (zone) => (zone.can_be_lost ? createBadge("yes", "good") : createBadge("no", "warning"))],
    ["Why not", (zone) => zone.reasons.join("; ") || MISSING],
  ];
  return createTable(columns, zones, (zone) => zone.name);
}

function createCellTable(cells) {
  const createHealthBadge = (cell) =>
    cell.is_linked ? createBadge("up", "good") : createBadge(cell.leader ? "no link to the root" : "no leader", "bad");
  const createCountColumn = (title, key) => [title, (cell) => (cell.leader ? formatCount(cell[key]) : MISSING), "number"];
  const columns = [
    ["Cell", (cell) => (cell.number === 0 ? "0 (root)" : String(cell.number))],
    ["Health", createHealthBadge],
    ["Leader", (cell) => cell.leader ?? MISSING],
    createCountColumn("Sites", "site_count"),
    createCountColumn("Online boxes", "online_box_count"),
    createCountColumn("Running leases", "lease_count"),
  ];
  return createTable(columns, cells, (cell) => String(cell.number));
}

export async function renderNodes({ status, gateways }) {
  const nodeColumns = [
    ["Node", (node) => node.name],
    [
      "Health",
      (node) =>
        createBadge(
          getProblem(node) || (node.draining ? "draining" : "up"),
          getProblem(node) ? "bad" : node.draining ? "warning" : "good",
        ),
    ],
    ["Role", (node) => (["no_quorum", "unreachable"].includes(node.role) ? "coordinator" : node.role)],
    ["Live workers", (node) => node.worker_count, "number"],
    ["Blobs", (node) => formatCount(node.blob_count), "number"],
    ["Stored", (node) => formatBytes(node.blob_bytes), "number"],
    ["Certificate expires", (node) => formatTime(node.certificate_expiry_wall_time)],
  ];
  const workerColumns = [
    ["Worker", (worker) => worker.name],
    ["Control address", (worker) => worker.control_address],
    ["Boxes", (worker) => formatCount(worker.box_count), "number"],
    ["Load", createLoadBar],
    ["Reserved spool", createSpoolBar],
  ];
  return [
    renderSummary(status),
    createSection(
      "Nodes",
      `Epoch ${status.epoch}, as ${status.node} reports it.`,
      createTable(nodeColumns, status.nodes, (node) => node.name),
    ),
    status.cells.length > 0 &&
      createSection("Cells", "Each has its own leader, which leases its sites' boxes.", createCellTable(status.cells)),
    status.zones.length > 0 &&
      createSection(
        "Zones",
        "Whether the cluster would continue, and lose nothing, if one zone's nodes and disks were lost now.",
        createZoneTable(status.zones),
      ),
    createSection(
      "Aggregator workers",
      "",
      createTable(workerColumns, status.workers, (worker) => worker.name),
    ),
    gateways.length > 0 && createSection("Gateways", "", createGatewayTable(gateways)),
  ];
}
