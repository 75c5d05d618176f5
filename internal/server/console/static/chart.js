// Draws a result by time as bars on a time axis, on which an interval without a row is a gap.

import { countOuterIntervals, describeGaps, listIntervalIndexes } from "./intervals.js";
import { createElement, formatCount, getElement } from "./view.js";

export const MAX_BARS = 10000;
const MAX_SERIES = 8;
// A narrower bar could vanish between two pixels, so adjacent intervals share a bar instead.
const MIN_BAR_PIXELS = 3;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, text]) => shape.setAttribute(name, text));
  shape.append(...children);
  return shape;
}

// renderTimeChart draws points of {time, label, series, text}, where time is in milliseconds and text is the
// exact value or null. The axis spans timeWindow, as countOuterIntervals takes it. It returns false, and draws nothing, if they are too few or too many for a chart.
export function renderTimeChart(allPoints, { sql, timeWindow, caption }) {
  const points = allPoints.filter((point) => point.text !== null);
  const times = [...new Set(points.map((point) => point.time))].sort((a, b) => a - b);
  const series = [...new Set(points.map((point) => point.series))];
  getElement("time-chart").hidden = true;
  if (times.length === 0 || points.length > MAX_BARS || series.length > MAX_SERIES) {
    return false;
  }
  const labels = new Map(points.map((point) => [point.time, point.label]));
  const findLabel = (time) => labels.get(time);
  const { indexes, length, assumedLength } = listIntervalIndexes(times, times.map(findLabel), sql);
  const [first, last] = [times[0], times.at(-1)].map((time) => ({ time, label: findLabel(time) }));
  const [leadingCount, trailingCount] = countOuterIntervals(first, last, length, timeWindow);
  if (times.length === 1 && (assumedLength || leadingCount + trailingCount === 0)) {
    return false;
  }
  getElement("time-chart").hidden = false;
  const assumption = assumedLength ? `, assuming ${assumedLength} each` : "";
  const slots = new Map(indexes.map((slot, index) => [times[index], leadingCount + slot]));
  const slotCount = slots.get(last.time) + 1 + trailingCount;

  const getHeight = (point) => (Number.isFinite(Number(point.text)) ? Number(point.text) : 0);
  const [low, high] = [Math.min(0, ...points.map(getHeight)), Math.max(0, ...points.map(getHeight))];
  const scale = 100 / (high - low || 1);
  const width = 0.9 / series.length;
  const maxColumnCount = Math.max(1, Math.floor(getElement("time-chart").clientWidth / MIN_BAR_PIXELS / series.length));
  const slotsPerBar = Math.ceil(slotCount / maxColumnCount);
  const viewWidth = Math.ceil(slotCount / slotsPerBar);
  const getColumn = (point) => Math.floor(slots.get(point.time) / slotsPerBar);
  const createBar = (barPoints) => {
    const [column, seriesIndex] = [getColumn(barPoints[0]), series.indexOf(barPoints[0].series)];
    const title = barPoints.map((point) => `${point.label} ${point.series}: ${point.text}`).join("\n");
    const createBox = (bottom, top, className) => createShape("rect", {
      x: column + 0.05 + seriesIndex * width, width, y: (high - Math.max(0, top)) * scale,
      height: (Math.max(0, top) - Math.min(0, bottom)) * scale, class: `series${seriesIndex}${className}`,
    }, createShape("title", {}, title));
    const hasGap = new Set(barPoints.map((point) => point.time)).size < Math.min(slotsPerBar, slotCount - column * slotsPerBar);
    const heights = [...barPoints.map(getHeight), ...(hasGap ? [0] : [])];
    const [lowest, highest] = [Math.min(...heights), Math.max(...heights)];
    // The solid box is the part that the bars of all its intervals would share, and the light one the part that any would cover.
    return [...(lowest < highest ? [createBox(lowest, highest, " range")] : []), createBox(highest, lowest, "")];
  };
  const bars = [...Map.groupBy(points, (point) => `${getColumn(point)} ${point.series}`).values()].flatMap(createBar);
  const barNote = `Each bar has ${formatCount(slotsPerBar)} intervals. It is solid up to the lowest value, and light up to the highest.`;
  const emptyCount = slotCount - times.length;
  const isOnAxis = ({ time }) => (leadingCount > 0 || time > first.time) && (trailingCount > 0 || time < last.time);
  const gapDescription = describeGaps(sql, allPoints.some((point) => isOnAxis(point) && !slots.has(point.time)));
  const [startLabel, endLabel] = [leadingCount ? timeWindow.start : first, trailingCount ? timeWindow.end : last].map(({ label }) => label);
  const maximumLabel = high < 1 ? String(Number(high.toPrecision(3))) : formatCount(high);
  const legend = series.length > 1 ? series.map((name, index) => createElement("span", `series${index}`, `■ ${name}`)) : [];
  getElement("time-chart").replaceChildren(
    createElement("figcaption", "", caption),
    createElement("div", "axis", createElement("span", "", maximumLabel), ...legend),
    createShape("svg", { viewBox: `0 0 ${viewWidth} 100`, preserveAspectRatio: "none", role: "img" }, ...bars),
    createElement("div", "axis", ...[
      startLabel, emptyCount ? `${formatCount(emptyCount)} of ${formatCount(slotCount)} intervals ${gapDescription}${assumption}` : "", endLabel,
    ].map((text) => createElement("span", "", text))),
    ...(slotsPerBar > 1 ? [createElement("p", "note", barNote)] : []),
  );
  return true;
}
