// Runs the statement in the form, and restores the form from a link or after a reload.

import { callAPI, newRequestHeaders, wasAccepted } from "./api.js";
import { addToHistory, loadDraft, renderHistory, saveDraft, selectToken } from "./history.js";
import { discardResult, hideResult, renderReceipt, renderResponse, setOutdatedStatement } from "./result.js";
import { getElement, showError } from "./view.js";

// A statement that is not recognized as a query is treated as a change.
const QUERY_PATTERN = /^(?:\s|\(|--.*\n|\/\*(?:(?!\/\*|\*\/)[^])*\*\/)*(?:select|with|explain|show|describe|values|table)\b/i;
const FIELD_IDS = { sql: "sql", time_zone: "time-zone", snapshot: "snapshot" };

let runningQuery = null;
let shownError = null;
// answeredForm is the content of the form to which the answer on the page belongs.
let answeredForm = null;
// linkedSQL is the statement with which a link or a receipt has set the snapshot, or null if the user has chosen that.
let linkedSQL = null;
// openedReceipt has the ID of the receipt that has filled the form, and that content of the form, or is null.
let openedReceipt = null;
// A click on a receipt cancels the running request if isReadOnly, and otherwise waits for its outcome. Until then, hasPendingLocation is set.
let isReadOnly = false;
let hasPendingLocation = false;
// unrefusedSQL is the last statement that was sent, or null if the coordinator has refused it. It may end within a double click.
let unrefusedSQL = null;
// currentToken is the token to which the form and the answer belong.
let currentToken = "";

const readForm = () => Object.fromEntries(Object.entries(FIELD_IDS).map(([name, id]) => [name, getElement(id).value]));

function fillForm(request) {
  const defaults = { sql: "", time_zone: getElement("time-zone").value || Intl.DateTimeFormat().resolvedOptions().timeZone, snapshot: "" };
  for (const [name, id] of Object.entries(FIELD_IDS)) {
    getElement(id).value = request[name] ?? defaults[name];
  }
  linkedSQL = request.linked_sql === undefined ? getElement("sql").value : request.linked_sql;
  openedReceipt = request.opened_receipt ?? null;
}

function markOutdatedAnswer() {
  setOutdatedStatement(answeredForm && JSON.stringify(answeredForm) !== JSON.stringify(readForm()) ? answeredForm.sql : null);
}

// storeForm keeps the form across a reload. A snapshot that came with another statement is dropped first.
function storeForm() {
  if (linkedSQL !== null && linkedSQL !== getElement("sql").value) {
    getElement("snapshot").value = "";
    linkedSQL = null;
  }
  saveDraft({ ...readForm(), linked_sql: linkedSQL, opened_receipt: openedReceipt });
  history.replaceState(null, "", location.pathname);
}

function showQueryError(error) {
  shownError = error;
  showError("query-error", error);
}

// selectErrorPosition selects the word at which an error message locates the error.
function selectErrorPosition(message) {
  const [, line, column] = message.match(/line (\d+), column (\d+)/) ?? [];
  const editor = getElement("sql");
  const lines = editor.value.split("\n").slice(0, line);
  if (line && lines.length === Number(line)) {
    const start = [...lines.slice(0, -1), [...lines.at(-1)].slice(0, column - 1).join("")].join("\n").length;
    editor.focus();
    editor.setSelectionRange(start, start + editor.value.slice(start).match(/^(?:\w+|.?)/)[0].length);
  }
}

// runExclusively runs action while the form shows that a statement is running.
async function runExclusively(action) {
  const startTime = performance.now();
  const showProgress = () => (getElement("progress").textContent = `Running for ${((performance.now() - startTime) / 1000).toFixed(1)} s`);
  const setController = (controller) => {
    runningQuery = controller;
    getElement("run").disabled = controller !== null;
    getElement("token").disabled = controller !== null && !isReadOnly; // The outcome of a change belongs to its token.
    getElement("cancel").disabled = getElement("progress").hidden = controller === null;
  };
  const timer = setInterval(showProgress, 100);
  showProgress();
  setController(new AbortController());
  showQueryError(null);
  hideResult();
  try {
    await action(runningQuery.signal);
    markOutdatedAnswer();
  } catch (error) {
    showQueryError(error);
    selectErrorPosition(error.message);
  } finally {
    clearInterval(timer);
    setController(null);
  }
  // The error of a change must stay visible.
  if (hasPendingLocation && (isReadOnly || !shownError)) {
    openLocation();
  } else if (hasPendingLocation) {
    storeForm();
  }
  hasPendingLocation = false;
}

async function sendStatement(request, signal) {
  const body = JSON.stringify({ ...request, no_cache: getElement("no-cache").checked });
  unrefusedSQL = request.sql;
  try {
    const response = await callAPI("/v1/query", { method: "POST", headers: newRequestHeaders(), body, signal });
    addToHistory(request, response.receipt);
    renderResponse(request, response);
  } catch (error) {
    if (error.isRefusal && !error.isOverload) { // An overload does not end the request, and so no earlier attempt of the browser.
      unrefusedSQL = null;
    } else if (!QUERY_PATTERN.test(request.sql)) {
      const cause = signal.aborted ? "You stopped waiting." : error.message;
      throw new Error(`Outcome unknown: the statement may have taken effect, or may still do so. Check the tables. ${cause}`, { cause: error });
    }
    throw error;
  }
}

function runStatement(isConfirmed) {
  const editor = getElement("sql");
  editor.value = editor.value.trim() ? editor.value : editor.placeholder;
  storeForm();
  const request = readForm();
  request.time_zone = request.time_zone.trim();
  request.snapshot = request.snapshot.trim();
  if (JSON.stringify(openedReceipt?.form) === JSON.stringify(readForm())) { // The form lacks the receipt's settings and the zone of its literals.
    request.receipt = openedReceipt.id;
  }
  if (runningQuery) {
    return;
  }
  if (!isConfirmed && request.sql === unrefusedSQL && !QUERY_PATTERN.test(request.sql) && /\binsert\b/i.test(request.sql)) {
    getElement("repeat-dialog").showModal();
    return;
  }
  if (!isConfirmed && !QUERY_PATTERN.test(request.sql) && /\bdrop\b/i.test(request.sql)) {
    getElement("drop-statement").textContent = request.sql;
    getElement("drop-dialog").showModal();
    return;
  }
  answeredForm = readForm();
  isReadOnly = QUERY_PATTERN.test(request.sql);
  runExclusively((signal) => sendStatement(request, signal));
}

// openLocation shows the receipt or fills in the statement that the page's address names. A link never runs a statement.
export function openLocation() {
  const parameters = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (!parameters.receipt) {
    fillForm(parameters.sql ? parameters : loadDraft());
    hideResult();
    showQueryError(null);
  } else if (runningQuery) {
    hasPendingLocation = true;
    if (isReadOnly) {
      runningQuery.abort();
    }
  } else {
    isReadOnly = true;
    runExclusively(async (signal) => {
      const receipt = await callAPI(`/v1/receipts/${encodeURIComponent(parameters.receipt)}`, { signal });
      fillForm(receipt);
      openedReceipt = { id: receipt.id, form: readForm() };
      answeredForm = readForm();
      renderReceipt(receipt);
    });
  }
}

// changeToken removes all that the previous token has left on the page. What was entered before a valid token stays.
export async function changeToken(token) {
  if (token === currentToken) {
    return;
  }
  const hadToken = wasAccepted(currentToken);
  const hasRefusedLink = shownError?.isUnauthenticated && location.hash !== "";
  currentToken = token;
  runningQuery?.abort();
  answeredForm = null;
  getElement("drop-statement").textContent = "";
  discardResult();
  showQueryError(null);
  if (hadToken) {
    fillForm({});
  }
  const selection = selectToken(token);
  if (hasRefusedLink) {
    openLocation();
  } else if (hadToken) {
    history.replaceState(null, "", location.pathname);
  } else if (getElement("sql").value !== "" && location.hash === "") {
    storeForm();
  }
  await selection;
  if (token === currentToken && getElement("sql").value === "" && location.hash === "") {
    fillForm(loadDraft()); // A reload has kept the draft, but not the token.
  }
}

function addConfirmationListeners(dialogID, refusalID, confirmationID) {
  getElement(refusalID).addEventListener("click", () => getElement(dialogID).close());
  getElement(confirmationID).addEventListener("click", () => {
    getElement(dialogID).close();
    runStatement(true);
  });
}

export function startQueryForm() {
  const form = getElement("query-form");
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runStatement(false);
  });
  form.addEventListener("input", (event) => {
    if (event.target.id === FIELD_IDS.snapshot) {
      linkedSQL = null;
    }
    storeForm();
    markOutdatedAnswer();
  });
  getElement("sql").addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      form.requestSubmit();
    }
  });
  getElement("cancel").addEventListener("click", () => runningQuery?.abort());
  addConfirmationListeners("drop-dialog", "keep", "drop");
  addConfirmationListeners("repeat-dialog", "skip-repeat", "repeat");
  fillForm({});
  renderHistory();
}
