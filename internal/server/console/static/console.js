// Starts the page, and keeps the cluster's panels current.

import { callAPI } from "./api.js";
import { renderStatus, renderStatusFailure } from "./cluster.js";
import { changeToken, openLocation, startQueryForm } from "./query.js";
import { startResultControls } from "./result.js";
import { renderTables } from "./tables.js";
import { getElement } from "./view.js";

const REFRESH_INTERVAL_MS = 2000;
const REFRESH_TIMEOUT_MS = 4000;

let latestRefresh = 0;

const isCoordinatorRunning = () => callAPI("/healthz", { signal: AbortSignal.timeout(REFRESH_INTERVAL_MS) }).then(() => true, () => false);

async function refreshCluster() {
  const refresh = ++latestRefresh;
  const options = { signal: AbortSignal.timeout(REFRESH_TIMEOUT_MS) };
  const [status, list] = await Promise.allSettled([callAPI("/v1/status?shards=false", options), callAPI("/v1/tables", options)]);
  const isRunning = status.reason && !status.reason.isRefusal && (await isCoordinatorRunning());
  if (refresh !== latestRefresh) {
    return; // The token has changed since.
  }
  if (status.value) {
    renderStatus(status.value);
  } else {
    renderStatusFailure(status.reason, isRunning);
  }
  if (list.value) {
    renderTables([...list.value.tables, ...(list.value.views ?? []).map((view) => ({ ...view, isView: true }))]);
  }
}

async function refreshPeriodically() {
  if (!document.hidden) {
    await refreshCluster();
  }
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

getElement("token").addEventListener("change", (event) => {
  renderTables([]);
  changeToken(event.target.value.trim());
  refreshCluster();
});
// A link's statement must not stay in the tab's history, where the Back button would show it under another token.
document.addEventListener("click", (event) => {
  const link = event.target.closest("a[href^='#']");
  if (link && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    location.replace(link.href);
  }
});
window.addEventListener("hashchange", openLocation);
startQueryForm();
startResultControls();
openLocation();
refreshPeriodically();
