// Lists the tables, and suggests a first query on them.

import { createElement, getElement, renderTable } from "./view.js";

let shownTables = [];

const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;

export const isTableColumn = (name) => shownTables.some((table) => !table.isView && table.columns.some((column) => column.name === name));

function suggestQuery(table) {
  if (!table) {
    return "SHOW TABLES";
  }
  const key = table.columns.find((column) => column.type === "text") ?? table.columns[0];
  return `SELECT ${quoteName(key.name)}, count(*) FROM ${quoteName(table.name)} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10`;
}

export function renderTables(tables) {
  const panel = getElement("tables");
  if (panel.hasChildNodes() && JSON.stringify(tables.map(getDefinition)) === JSON.stringify(shownTables.map(getDefinition))) {
    return; // Rendering again would close the tables that the user has opened.
  }
  const createEntry = (table, index) => {
    const columnList = createElement("table", "");
    renderTable(columnList, [{ name: "Column" }, { name: "Type" }], table.columns.map(({ name, type }) => [name, type]));
    const entry = createElement("details", "", createElement("summary", "", table.name + (table.isView ? " (view)" : "")), columnList);
    entry.open = index === 0;
    return entry;
  };
  shownTables = tables;
  panel.replaceChildren(...(tables.length ? tables.map(createEntry) : ["No tables yet."]));
  getElement("sql").placeholder = suggestQuery(tables[0]);
}

const getDefinition = ({ name, columns, isView }) => [name, columns, isView];
