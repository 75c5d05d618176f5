// Connects the page to the HTTP API.

import { renderStatus, renderTables } from "./cluster.js";
import { hideResult, renderResult } from "./result.js";
import { getElement, showError } from "./view.js";

// The status of a large cluster is costly on a coordinator's link, so it is fetched rarely and without shards.
const STATUS_INTERVAL_MS = 15000;

let runningQuery = null;

// callAPI returns the decoded response, and throws the message of an error response.
async function callAPI(path, options = {}) {
  const token = getElement("token").value.trim();
  const response = await fetch(path, { ...options, headers: token ? { Authorization: `Bearer ${token}` } : {} });
  const body = await response.json();
  if (response.status === 401) {
    getElement("token-field").hidden = false;
  }
  if (!response.ok) {
    throw new Error(body.error.message);
  }
  return body;
}

function setRunningQuery(controller) {
  runningQuery = controller;
  getElement("run").disabled = controller !== null;
  getElement("cancel").disabled = controller === null;
}

async function runQuery() {
  if (runningQuery) {
    return;
  }
  setRunningQuery(new AbortController());
  showError("query-error", null);
  hideResult();
  const body = JSON.stringify({
    sql: getElement("sql").value,
    time_zone: getElement("time-zone").value.trim(),
    snapshot: getElement("snapshot").value.trim(),
    no_cache: getElement("no-cache").checked,
  });
  try {
    const response = await callAPI("/v1/query", { method: "POST", body, signal: runningQuery.signal });
    renderResult(response);
    if (!response.snapshot) {
      refreshTables();
    }
  } catch (error) {
    showError("query-error", error);
  } finally {
    setRunningQuery(null);
  }
}

async function refreshPanel(path, render) {
  try {
    render(await callAPI(path));
    showError("status-error", null);
  } catch (error) {
    showError("status-error", error);
  }
}

const refreshStatus = () => refreshPanel("/v1/status?shards=false", renderStatus);
const refreshTables = () => refreshPanel("/v1/tables", (list) => renderTables(list.tables));

function refreshCluster() {
  refreshStatus();
  refreshTables();
}

getElement("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runQuery();
});
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    runQuery();
  }
});
getElement("cancel").addEventListener("click", () => runningQuery?.abort(new Error("The query was canceled.")));
getElement("token").addEventListener("change", refreshCluster);
setInterval(() => document.hidden || refreshStatus(), STATUS_INTERVAL_MS);
refreshCluster();
