// Remembers statements in the browser: the tab's draft, and the latest ones that ran. Answers and tokens are not stored.
// Each token has its own statements, under its SHA-256, because they can name customers that another token must not see.

import { createElement, createLink, getElement } from "./view.js";

const MAX_HISTORY_LENGTH = 50;

localStorage.removeItem("history"); // Release 0.4.0 kept the statements of all tokens there.

// owner is the suffix of the current token's storage keys. It is null until pendingOwner has resolved.
let owner = "";
let pendingOwner = Promise.resolve(owner);

// A page without TLS has no crypto.subtle unless it is on loopback. A token's statements are then not stored.
async function computeOwner(token) {
  if (token === "" || !crypto.subtle) {
    return token === "" ? "" : null;
  }
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(token));
  return btoa(String.fromCharCode(...new Uint8Array(digest)));
}

const readStored = (storage, name, suffix = owner) => (suffix === null ? null : JSON.parse(storage.getItem(`${name}:${suffix}`)));

// updateStored replaces what the token that is current at the call has stored with the result of computeContent.
async function updateStored(storage, name, computeContent) {
  const suffix = owner ?? (await pendingOwner);
  try {
    if (suffix !== null) {
      storage.setItem(`${name}:${suffix}`, JSON.stringify(computeContent(readStored(storage, name, suffix))));
    }
  } catch {
    // A full storage must not fail the statement.
  }
}

export const loadDraft = () => readStored(sessionStorage, "draft") ?? {};

export const saveDraft = (request) => updateStored(sessionStorage, "draft", () => request);

// selectToken deletes the previous token's draft, and shows the history of token.
export async function selectToken(token) {
  saveDraft({});
  owner = null;
  renderHistory();
  const computation = computeOwner(token);
  pendingOwner = computation;
  const computed = await computation;
  if (pendingOwner === computation) {
    owner = computed;
    renderHistory();
  }
}

export async function addToHistory(request, receipt) {
  await updateStored(localStorage, "history", (entries) => [{ request, receipt }, ...(entries ?? [])].slice(0, MAX_HISTORY_LENGTH));
  renderHistory();
}

export function renderHistory() {
  const createEntry = ({ request, receipt }) =>
    createElement("li", "", createLink(request.sql, request), ...(receipt ? [createLink("receipt", { receipt })] : []));
  getElement("history").replaceChildren(...(readStored(localStorage, "history") ?? []).map(createEntry));
}
