// Infers the intervals of a result by time. The distances between its rows do not tell them, since most may be empty.

// CLOCK_UNITS has the lengths of the usual intervals below a day, in milliseconds.
const CLOCK_UNITS = [3600000, 300000, 60000, 1000, 1];
const DAY_MS = 86400000;

// parseLocalTime returns the clock time of a label of localizeRows, as if its zone were UTC.
const parseLocalTime = (label) => new Date(`${label.slice(0, 10)}T${label.match(/ ([\d:.]+)/)?.[1] ?? "00:00"}Z`);

// countUnits returns each time in the longest unit of which all are multiples.
function countUnits(times, labels) {
  const localTimes = labels.map(parseLocalTime);
  const isAligned = (unit) => localTimes.every((time) => time % unit === 0);
  if (!isAligned(DAY_MS)) {
    const unit = CLOCK_UNITS.find((length) => isAligned(length) && times.every((time) => (time - times[0]) % length === 0)) ?? 1;
    return times.map((time) => (time - times[0]) / unit);
  }
  const hasMonths = localTimes.every((time) => time.getUTCDate() === 1);
  return localTimes.map((time) => (hasMonths ? 12 * time.getUTCFullYear() + time.getUTCMonth() : time / DAY_MS));
}

// listIntervalIndexes returns the index of the interval of each of the ascending times, from 0 on.
export function listIntervalIndexes(times, labels) {
  const units = countUnits(times, labels);
  const distances = units.slice(1).map((unit, index) => unit - units[index]);
  // Intervals such as weeks show in that most rows have the shortest distance, and the others a multiple of it.
  const shortest = Math.min(...distances);
  const isRegular = distances.every((distance) => distance % shortest === 0) &&
    distances.filter((distance) => distance === shortest).length > Math.max(1, distances.length / 2);
  return units.map((unit) => (unit - units[0]) / (isRegular ? shortest : 1));
}
