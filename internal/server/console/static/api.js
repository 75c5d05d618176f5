// Calls the coordinator's HTTP API.

import { getElement } from "./view.js";

// APIError is a failed call. isRefusal is set if the coordinator refused it, so that it had no effect.
export class APIError extends Error {
  constructor(message, status = 0) {
    super(message);
    this.isUnauthenticated = status === 401;
    this.isForbidden = status === 403;
    this.isRefusal = status >= 400 && status < 500;
    this.isOverload = status === 429;
  }
}

function describeFailure(cause) {
  switch (cause.name) {
    case "AbortError":
      return "The query was canceled.";
    case "TimeoutError":
      return `The coordinator at ${location.host} does not answer.`;
    default:
      return `The coordinator at ${location.host} cannot be reached.`;
  }
}

// acceptedToken is the last token with which a call of the API has not got 401.
let acceptedToken = "";

export const wasAccepted = (token) => token !== "" && token === acceptedToken;

// A browser repeats a request by itself if a reused connection closes, so a change needs an ID under which it applies once.
export const newRequestHeaders = () => ({ "Shardstat-Request-Id": crypto.getRandomValues(new Uint32Array(4)).join("-") });

// callAPI returns the decoded response, or throws an APIError.
export async function callAPI(path, options) {
  const token = getElement("token").value.trim();
  let response, body;
  try {
    response = await fetch(path, { ...options, headers: { ...options.headers, ...(token && { Authorization: `Bearer ${encodeURI(token)}` }) } });
    body = await response.json();
  } catch (cause) {
    throw new APIError(describeFailure(cause));
  }
  if (response.status === 401) {
    getElement("token-field").hidden = false;
  } else if (path.startsWith("/v1/")) {
    acceptedToken = token;
  }
  if (!response.ok) {
    throw new APIError(body.error.message, response.status);
  }
  return body;
}
