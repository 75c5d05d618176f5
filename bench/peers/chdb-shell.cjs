// Runs one statement per input line on embedded ClickHouse, and prints tab-separated rows.
// Like the DuckDB shell, it echoes the argument of ".print".
const { Session } = require("chdb");

const session = new Session(process.argv[1]);
require("readline").createInterface({ input: process.stdin }).on("line", (line) => {
  process.stdout.write(line.startsWith(".print ") ? line.slice(7) + "\n" : session.query(line, "TabSeparated"));
});
