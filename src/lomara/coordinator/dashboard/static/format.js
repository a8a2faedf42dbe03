// Numbers, sizes and times as text.

const MIN_DIGIT_COUNT = 4;
const MAX_DIGIT_COUNT = 12;
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const amountFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });
const dateTimeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
const monthFormat = new Intl.DateTimeFormat("en", { month: "long", year: "numeric", timeZone: "UTC" });

export const MISSING = "–";
export const compareText = new Intl.Collator("en", { numeric: true }).compare;
export const formatCount = (value) => integerFormat.format(value);
export const formatRatio = (part, total) => `${formatCount(part)} / ${formatCount(total)}`;
export const formatAmount = (value) => (value >= 100 ? integerFormat : amountFormat).format(value);
export const formatPlural = (count, noun, plural = `${noun}s`) =>
  `${formatCount(count)} ${count === 1 ? noun : plural}`;
export const formatMonth = (month) => monthFormat.format(new Date(`${month}-01T00:00Z`));
export const formatSentence = (text) => text && `${text[0].toUpperCase()}${text.slice(1)}.`;

// Rounds down, so that a share under a threshold never reads as the threshold.
export function formatPercent(value) {
  const scale = value > 0 && value < 0.1 ? 10 : 1;
  return `${Math.floor(100 * scale * value + 1e-6) / scale}%`;
}

// Uses four significant digits, or more if those would read as an integer or as `neighbour`.
export function formatMetric(value, neighbour = null) {
  if (value === null) return MISSING;
  const round = (number, digitCount) => Number(number.toPrecision(digitCount));
  const isMisleading = (digitCount) => {
    const rounded = round(value, digitCount);
    const hidesFraction = Math.abs(value) < 1000 && Number.isInteger(rounded);
    return rounded !== value && (hidesFraction || (neighbour !== null && rounded === round(neighbour, digitCount)));
  };
  let digitCount = MIN_DIGIT_COUNT;
  while (digitCount < MAX_DIGIT_COUNT && isMisleading(digitCount)) digitCount++;
  const rounded = round(value, digitCount);
  const magnitude = Math.abs(rounded);
  if (magnitude > 0 && (magnitude < 1e-3 || magnitude >= 1e6)) return rounded.toExponential();
  return String(magnitude >= 1e4 && digitCount <= 5 ? Math.round(value) : rounded);
}

export function formatBytes(byteCount) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatAmount(byteCount / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

export const formatMemory = (megabytes) => (megabytes ? formatBytes(megabytes * 1e6) : MISSING);

export function formatDuration(seconds) {
  const units = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
  ];
  const [size, unit] = units.find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return seconds > 0 && seconds < 0.01
    ? "<0.01 s"
    : `${Number((seconds / size).toPrecision(seconds / size < 10 ? 2 : 3))} ${unit}`;
}

// Formats Unix seconds in the browser's time zone, without the date if it is today.
export function formatTime(wallTime) {
  if (wallTime === null) return MISSING;
  const date = new Date(1000 * wallTime);
  return (date.toDateString() === new Date().toDateString() ? timeFormat : dateTimeFormat).format(date);
}

export function toRealSeconds(status, clusterSeconds) {
  return clusterSeconds / status.time_scale;
}

export function formatClusterTime(status, clusterTime) {
  return formatTime(status.wall_time && status.wall_time - toRealSeconds(status, status.cluster_time - clusterTime));
}
