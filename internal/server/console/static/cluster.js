// Renders the cluster's status.

import { createElement, formatBytes, formatCount, getElement, renderSummary } from "./view.js";

const WORKER_STATES = ["up", "full", "down", "draining", "drained"];
// A map with more workers than this uses small cells.
const MAX_LARGE_CELLS = 160;
const MAX_NAMED_NODES = 10;
// Workers that fail together are declared down within this time of each other.
const DETECTION_SPREAD_MS = 5000;

// lastFailure has the number of workers that were down in the last status, and the time at which it last grew.
const lastFailure = { downCount: 0, time: -Infinity };

function recordDownCount(downCount) {
  lastFailure.time = downCount > lastFailure.downCount ? performance.now() : lastFailure.time;
  lastFailure.downCount = downCount;
}

function formatNames(nodes) {
  return nodes.map((node) => node.id).sort().slice(0, MAX_NAMED_NODES).join(", ") + (nodes.length > MAX_NAMED_NODES ? ", …" : "");
}

// listFaults describes each node that does not work as it should.
function listFaults(status, listWorkers) {
  const coordinators = status.coordinators.filter(({ state }) => state !== "leader" && state !== "follower");
  const describe = (subject, nodes) => nodes.length > 0 && `${subject}: ${formatNames(nodes)}.`;
  return [
    describe("Coordinators out of service", coordinators),
    describe("Workers down", listWorkers("down")),
    describe("Workers with a full disk", listWorkers("full")),
  ].filter(Boolean);
}

// describeRisk says what the faults mean for the data.
function describeRisk(status) {
  if (status.unavailable_extents > 0) {
    const tables = [...new Set(status.unavailable_ranges.map((range) => range.table))].join(", ");
    return `Data is unavailable: ${formatCount(status.unavailable_extents)} extents of ${tables} have no reachable copy, and queries on them fail.`;
  }
  const reducedCount = status.under_replicated_extents - status.unverified_extents;
  if (reducedCount > 0) {
    return `Data is at risk: ${formatCount(reducedCount)} extents have fewer reachable copies than they should. Answers are still exact.`;
  }
  if (status.unverified_extents > 0) {
    return `Data may be at risk: restarted workers have yet to verify their copies of ${formatCount(status.unverified_extents)} extents. Answers are still exact.`;
  }
  if (performance.now() - lastFailure.time < DETECTION_SPREAD_MS) {
    return "Whether data is at risk is not known yet.";
  }
  return "No data is at risk: every record has two copies.";
}

function showWarning(text, isSevere) {
  const warning = getElement("warning");
  warning.hidden = text === "";
  warning.classList.toggle("severe", isSevere);
  if (warning.textContent !== text) { // A screen reader announces every assignment.
    warning.textContent = text;
  }
}

// renderStatusFailure blames the coordinator that serves the page only if isRunning is false.
export function renderStatusFailure(error, isRunning) {
  getElement("cluster").classList.add("stale");
  getElement("cluster").hidden = error.isForbidden;
  if (error.isForbidden) { // A restricted token may run queries, but not read the status.
    showWarning("", false);
    return;
  }
  const unknownRisk = "Whether data is at risk is unknown";
  const warning = isRunning
    ? `The coordinator at ${location.host} is running, but cannot read the catalog, which needs a majority of the coordinators. ${unknownRisk}.`
    : `${error.message} ${unknownRisk}; try another coordinator.`;
  showWarning(error.isUnauthenticated ? error.message : warning, !error.isUnauthenticated);
}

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
  getElement("cluster").classList.remove("stale");
  getElement("cluster").hidden = false;
  recordDownCount(listWorkers("down").length);
  const faults = listFaults(status, listWorkers);
  const isAtRisk = status.under_replicated_extents > 0;
  showWarning(faults.length > 0 || isAtRisk ? [...faults, describeRisk(status)].join(" ") : "", isAtRisk);
}

function createWorkerCell(worker) {
  const cell = createElement("span", `worker ${worker.state}`);
  cell.title = `${worker.id}: ${worker.state}, zone ${worker.zone}, ${worker.extents} extents, ${formatBytes(worker.disk_free_bytes)} free`;
  return cell;
}
