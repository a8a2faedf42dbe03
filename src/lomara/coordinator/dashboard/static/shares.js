// How shares are shown, for tasks and for tenants.

import { createChart } from "./chart.js";
import { createBadge } from "./elements.js";
import { formatAmount, formatClusterTime, formatPercent, formatTime, MISSING } from "./format.js";

const PROMISED_SHARE = 0.9;

export const isUnderShare = (share) => share !== null && share < PROMISED_SHARE;

// Idle slots can give a task many times its entitlement, which says nothing about its health.
export const formatShare = (share) => (share === null ? MISSING : formatPercent(Math.min(1, share)));

export function createShareBadge(share) {
  if (share === null) return createBadge("no entitlement");
  return createBadge(
    share < 1 ? `${formatShare(share)} of share` : "full share",
    isUnderShare(share) ? "warning" : "good",
  );
}

export function createSlotChart(status, history, options) {
  const formatPosition = (index) =>
    history.wall_times?.[index]
      ? formatTime(history.wall_times[index])
      : formatClusterTime(status, history.times[index]);
  return createChart({
    positions: history.times,
    formatPosition,
    formatValue: formatAmount,
    includesZero: true,
    ...options,
  });
}
