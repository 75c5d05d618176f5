// Lists the rounds of a query.

import { formatBytes, formatCount, formatMilliseconds, getElement, renderTable } from "./view.js";

export function renderRounds(rounds) {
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
