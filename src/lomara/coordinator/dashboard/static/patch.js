// Updates the page in place. An element that stays keeps its scroll position, focus and selection.

// Siblings with equal keys are matched in order.
const getKey = (node) => `${node.nodeName}/${node.dataset?.key ?? ""}`;

function patchAttributes(current, next) {
  for (const { name } of [...current.attributes]) {
    if (name !== "open" && !next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) === value) continue;
    // The content security policy refuses a style attribute, but not the CSSOM.
    if (name === "style") current.style.cssText = value;
    else current.setAttribute(name, value);
  }
}

export function patchNode(current, next) {
  if (current.nodeType === Node.TEXT_NODE) {
    if (current.data !== next.data) current.data = next.data;
    return;
  }
  current.chartOptions = next.chartOptions;
  patchAttributes(current, next);
  const nextValue = next.value;
  // An input that the user has changed ignores its attributes. One with the focus may be ahead of them.
  if (current.nodeName === "INPUT" && current !== document.activeElement) {
    Object.assign(current, { value: nextValue, checked: next.checked });
  }
  patchChildren(current, [...next.childNodes]);
  // An option that the user has chosen ignores its `selected` attribute.
  if (current.nodeName === "SELECT" && current.value !== nextValue) current.value = nextValue;
}

export function patchChildren(parent, nextChildren) {
  const candidates = Map.groupBy([...parent.childNodes].reverse(), getKey);
  const children = nextChildren.map((next) => {
    const current = candidates.get(getKey(next))?.pop();
    if (current) patchNode(current, next);
    return current ?? next;
  });
  for (const obsolete of [...candidates.values()].flat()) obsolete.remove();
  let cursor = parent.firstChild;
  for (const child of children) {
    if (child === cursor) cursor = cursor.nextSibling;
    else parent.insertBefore(child, cursor);
  }
}
