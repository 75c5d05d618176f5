// Renders the response to a query.

import { formatBytes, formatCount, formatMilliseconds, getElement, renderSummary, renderTable } from "./view.js";

const MAX_DISPLAYED_ROWS = 1000;
const NUMBER_TYPES = ["bigint", "numeric", "double precision"];

export function hideResult() {
  getElement("result").hidden = getElement("rounds").hidden = true;
}

export function renderResult(response) {
  const columns = response.columns.map(({ name, type }) => ({ name, isNumber: NUMBER_TYPES.includes(type) }));
  const rows = response.rows.slice(0, MAX_DISPLAYED_ROWS);
  // Only the lengths of bars pass through floating point; the cells keep the exact text.
  const chartIndex = columns.findLastIndex((column) => column.isNumber);
  const barValues = chartIndex >= 0 && rows.length > 1 ? rows.map((row) => Number(row[chartIndex])) : undefined;
  renderSummary("result-summary", summarizeResponse(response));
  renderTable(getElement("result-table"), columns, rows, barValues);
  getElement("result-note").textContent =
    rows.length < response.rows.length ? `Showing the first ${formatCount(rows.length)} of ${formatCount(response.rows.length)} rows.` : "";
  getElement("result").hidden = false;
  renderRounds(response.stats.round_details ?? []);
}

function summarizeResponse({ command, snapshot, receipt, stats, time_bounds: bounds }) {
  const elapsed = ["Time", formatMilliseconds(stats.elapsed_ms) + (stats.cached ? " (cached)" : "")];
  if (!snapshot) {
    return [["Command", command], elapsed];
  }
  const share = stats.raw_bytes ? ` (${Number(((100 * stats.network_bytes) / stats.raw_bytes).toPrecision(2))}% of raw)` : "";
  return [
    elapsed,
    ["Bytes moved", formatBytes(stats.network_bytes) + share],
    ["Records in snapshot", formatCount(stats.snapshot_records)],
    ["Snapshot", snapshot],
    ["Receipt", receipt],
    ["Window", bounds && `[${bounds.start ?? "-∞"}, ${bounds.end ?? "∞"})`],
  ];
}

function renderRounds(rounds) {
  const textColumns = ["Method", "Bound", "Slowest node"];
  const names = ["Round", "Method", "Bound", "Candidates", "Pruned", "Time", "Slowest node", "Hedges", "Bytes moved"];
  const rows = rounds.map((round, index) => {
    // A round reports the candidates that it started with, or 0 if it considered every key.
    const remainingCount = rounds[index + 1]?.candidates ?? 0;
    const prunedCount = remainingCount > 0 ? round.candidates - remainingCount : 0;
    return [
      String(index + 1), round.method, round.bound || "–",
      round.candidates ? formatCount(round.candidates) : "all", prunedCount > 0 ? formatCount(prunedCount) : "–",
      formatMilliseconds(round.elapsed_ms), round.slowest_node, formatCount(round.hedges), formatBytes(round.bytes),
    ];
  });
  const columns = names.map((name) => ({ name, isNumber: !textColumns.includes(name) }));
  renderTable(getElement("rounds-table"), columns, rows, rounds.map((round) => round.bytes));
  getElement("rounds").hidden = rounds.length === 0;
}
