// DOM and formatting helpers. Data only ever becomes a text node, never markup.

const MAX_UNWRAPPED_LENGTH = 32;

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// createLink returns a link to this page with parameters, which openLocation reads.
export function createLink(text, parameters) {
  const link = createElement("a", "", text);
  link.href = `#${new URLSearchParams(parameters)}`;
  return link;
}

// showError shows error in the element id, or hides the element if error is null.
export function showError(id, error) {
  getElement(id).hidden = error === null;
  getElement(id).textContent = error?.message ?? "";
}

// renderSummary fills a description list with the [name, text or element] entries that have one.
export function renderSummary(id, entries) {
  const createEntry = ([name, text]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", text));
  getElement(id).replaceChildren(...entries.filter(([, text]) => text).map(createEntry));
}

// renderTable fills table with rows of strings and nulls. A column is {name, isNumber}.
// barValues, if given, holds one number per row, and adds a bar chart. The largest of scaleValues, which has those of all pages, gets a full bar.
export function renderTable(table, columns, rows, barValues, scaleValues = barValues) {
  const getClassName = (index) => (columns[index].isNumber ? "number" : "");
  const createCell = (text, index) =>
    createElement("td", getClassName(index) + (text === null ? " null" : text.length > MAX_UNWRAPPED_LENGTH ? " long" : ""), text ?? "NULL");
  const header = createElement("tr", "", ...columns.map((column, index) => createElement("th", getClassName(index), column.name)));
  const lines = rows.map((row) => createElement("tr", "", ...row.map(createCell)));
  if (barValues) {
    const getMagnitude = (value) => (Number.isFinite(value) ? Math.abs(value) : 0);
    const largest = scaleValues.reduce((maximum, value) => Math.max(maximum, getMagnitude(value)), 0) || 1;
    header.append(createElement("th", "chart"));
    lines.forEach((line, index) => {
      const bar = createElement("div", barValues[index] < 0 ? "bar negative" : "bar");
      bar.style.width = `${(100 * getMagnitude(barValues[index])) / largest}%`;
      line.append(createElement("td", "chart", bar));
    });
  }
  table.replaceChildren(createElement("thead", "", header), createElement("tbody", "", ...lines));
}

export const formatCount = (count) => count.toLocaleString("en-US");

export const formatMilliseconds = (milliseconds) => `${milliseconds.toFixed(1)} ms`;

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}
