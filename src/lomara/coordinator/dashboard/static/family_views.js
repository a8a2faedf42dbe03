// Merge families: their groups, splits and affinities.

import {
  createBadge,
  createCode,
  createElement,
  createEmptyState,
  createNote,
  createSection,
  setKey,
} from "./elements.js";
import { formatSentence, formatTime } from "./format.js";

const createGroupBadges = (groups) => groups.map((group) => createBadge(group.join(" + "), "primary"));

export function createSplitList(splits) {
  const items = splits.map(({ groups, last_version: version, wall_time: wallTime, reason }) =>
    createElement(
      "li",
      "",
      createElement("b", "", `${groups.length > 1 ? "Split" : "Stayed merged"} after v${version}`),
      wallTime !== null && createElement("span", "muted", ` ${formatTime(wallTime)}`),
      groups.length > 1 && createElement("p", "", createGroupBadges(groups)),
      reason && createElement("p", "", formatSentence(reason)),
    ),
  );
  return createElement("ol", "timeline", items);
}

function createAffinityMatrix({ affinity, affinity_tasks: tasks }) {
  const largestMagnitude = Math.max(...affinity.flat().map(Math.abs)) || 1;
  const createCell = (value) => {
    const cell = createElement("td", "", value.toFixed(3));
    const percent = Math.round((50 * Math.abs(value)) / largestMagnitude);
    cell.style.background = `color-mix(in srgb, var(${value < 0 ? "--secondary" : "--primary"}) ${percent}%, transparent)`;
    return cell;
  };
  const createHeading = (text) => createElement("th", "", text);
  const rows = affinity.map((row, index) => createElement("tr", "", createHeading(tasks[index]), row.map(createCell)));
  const table = createElement("table", "matrix", createElement("tr", "", ["", ...tasks].map(createHeading)), rows);
  return [
    createElement("div", "scroller", table),
    createNote("Affinity: how much each column's task helps each row's task."),
  ];
}

function createFamilyCard(family) {
  const tenants = (family.tenants ?? []).join(", ");
  const card = createElement(
    "article",
    "card",
    createElement(
      "div",
      "row",
      createElement("h3", "", family.name),
      createElement("span", "muted", tenants),
      createBadge(family.is_waiting ? "waiting for members" : family.measuring ? "measuring affinity" : "decided"),
    ),
    createElement("p", "", createElement("span", "muted", "Grouped as "), createGroupBadges(family.groups)),
    family.affinity.length ? createAffinityMatrix(family) : createNote("No affinity is measured yet."),
    family.splits.length > 0 && createSplitList(family.splits),
  );
  return setKey(`${family.name}/${tenants}`, card);
}

export async function renderFamilies({ fetchJson }) {
  const { families } = await fetchJson("families");
  return [
    createSection(
      "Merge families",
      "Related tasks train one shared trunk, and split into groups once their affinities are known.",
      families.length
        ? createElement("div", "cards wide", families.map(createFamilyCard))
        : createEmptyState("No task sets ", createCode("merge_family"), "."),
    ),
  ];
}
