// The list of sites, and one site's own page.

import { createGatewayTable } from "./cluster_views.js";
import { createActionButton, createDownloadLink } from "./controls.js";
import {
  createAlert,
  createBadge,
  createBar,
  createCode,
  createDetails,
  createElement,
  createEmptyState,
  createLink,
  createSection,
  createTable,
  createTile,
  createTiles,
  createTitle,
  setKey,
} from "./elements.js";
import {
  compareText,
  formatCount,
  formatMemory,
  formatPercent,
  formatPlural,
  formatRatio,
  formatTime,
  MISSING,
} from "./format.js";

const SHORT_DIGEST_LENGTH = 12;

const compareNames = (first, second) => compareText(first.name, second.name);
const countUpdates = (site) => site.update_count;
const formatList = (items) => items.join(", ") || MISSING;

// `rules` has is_paused and is_outside_hours.
function createSiteBadge(rules, onlineCount, failingCount) {
  if (rules.is_paused) return createBadge("paused", "warning");
  if (rules.is_outside_hours) return createBadge("outside its hours");
  if (failingCount) {
    return failingCount < onlineCount ? createBadge(`${formatCount(failingCount)} failing`, "warning") : createBadge("failing", "bad");
  }
  return onlineCount ? createBadge("active", "good") : createBadge("offline", "bad");
}

export async function renderSites({ status, fetchJson }) {
  const { sites } = await fetchJson("sites");
  const largestCount = Math.max(...sites.map(countUpdates));
  const getBusyFraction = (site) => site.busy_slot_count / (site.online_slot_count || 1);
  const columns = [
    ["Site", (site) => (status.caller.role === "member" ? site.name : createLink(`sites/${site.name}`, site.name))],
    ["State", (site) => createSiteBadge(site, site.online_box_count, site.failing_box_count)],
    [
      "Boxes online",
      (site) => createBar(site.online_box_count / site.box_count, formatRatio(site.online_box_count, site.box_count)),
    ],
    ["Busy slots", (site) => createBar(getBusyFraction(site), formatPercent(getBusyFraction(site)))],
    ["Acknowledged updates", (site) => createBar(countUpdates(site) / largestCount, formatCount(countUpdates(site)))],
    ["Updates per box", (site) => (countUpdates(site) / site.box_count).toFixed(1), "number"],
    ["Tasks", (site) => Object.keys(site.update_counts).length, "number"],
  ];
  const table = createTable(columns, sites.sort(compareNames), (site) => site.name);
  table.classList.add("unbounded");
  return [createSection("Sites", "", sites.length ? table : createEmptyState("No box has connected."))];
}

const isFailing = (box) => box.is_online && box.failing_tasks.length > 0;

function createBoxTable(boxes) {
  const createState = (box) => {
    if (box.is_revoked) return createBadge("revoked", "warning");
    if (isFailing(box)) return createBadge("failing", "bad");
    return box.is_online ? createBadge("online", "good") : createBadge("offline", "bad");
  };
  const columns = [
    ["Box", (box) => box.name],
    ["State", createState],
    ["Offline since", (box) => formatTime(box.offline_wall_time)],
    ["Slots", (box) => box.slot_count || MISSING, "number"],
    boxes.some((box) => box.memory_mb) && ["Memory", (box) => formatMemory(box.memory_mb), "number"],
    boxes.some((box) => box.gpus) && ["GPUs", (box) => box.gpus || MISSING, "number"],
    ["Running", (box) => formatList(box.running_tasks)],
    boxes.some(isFailing) && ["Last lease failed", (box) => formatList(box.failing_tasks), "text"],
    ["Datasets", (box) => formatList(box.datasets)],
    ["Trainers", (box) => formatList([...box.trainers, ...(box.runs_bundles ? ["approved bundles"] : [])])],
  ];
  const getRank = (box) => (isFailing(box) ? -1 : Number(box.is_online));
  boxes.sort((first, second) => getRank(first) - getRank(second) || compareNames(first, second));
  return boxes.length ? createTable(columns, boxes, (box) => box.name) : createEmptyState("No box is enrolled.");
}

function createTaskTable(tasks) {
  const createState = (task) => {
    if (task.is_withdrawn) {
      return [task.status !== "running" && createBadge(task.status), createBadge("withdrawn", "warning")];
    }
    return task.needs_approval
      ? createBadge("needs approval", "warning")
      : createBadge(task.status, task.status === "running" ? "good" : "");
  };
  const columns = [
    ["Task", ({ spec }) => spec.name],
    ["State", createState],
    ["Tenant", ({ spec }) => spec.tenant],
    ["Dataset", ({ spec }) => spec.dataset],
    [
      "Code",
      ({ spec }) => (spec.bundle ? ["bundle ", createCode(spec.bundle.slice(0, SHORT_DIGEST_LENGTH))] : spec.trainer),
    ],
    tasks.some(({ spec }) => spec.privacy) && [
      "Privacy",
      ({ spec }) => (spec.privacy ? `ε ≤ ${spec.privacy.max_epsilon}` : MISSING),
    ],
    ["Updates", (task) => formatCount(task.update_count), "number"],
    ["First lease", (task) => formatTime(task.first_wall_time)],
    ["Last lease", (task) => formatTime(task.last_wall_time)],
    ["Config", ({ spec }) => createDetails("spec", spec)],
  ];
  const getKey = (task) => `${task.spec.name}/${task.id}`;
  return tasks.length
    ? createTable(columns, tasks, getKey)
    : createEmptyState("No task has asked for this site's data.");
}

// Lists the bundles that the site has approved, or that a task needs there.
function createBundleTable(role, path, rules, tasks, bundles) {
  const isApproved = (bundle) => Object.hasOwn(rules.approvals, bundle.digest);
  const getKey = (bundle) => bundle.digest.slice(0, SHORT_DIGEST_LENGTH);
  const formatArrays = ({ arrays }) => Object.entries(arrays).map(([name, shape]) => `${name} [${shape.join(", ")}]`);
  const createButton = (bundle) => {
    const approvalPath = `${path}/approvals/${bundle.digest}`;
    if (isApproved(bundle)) {
      return createActionButton("Revoke", "DELETE", approvalPath, `Revoke bundle ${getKey(bundle)}, and stop its leases here?`);
    }
    const arrays = formatArrays(bundle).join(", ");
    const question =
      `Let this site's boxes run bundle ${bundle.digest} of ${bundle.tenants.join(", ")} on their data` +
      `${arrays && `, and send the arrays ${arrays}`}? Review its code first.`;
    return role === "site_admin" ? createActionButton("Approve", "PUT", approvalPath, question) : MISSING;
  };
  const columns = [
    ["Bundle", (bundle) => createCode(getKey(bundle))],
    ["State", (bundle) => (isApproved(bundle) ? createBadge("approved", "good") : createBadge("not approved", "warning"))],
    ["Tenants", (bundle) => formatList(bundle.tenants)],
    ["Arrays that may leave", (bundle) => formatList(formatArrays(bundle)), "text"],
    ["Code", (bundle) => createDownloadLink(formatPlural(bundle.file_count, "file"), `bundles/${bundle.digest}`, `${getKey(bundle)}.zip`)],
    ["Action", createButton],
  ];
  const needed = new Set(tasks.filter((task) => task.needs_approval).map((task) => task.spec.bundle));
  const shown = bundles.filter((bundle) => isApproved(bundle) || needed.has(bundle.digest));
  return shown.length > 0 && createSection("Bundles", "", createTable(columns, shown, getKey));
}

function createPauseButton(name, path, rules) {
  if (rules.is_paused) return createActionButton("Resume", "POST", `${path}/resume`);
  return createActionButton("Pause", "POST", `${path}/pause`, `Stop all training at ${name}, and revoke its leases?`);
}

function createControlTable(rules) {
  const { windows, time_zone: timeZone } = rules.hours;
  const approvals = Object.entries(rules.approvals).map(
    ([digest, approval]) =>
      `${digest.slice(0, SHORT_DIGEST_LENGTH)} (${approval.actor}, ${formatTime(approval.wall_time)})`,
  );
  const controls = [
    ["Paused", rules.is_paused ? "yes" : "no", rules.is_paused ? "site resume" : "site pause"],
    ["Allowed hours", windows.length ? `${windows.join("; ")} (${timeZone})` : "always", "site hours"],
    ["Withdrawn from", formatList(rules.withdrawals), "site withdraw TASK"],
    ["Approved bundles", formatList(approvals), "bundle approve DIGEST"],
  ];
  const columns = [
    ["Control", (control) => control[0]],
    ["Setting", (control) => control[1], "text"],
    ["Change it with", (control) => createCode(`lomara ${control[2]}`)],
  ];
  return createTable(columns, controls, (control) => control[0]);
}

export async function renderSite({ status, gateways, fetchJson }, name) {
  const path = `sites/${encodeURIComponent(name)}`;
  const [rules, { boxes }, { tasks }, { sites }, { bundles }] = await Promise.all([
    fetchJson(path),
    fetchJson(`${path}/boxes`),
    status.caller.role === "monitor" ? { tasks: null } : fetchJson(`${path}/tasks`),
    fetchJson("sites"),
    fetchJson("bundles"),
  ]);
  const { role } = status.caller;
  const failingCount = boxes.filter(isFailing).length;
  const problems = [[boxes.filter((box) => !box.is_online).length, "offline"], [failingCount, "failing"]]
    .filter(([count]) => count)
    .map(([count, state]) => `${formatCount(count)} ${state}`);
  const totals = sites.find((site) => site.name === name);
  const onlineCount = boxes.filter((box) => box.is_online).length;
  const runningCount = new Set(boxes.flatMap((box) => box.running_tasks)).size;
  const waitingNames = (tasks ?? [])
    .filter((task) => task.needs_approval && !task.is_withdrawn)
    .map((task) => task.spec.name);
  const ownGateways = gateways.filter((gateway) => gateway.site === name);
  const approvalAlert = createAlert("warning", `Waiting for the site to approve its code: ${waitingNames.join(", ")}.`);
  return [
    createTitle(name, createSiteBadge(rules, onlineCount, failingCount), role !== "monitor" && createPauseButton(name, path, rules)),
    createTiles(
      createTile(
        "Boxes online",
        formatRatio(onlineCount, boxes.length),
        problems.length ? createElement("span", "bad", problems.join(", ")) : "",
      ),
      createTile(
        "Busy slots",
        formatRatio(totals?.busy_slot_count ?? 0, totals?.online_slot_count ?? 0),
        `${formatPlural(runningCount, "task")} running`,
      ),
      createTile("Updates sent", formatCount(totals ? countUpdates(totals) : 0), "acknowledged, in all"),
    ),
    waitingNames.length > 0 && setKey("approvals", approvalAlert),
    tasks && createBundleTable(role, path, rules, tasks, bundles),
    createSection("Boxes", "Failing and offline ones first.", createBoxTable(boxes)),
    tasks &&
      createSection(
        "Tasks",
        "Everything that has run on the site's data or asks for it, deleted tasks too.",
        createTaskTable(tasks),
      ),
    ownGateways.length > 0 && createSection("Gateways", "", createGatewayTable(ownGateways)),
    createSection("Controls", "", createControlTable(rules)),
  ];
}
