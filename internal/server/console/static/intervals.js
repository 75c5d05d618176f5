// Finds the intervals of a result by time: those that its statement names, or else an assumption from its rows.

// CLOCK_UNITS has the lengths of the usual intervals below a day, in milliseconds.
const CLOCK_UNITS = [3600000, 300000, 60000, 1000, 1];
const DAY_MS = 86400000;
const MAX_CLOCK_CHANGE_MS = 2 * 3600000;

// parseLocalTime returns the clock time of a label of localizeRows, as if its zone were UTC.
const parseLocalTime = (label) => new Date(`${label.slice(0, 10)}T${label.match(/ ([\d:.]+)/)?.[1] ?? "00:00"}Z`);

const UNIT_MS = { week: 7 * DAY_MS, day: DAY_MS, hour: 3600000, minute: 60000, second: 1000, millisecond: 1 };
const UNIT_MONTHS = { year: 12, quarter: 3, month: 1 };
const UNITS_BY_ABBREVIATION = { w: "week", d: "day", h: "hour", hr: "hour", min: "minute", s: "second", sec: "second" };
const FIRST_BUCKET_PATTERN = /^\s*select\s+(?:distinct\s+)?date_(?:trunc|bin)\s*\(\s*(?:interval\s*)?'\s*(\d*)\s*([a-z]+?)s?\s*'(?:::interval)?\s*,(.*)/s;

const countMonths = (time) => 12 * time.getUTCFullYear() + time.getUTCMonth();

function formatLength(length, units) {
  const [name, unit] = Object.entries(units).find(([, candidate]) => length % candidate === 0);
  return `${length / unit} ${name}${length === unit ? "" : "s"}`;
}

// parseFirstBucket returns the count and the unit of the time bucket that is the whole first select item of sql, or null.
// A bucket elsewhere in the statement says nothing about the first column.
function parseFirstBucket(sql) {
  const [, count, unit, rest = ""] = sql.toLowerCase().match(FIRST_BUCKET_PATTERN) ?? [];
  let depth = 1;
  for (const { 0: token, index } of rest.matchAll(/'[^']*'|"[^"]*"|[()]/g)) {
    depth += { "(": 1, ")": -1 }[token] ?? 0;
    if (depth === 0) {
      return /^\s*(?:,|(?!at\s)["\w])/.test(rest.slice(index + 1)) ? [Number(count || 1), UNITS_BY_ABBREVIATION[unit] ?? unit] : null;
    }
  }
  return null;
}

// findBucketIndexes returns the indexes of times by a result of parseFirstBucket, or null unless all times fit it.
function findBucketIndexes(times, labels, [count, unit]) {
  const localTimes = labels.map(parseLocalTime);
  const divideOffsets = (positions, length) => positions.map((position) => (position - positions[0]) / (count * length));
  const isValid = (indexes) => indexes.every(Number.isInteger) && new Set(indexes).size === indexes.length;
  // A clock change shifts the buckets of date_trunc in UTC, and those of date_bin in local time.
  // A bucket can also have its own zone. Its days then differ by a clock change, and its months start within a day of those of UTC.
  const dayOffsets = times.map((time) => {
    const rounded = Math.round((time - times[0]) / DAY_MS) * DAY_MS;
    return UNIT_MS[unit] >= DAY_MS && Math.abs(time - times[0] - rounded) <= MAX_CLOCK_CHANGE_MS ? rounded : NaN;
  });
  const months = times.map((time) => countMonths(new Date(Number(time) + DAY_MS)));
  return [...[times, localTimes, dayOffsets].map((positions) => divideOffsets(positions, UNIT_MS[unit])), divideOffsets(months, UNIT_MONTHS[unit])].find(isValid) ?? null;
}

// countUnits returns each time in the longest unit of which all are multiples, and that unit as {months} or {milliseconds}.
function countUnits(times, labels) {
  const localTimes = labels.map(parseLocalTime);
  const isAligned = (unit) => localTimes.every((time) => time % unit === 0);
  if (!isAligned(DAY_MS)) {
    const unit = CLOCK_UNITS.find((length) => isAligned(length) && times.every((time) => (time - times[0]) % length === 0)) ?? 1;
    return [times.map((time) => (time - times[0]) / unit), { milliseconds: unit }];
  }
  const hasMonths = localTimes.every((time) => time.getUTCDate() === 1);
  return [localTimes.map((time) => (hasMonths ? countMonths(time) : time / DAY_MS)), hasMonths ? { months: 1 } : { milliseconds: DAY_MS }];
}

const multiplyLength = ({ months, milliseconds }, count) => (months ? { months: count * months } : { milliseconds: count * milliseconds });

// listIntervalIndexes returns the index of the interval of each of the ascending times, from 0 on.
// length is {months} or {milliseconds}, and assumedLength describes it if sql does not name it.
export function listIntervalIndexes(times, labels, sql) {
  const bucket = parseFirstBucket(sql);
  const indexes = bucket && findBucketIndexes(times, labels, bucket);
  if (indexes) {
    const [count, unit] = bucket;
    return { indexes, length: multiplyLength({ months: UNIT_MONTHS[unit], milliseconds: UNIT_MS[unit] }, count) };
  }
  const [units, unitLength] = countUnits(times, labels);
  const distances = units.slice(1).map((unit, index) => unit - units[index]);
  // Intervals such as weeks show in that most rows have the shortest distance, and the others a multiple of it.
  const shortest = Math.min(...distances);
  const isRegular = distances.every((distance) => distance % shortest === 0) &&
    distances.filter((distance) => distance === shortest).length > Math.max(1, distances.length / 2);
  const unitCount = isRegular ? shortest : 1;
  const length = multiplyLength(unitLength, unitCount);
  const assumedLength = length.months ? formatLength(length.months, UNIT_MONTHS) : formatLength(length.milliseconds, UNIT_MS);
  return { indexes: units.map((unit) => (unit - units[0]) / unitCount), length, assumedLength };
}

// measureDistance returns the signed, fractional number of intervals between two {time, label}. Days and months follow the local calendar.
function measureDistance(from, to, { months, milliseconds }) {
  const [localFrom, localTo] = [parseLocalTime(from.label), parseLocalTime(to.label)];
  if (!months) {
    return (milliseconds % DAY_MS === 0 ? localTo - localFrom : to.time - from.time) / milliseconds;
  }
  const getPosition = (time) => countMonths(time) + (time - Date.UTC(time.getUTCFullYear(), time.getUTCMonth())) / (31 * DAY_MS);
  return (getPosition(localTo) - getPosition(localFrom)) / months;
}

// countOuterIntervals returns the numbers of intervals of timeWindow before first and after last. A bound is {time, label}, or
// null if it is open. Both numbers are 0 if an interval lies outside timeWindow, since the column is then not the time that it bounds.
export function countOuterIntervals(first, last, length, timeWindow) {
  const leadingCount = timeWindow.start ? Math.ceil(measureDistance(timeWindow.start, first, length)) : 0;
  const trailingCount = timeWindow.end ? Math.ceil(measureDistance(last, timeWindow.end, length)) - 1 : 0;
  return leadingCount >= 0 && trailingCount >= 0 ? [leadingCount, trailingCount] : [0, 0];
}

// describeGaps returns the predicate of a sentence about the intervals without a bar. They are known to be empty only if sql cannot
// have removed their rows, as LIMIT, HAVING, a join, a set operation or the condition of an outer query can. hasNullInterval
// states that one of them has rows, whose values are NULL.
export function describeGaps(sql, hasNullInterval) {
  const words = sql.toLowerCase().replace(/'[^']*'|"[^"]*"|--.*|\/\*[^]*?\*\//g, " ");
  return hasNullInterval || /\b(?:limit|offset|fetch|having|join|except|intersect|distinct\s+on)\b|\bselect\b[^]*\bselect\b/.test(words) ? "have no value in the result" : "are empty";
}
