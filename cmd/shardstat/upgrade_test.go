package main

import "testing"

func TestUpgradeChoiceNeedsATableOrAll(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", "CREATE TABLE sizes (size bigint)")
	cli.requireSuccess("snapshot", "pin", "invoice")
	cli.requireSuccess("upgrade", "confirm-names", "--table=sizes", "--since=invoice")
	cli.requireSuccess("upgrade", "keep-rejects", "--all")
	cli.requireSuccess("upgrade", "allow-resends", "--table=sizes")
	cli.requireFailure("exactly one of --table and --all", "upgrade", "confirm-names")
	cli.requireFailure("exactly one of --table and --all", "upgrade", "keep-rejects", "--all", "--table=sizes")
	cli.requireFailure("does not exist", "upgrade", "allow-resends", "--table=missing")
}
