// Renders an answer, from a response or from a receipt.

import { MAX_BARS, renderTimeChart } from "./chart.js";
import { renderRounds } from "./rounds.js";
import { isTableColumn } from "./tables.js";
import { localizeRows, newTimeFormatter } from "./time.js";
import { createLink, formatBytes, formatCount, formatMilliseconds, getElement, renderSummary, renderTable, showError } from "./view.js";

const PAGE_ROWS = 1000;
const TEXT_TYPES = ["text", "character varying"];
const TEXT_AGGREGATES = ["mode", "min", "max", "percentile_disc", "median", "string_agg"];
const TOKEN_PATTERN = /--.*|\/\*[^]*?\*\/|'[^']*'|(?:"[^"]*")+|[\p{L}\d_$]+|\S/gu;
const CLOCK_PATTERN = /\b(?:now\s*\(|current_(?:date|timestamp)\b)/i;
const NUMBER_TYPES = ["smallint", "integer", "bigint", "numeric", "real", "double precision"];

// shown is the answer on the page: its columns, its rows as received and as displayed, and the first row of the current page.
let shown = null;

// setOutdatedStatement marks the answer as that of sql, which the form no longer holds. Null removes the mark.
export function setOutdatedStatement(sql) {
  showError("outdated", sql === null ? null : new Error(`The form has changed since this answer to: ${sql}`));
  getElement("download").hidden = sql !== null || shown?.isPartial;
}

export function hideResult() {
  getElement("result").hidden = getElement("rounds").hidden = true;
}

// discardResult is hideResult for an answer that the page must no longer hold.
export function discardResult() {
  hideResult();
  shown = null;
  setOutdatedStatement(null);
  for (const id of ["result-summary", "result-table", "time-chart", "chart-column", "rounds-table"]) {
    getElement(id).replaceChildren();
  }
}

// describeSnapshot returns the summary entries that a response and a receipt share.
function describeSnapshot(answer, { sql, time_zone: timeZone, literal_time_zone: literalTimeZone, parameters, receipt }) {
  // Only its receipt repeats a query with parameters, with two zones, or with the fixed offset of a PostgreSQL client.
  const linkedReceipt = receipt ?? ((parameters || literalTimeZone || timeZone?.includes(":")) && answer.id);
  const formatTime = newTimeFormatter(timeZone);
  const bounds = answer.time_bounds;
  return [
    ["Snapshot", answer.snapshot],
    ["Window", bounds && `[${bounds.start ? formatTime(bounds.start) : "-∞"}, ${bounds.end ? formatTime(bounds.end) : "∞"})`],
    ["Older records expired", answer.retained_since && `before ${formatTime(answer.retained_since)}`],
    ["Link", createLink("this query and snapshot", linkedReceipt ? { receipt: linkedReceipt } : { sql, time_zone: timeZone, snapshot: answer.snapshot })],
  ];
}

export function renderResponse(request, response) {
  const { stats, receipt } = response;
  const elapsed = ["Time", formatMilliseconds(stats.elapsed_ms) + (stats.cached ? " (cached)" : "")];
  const share = stats.raw_bytes ? ` (${Number(((100 * stats.network_bytes) / stats.raw_bytes).toPrecision(2))}% of raw)` : "";
  renderSummary("result-summary", !response.snapshot ? [["Command", response.command], ["Batch", response.batch], elapsed] : [
    ["Answer", stats.withheld ? "Exact, on the rows that the token may see" : `Exact, on a snapshot of ${formatCount(stats.snapshot_records)} records`],
    elapsed,
    ["Bytes moved", !stats.withheld && formatBytes(stats.network_bytes) + share],
    ["Receipt", receipt && createLink(receipt, { receipt })],
    ...describeSnapshot(response, request),
  ]);
  renderAnswer(response, request);
  renderRounds(stats.round_details ?? []);
}

export function renderReceipt(receipt) {
  const isPartial = receipt.rows.length < receipt.row_count;
  renderSummary("result-summary", [
    ["Receipt", receipt.id],
    ["Answered", newTimeFormatter(receipt.time_zone)(receipt.created_at)],
    ["Incomplete", isPartial && `The receipt holds ${formatCount(receipt.rows.length)} of ${formatCount(receipt.row_count)} rows. Run the query for all.`],
    ["Parameters", receipt.parameters && JSON.stringify(receipt.parameters)],
    ["Zone of literals", receipt.literal_time_zone],
    ["Digest", receipt.answer_digest],
    ...describeSnapshot(receipt, receipt),
  ]);
  renderAnswer(receipt, receipt, isPartial);
}

// A number that keeps the name of a stored column, or is a mode, identifies something, as a status code does. Any other is a quantity.
function isQuantity(column) {
  return column.isNumber && column.name !== "mode" && !isTableColumn(column.name);
}

// getTimeWindow returns the bounds of a time chart. A window such as "the last day" has no end in its statement, and ends with the answer.
function getTimeWindow(answer, { sql, time_zone: timeZone, snapshot }) {
  const { start, end } = answer.time_bounds ?? {};
  const answerTime = answer.created_at ?? (snapshot ? null : new Date().toISOString());
  const formatTime = newTimeFormatter(timeZone);
  const parseBound = (text) => {
    // A Date has only milliseconds, and a bound such as ts <= '18:00' ends a microsecond after that time.
    const time = Date.parse(text) + (/\.\d{4}/.test(text) ? 1 : 0);
    return Number.isNaN(time) ? null : { time, label: formatTime(new Date(time).toISOString().replace(".000Z", "Z")) };
  };
  return { start: parseBound(start), end: parseBound(end ?? (start && CLOCK_PATTERN.test(sql) ? answerTime : null)) };
}

// describeChart names the plotted column, and the other quantities, which the user can choose instead.
function describeChart(valueIndex) {
  const otherNames = shown.columns.filter((column, index) => index !== valueIndex && isQuantity(column)).map(({ name }) => name);
  return (shown.columns[valueIndex]?.name ?? "") + (otherNames.length ? ` (not plotted: ${otherNames.join(", ")})` : "");
}

function renderAnswer(answer, request, isPartial = false) {
  const { columns, rows } = answer;
  const { sql, time_zone: timeZone } = request;
  shown = {
    columns: columns.map((column) => ({ ...column, isNumber: NUMBER_TYPES.includes(column.type) })),
    rows, displayedRows: localizeRows(columns, rows, timeZone), firstRow: 0, isPartial, sql, timeWindow: getTimeWindow(answer, request),
  };
  setOutdatedStatement(null);
  const choice = getElement("chart-column");
  choice.replaceChildren(new Option("none", -1), ...shown.columns.flatMap((column, index) => (column.isNumber ? [new Option(column.name, index)] : [])));
  choice.value = shown.columns.findLastIndex(isQuantity);
  getElement("result-controls").hidden = columns.length === 0;
  getElement("result").hidden = false;
  renderPage();
}

// listAggregateNames returns the default names of TEXT_AGGREGATES, and the alias of each select item of sql that calls one of them.
function listAggregateNames(sql) {
  const tokens = (sql.match(TOKEN_PATTERN) ?? []).filter((token) => !/^(?:--|\/\*)/.test(token));
  const words = tokens.map((token) => (token[0] === '"' ? token : token.toLowerCase()));
  const names = [...TEXT_AGGREGATES];
  // hasAggregate has an element for each open bracket, which states that the current list item contains such a call.
  const hasAggregate = [false];
  for (const [index, word] of words.entries()) {
    if (word === "(" || word === "[") {
      hasAggregate.push(hasAggregate.pop() || TEXT_AGGREGATES.includes(words[index - 1]), false);
    } else if ((word === ")" || word === "]") && hasAggregate.length > 1) {
      const isInBrackets = hasAggregate.pop();
      hasAggregate.push(hasAggregate.pop() || isInBrackets);
    } else if ([",", "from", "select"].includes(word)) {
      if (hasAggregate.at(-1) && word !== "select") {
        names.push(words[index - 1].replace(/^"|"$/g, "").replaceAll('""', '"'));
      }
      hasAggregate[hasAggregate.length - 1] = false;
    }
  }
  return names;
}

// listSeriesKeys returns the indexes of the columns that name the series of a row. A result does not state which of its columns are
// aggregates, so each that may be one is omitted unless the rows of one time need it to differ: known aggregates first, then
// quantities, then by distinct values.
function listSeriesKeys(valueIndex) {
  const { columns, rows } = shown;
  const countDistinct = (indexes) => new Set(rows.map((row) => JSON.stringify(indexes.map((index) => row[index])))).size;
  if (countDistinct([0]) === rows.length) {
    return [];
  }
  let keys = [...columns.keys()].filter((index) => index > 0 && index !== valueIndex);
  const expectedCount = countDistinct([0, ...keys]);
  const aggregateNames = listAggregateNames(shown.sql);
  const isAggregate = (index) => aggregateNames.includes(columns[index].name);
  const candidates = keys
    .filter((index) => !TEXT_TYPES.includes(columns[index].type) || isAggregate(index))
    .map((index) => ({ index, isAggregate: isAggregate(index), isQuantity: isQuantity(columns[index]), valueCount: countDistinct([index]) }))
    .sort((a, b) => b.isAggregate - a.isAggregate || b.isQuantity - a.isQuantity || b.valueCount - a.valueCount || b.index - a.index);
  for (const candidate of candidates) {
    const otherKeys = keys.filter((index) => index !== candidate.index);
    if (countDistinct([0, ...otherKeys]) === expectedCount) {
      keys = otherKeys;
    }
  }
  return keys;
}

// listTimePoints returns the points of a time chart of the column valueIndex, which are none unless the first column is a time.
function listTimePoints(valueIndex) {
  if (valueIndex < 0 || shown.isPartial || shown.rows.length > MAX_BARS || shown.columns[0].type !== "timestamptz") {
    return [];
  }
  const keys = listSeriesKeys(valueIndex);
  const isSeriesKey = (_, index) => keys.includes(index);
  return shown.displayedRows
    .map((row, index) => ({ time: Date.parse(shown.rows[index][0]), label: row[0], series: row.filter(isSeriesKey).join(", "), text: row[valueIndex] }))
    .filter((point) => !Number.isNaN(point.time));
}

function renderPage() {
  const { columns, displayedRows, firstRow } = shown;
  const rows = displayedRows.slice(firstRow, firstRow + PAGE_ROWS);
  // Only the lengths of bars pass through floating point; the cells keep the exact text.
  const valueIndex = Number(getElement("chart-column").value);
  const chartOptions = { sql: shown.sql, timeWindow: shown.timeWindow, caption: describeChart(valueIndex) };
  const hasRowBars = !renderTimeChart(listTimePoints(valueIndex), chartOptions) && valueIndex >= 0 && displayedRows.length > 1;
  const barValues = hasRowBars ? displayedRows.map((row) => Number(row[valueIndex])) : undefined;
  renderTable(getElement("result-table"), columns, rows, barValues?.slice(firstRow, firstRow + PAGE_ROWS), barValues);
  getElement("result-table").parentElement.scrollTo(0, 0);
  const range = rows.length < displayedRows.length ? `${formatCount(firstRow + 1)} to ${formatCount(firstRow + rows.length)} of ` : "";
  getElement("result-note").textContent = `Rows: ${range}${formatCount(displayedRows.length)}`;
  getElement("previous-page").hidden = firstRow === 0;
  getElement("next-page").hidden = firstRow + PAGE_ROWS >= displayedRows.length;
}

// formatCSVField quotes a text, and keeps a spreadsheet from reading it as a formula. NULL is an empty field.
function formatCSVField(text, { isNumber, type }) {
  if (text === null || isNumber) {
    return text ?? "";
  }
  const isFormula = TEXT_TYPES.includes(type) && /^ *[=+\-@\t\r\n]/.test(text);
  return `"${isFormula ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

function downloadCSV() {
  const header = shown.columns.map((column) => formatCSVField(column.name, { type: "text" }));
  const rows = shown.displayedRows.map((row) => row.map((text, index) => formatCSVField(text, shown.columns[index])));
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([header, ...rows].map((fields) => `${fields.join(",")}\r\n`), { type: "text/csv" }));
  link.download = "result.csv";
  link.click();
  URL.revokeObjectURL(link.href);
}

export function startResultControls() {
  const movePage = (pageCount) => {
    shown.firstRow += pageCount * PAGE_ROWS;
    renderPage();
  };
  getElement("previous-page").addEventListener("click", () => movePage(-1));
  getElement("next-page").addEventListener("click", () => movePage(1));
  getElement("chart-column").addEventListener("change", renderPage);
  getElement("download").addEventListener("click", downloadCSV);
  for (const table of [getElement("result-table"), getElement("rounds-table")]) {
    const container = table.parentElement;
    const observer = new ResizeObserver(() => container.classList.toggle("overflowing", container.scrollWidth > container.clientWidth));
    observer.observe(container);
    observer.observe(table);
  }
}
