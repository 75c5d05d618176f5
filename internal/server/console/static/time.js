// Shows the API's UTC timestamps in the zone of their query.

const MIDNIGHT = / 00:00:00[+-].*$/;

// newTimeFormatter returns a function from RFC 3339 in UTC to a text such as 2015-05-18 09:00:00.25+09:00.
export function newTimeFormatter(timeZone) {
  const digits = { month: "2-digit", day: "2-digit", hour: "2-digit", minute: "2-digit", second: "2-digit" };
  let format;
  try {
    format = new Intl.DateTimeFormat("en-US", { ...digits, year: "numeric", hourCycle: "h23", timeZoneName: "longOffset", timeZone: timeZone || "UTC" });
  } catch {
    return (text) => text; // The browser does not know the zone. The text names its own.
  }
  return (text) => {
    if (Number.isNaN(Date.parse(text))) {
      return text;
    }
    const parts = Object.fromEntries(format.formatToParts(new Date(text)).map(({ type, value }) => [type, value]));
    const fraction = text.match(/\.\d+/)?.[0] ?? ""; // A Date has only milliseconds.
    const offset = parts.timeZoneName.slice("GMT".length) || "+00:00";
    return `${parts.year.padStart(4, "0")}-${parts.month}-${parts.day} ${parts.hour}:${parts.minute}:${parts.second}${fraction}${offset}`;
  };
}

// localizeRows returns rows with their timestamps in timeZone. A column that has only midnights shows dates.
export function localizeRows(columns, rows, timeZone) {
  const formatTime = newTimeFormatter(timeZone);
  const localized = rows.map((row) => [...row]);
  columns.forEach(({ type }, index) => {
    const timedRows = type === "timestamptz" ? localized.filter((row) => row[index] !== null) : [];
    timedRows.forEach((row) => (row[index] = formatTime(row[index])));
    if (timedRows.every((row) => MIDNIGHT.test(row[index]))) {
      timedRows.forEach((row) => (row[index] = row[index].replace(MIDNIGHT, "")));
    }
  });
  return localized;
}
