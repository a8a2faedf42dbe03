// Inputs, whose state is the query of the URL's fragment, and buttons that request an action.

import { createElement, setKey } from "./elements.js";

const SEARCH_DELAY_MS = 150;
let searchTimer;

export const readList = (query, key) => (query.get(key) ?? "").split(",").filter(Boolean);

function createInput(type, parameter, attributes) {
  const input = Object.assign(createElement("input", ""), { type, ...attributes });
  input.dataset.parameter = parameter;
  return input;
}

export function createSearch(label, query, parameter) {
  const input = createInput("search", parameter, { placeholder: label, ariaLabel: label });
  input.defaultValue = query.get(parameter) ?? "";
  return setKey(parameter, input);
}

// It adds `item` to the list in `parameter`, or removes it. `items` is the list that is shown.
export function createCheckbox(label, parameter, item, items, ariaLabel = label) {
  const input = createInput("checkbox", parameter, { value: item, ariaLabel, defaultChecked: items.includes(item) });
  input.dataset.items = items.join(",");
  return setKey(item, createElement("label", "muted check", input, label));
}

// `labels` is by value. The first is the default.
export function createChoice(label, query, parameter, labels) {
  const options = Object.entries(labels).map(([value, text]) => {
    const isSelected = value === query.get(parameter);
    return setKey(value, new Option(text, value, isSelected, isSelected));
  });
  const select = createElement("select", "", options);
  select.dataset.parameter = parameter;
  return setKey(parameter, createElement("label", "muted", label, select));
}

// With a `question`, the user must confirm the action.
export function createActionButton(label, method, path, question = "") {
  const button = setKey(label, createElement("button", "", label));
  Object.assign(button.dataset, { method, path, question });
  return button;
}

// The page cannot see why a download fails, so a model's version is first read from versionPath.
export function createDownloadLink(label, path, fileName, versionPath = "") {
  const link = Object.assign(createElement("a", "", label), { href: `../v1/${path}`, download: fileName });
  if (versionPath) link.dataset.versionPath = versionPath;
  return link;
}

function storeInput({ type, value, checked, dataset }) {
  const [path, text = ""] = location.hash.slice(1).split("?");
  const query = new URLSearchParams(text);
  if (type === "checkbox") {
    // The query is ahead of the page after two quick clicks.
    const items = query.has(dataset.parameter) ? readList(query, dataset.parameter) : dataset.items.split(",");
    value = [...items.filter((item) => item && item !== value), ...(checked ? [value] : [])].join(",");
  }
  query.set(dataset.parameter, value);
  history.replaceState(history.state, "", `#${path}?${query}`);
}

// `render` shows the page for the URL. requestAction takes a label, a method and a path.
// checkVersion takes a version's path, and resolves to whether its model can be downloaded.
export function handleControls(render, requestAction, checkVersion) {
  addEventListener("input", ({ target }) => {
    if (!target.dataset.parameter) return;
    storeInput(target);
    clearTimeout(searchTimer);
    searchTimer = setTimeout(render, target.type === "search" ? SEARCH_DELAY_MS : 0);
  });
  addEventListener("click", async (event) => {
    const button = event.target.closest("button[data-method]");
    if (!button || event.detail > 1) return; // A double click would undo the action.
    const { method, path, question } = button.dataset;
    if (!question || confirm(question)) await requestAction(button.textContent, method, path);
  });
  addEventListener("click", async (event) => {
    const link = event.target.closest("a[data-version-path]");
    if (!link) return;
    event.preventDefault();
    const { href, download } = link; // A refresh can change them.
    if (await checkVersion(link.dataset.versionPath)) Object.assign(createElement("a", ""), { href, download }).click();
  });
}
