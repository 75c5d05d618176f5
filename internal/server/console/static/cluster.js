// Renders the cluster's status and tables.

import { createElement, formatCount, getElement, renderSummary, renderTable } from "./view.js";

const WORKER_STATES = ["up", "full", "down", "draining", "drained"];
// A map with more workers than this uses small cells.
const MAX_LARGE_CELLS = 160;
const MAX_NAMED_WORKERS = 20;

export function renderStatus(status) {
  const workers = status.workers ?? [];
  const listWorkers = (state) => workers.filter((worker) => worker.state === state);
  renderSummary("status-summary", [
    ["Workers up", `${formatCount(listWorkers("up").length)} of ${formatCount(workers.length)}`],
    ["Leader", status.coordinators.find((coordinator) => coordinator.state === "leader")?.id ?? "none"],
    ["Extents", formatCount(status.extents)],
    ["Under-replicated", formatCount(status.under_replicated_extents)],
    ["Unavailable", formatCount(status.unavailable_extents)],
    ["Repairs", formatCount(status.running_repairs)],
  ]);
  getElement("health-map").classList.toggle("dense", workers.length > MAX_LARGE_CELLS);
  getElement("health-map").replaceChildren(...workers.map(createWorkerCell));
  getElement("legend").replaceChildren(
    ...WORKER_STATES.map((state) => createElement("span", "", createElement("span", `worker ${state}`), ` ${listWorkers(state).length} ${state}`)),
  );
  const downNames = listWorkers("down").map((worker) => worker.id);
  const ellipsis = downNames.length > MAX_NAMED_WORKERS ? ", …" : "";
  getElement("unhealthy-workers").textContent = downNames.length ? `Down: ${downNames.slice(0, MAX_NAMED_WORKERS).join(", ")}${ellipsis}` : "";
}

function createWorkerCell(worker) {
  const cell = createElement("span", `worker ${worker.state}`);
  cell.title = `${worker.id}: ${worker.state}, zone ${worker.zone}, ${worker.extents} extents`;
  return cell;
}

export function renderTables(tables) {
  const createEntry = (table, index) => {
    const columnList = createElement("table", "");
    renderTable(columnList, [{ name: "Column" }, { name: "Type" }], table.columns.map(({ name, type }) => [name, type]));
    const entry = createElement("details", "", createElement("summary", "", table.name), columnList);
    entry.open = index === 0;
    return entry;
  };
  getElement("tables").replaceChildren(...(tables.length ? tables.map(createEntry) : ["No tables yet."]));
}
