// Remembers statements in the browser: the tab's draft, and the latest ones that ran. Answers and tokens are not stored.

import { createElement, createLink, getElement } from "./view.js";

const MAX_HISTORY_LENGTH = 50;

const readStored = (storage, key) => JSON.parse(storage.getItem(key));

function writeStored(storage, key, content) {
  try {
    storage.setItem(key, JSON.stringify(content));
  } catch {
    // A full storage must not fail the statement.
  }
}

export const loadDraft = () => readStored(sessionStorage, "draft") ?? {};

export const saveDraft = (request) => writeStored(sessionStorage, "draft", request);

const loadHistory = () => readStored(localStorage, "history") ?? [];

export function addToHistory(request, receipt) {
  writeStored(localStorage, "history", [{ request, receipt }, ...loadHistory()].slice(0, MAX_HISTORY_LENGTH));
  renderHistory();
}

export function renderHistory() {
  const createEntry = ({ request, receipt }) =>
    createElement("li", "", createLink(request.sql, request), ...(receipt ? [createLink("receipt", { receipt })] : []));
  getElement("history").replaceChildren(...loadHistory().map(createEntry));
}
