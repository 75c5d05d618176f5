package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// formatTimedCSV returns count records of the given age, each of size bytes.
func formatTimedCSV(age time.Duration, count, size int) string {
	return strings.Repeat(fmt.Sprintf("%d,%d,%s\n", time.Now().Add(-age).Unix(), size, strings.Repeat("x", 1000)), count)
}

const (
	timedCSVHeader   = "ts,size,object_id\n"
	createTimedTable = "CREATE TABLE t (ts timestamptz, size bigint, object_id text)"
)

func TestReplacementIsAtomicAndListedUntilItEnds(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	start := timedCSVHeader + formatTimedCSV(38*day, 10, 1)
	cli.requireSuccess("ingest", "--table=t", "--source=stalled", writeTestFile(t, start+formatTimedCSV(39*day, 1, 7)))
	cli.requireSuccess("ingest", "--table=t", "--source=current", writeTestFile(t, timedCSVHeader+formatTimedCSV(0, 1, 0)))
	cli.requireSuccess("snapshot", "pin", "before")

	// The corrected file takes several batches, and the unclosed quote ends it even with quarantine.
	corrected := start + formatTimedCSV(39*day, 20_000, 2)
	arguments := []string{"ingest", "--table=t", "--source=stalled", "--on-error=quarantine"}
	cli.requireFailure("--as-new", append(arguments, writeTestFile(t, corrected))...)
	_, stderr, err := cli.runWithInput(corrected+`"`, append(arguments, "--replace", "--accept-unterminated", "-")...)
	require.Error(t, err, stderr)
	require.Equal(t, "17", cli.queryRows("SELECT sum(size) FROM t"))
	for _, command := range [][]string{{"status"}, {"loads", "--table=t"}} {
		stdout, _ := cli.requireSuccess(command...)
		require.Regexp(t, `(?s)stale source.*stalled .* 38d .*replacing .*sources: 2, 1 stale; incomplete loads: 1`, stdout)
	}
	_, stderr, err = cli.runWithInput("", "loads", "--table=t", "--check", "--stale-after=1000h")
	require.Error(t, err, "a load is incomplete")
	require.Contains(t, stderr, "may lack records")

	cli.requireSuccess(append(arguments, "--replace", writeTestFile(t, corrected))...)
	_, stderr, err = cli.runWithInput("", "loads", "--table=t", "--check")
	require.Error(t, err, "a source is stale")
	require.Contains(t, stderr, "may lack records")
	cli.requireSuccess("loads", "--table=t", "--check", "--stale-after=1000h")
	require.Equal(t, "40010", cli.queryRows("SELECT sum(size) FROM t"))
	require.Equal(t, "17", cli.queryRows("SELECT sum(size) FROM t", "--snapshot=before"))
	cli.requireOutput("incomplete loads: 0", "status")
}

func TestRecordsBeforeTheCutoffAreRefusedOrQuarantined(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	cli.requireSuccess("retention", "--table=t", "10d")
	content := timedCSVHeader + formatTimedCSV(0, 1, 1) + formatTimedCSV(11*day, 1, 2) + "bad\n"
	cli.requireFailure(`line 3, column "ts"`, "ingest", "--table=t", writeTestFile(t, content))
	cli.requireOutput("quarantined 2 records", "ingest", "--table=t", "--on-error=quarantine", writeTestFile(t, content))

	server, _, _ := strings.Cut(cli.servers, ",")
	for range 2 {
		response, err := http.Post(server+"/v1/tables/t/batches?dedup=content&on_error=quarantine", "text/csv", strings.NewReader(content))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	require.Equal(t, "2", cli.queryRows("SELECT sum(size) FROM t"))
	require.Equal(t, "4", cli.queryRows("SELECT count(*) FROM t_rejects"))
}

func TestIngestNamesTheFilesThatAFailureSkips(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	skippedPath := writeTestFile(t, timedCSVHeader+formatTimedCSV(0, 1, 0))
	_, stderr, err := cli.runWithInput("", "ingest", "--table=t", "--parallel=1", writeTestFile(t, timedCSVHeader+"a,b,c\n"), skippedPath)
	require.Error(t, err)
	require.Contains(t, stderr, skippedPath+": not loaded")
}

func TestIngestLoadsTheFilesAfterARefusedOne(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	const record = "1709287200,5,/a\n"
	cli.requireSuccess("ingest", "--table=t", writeTestFile(t, timedCSVHeader+strings.Repeat(record, 3400)))
	copyPath, newPath := writeTestFile(t, timedCSVHeader+strings.Repeat(record, 3333)+"1709287200,6,/a\n"), writeTestFile(t, timedCSVHeader+"1709373600,7,/b\n")
	_, stderr, err := cli.runWithInput("", "ingest", "--table=t", "--parallel=1", copyPath, newPath)
	require.Error(t, err)
	require.Contains(t, stderr, "has one of its lines")
	require.Equal(t, "3401", cli.queryRows("SELECT count(*) FROM t"))
}

func TestALaterFileOfTheCommandVerifiesAMappedField(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", "CREATE TABLE t (id bigint, referer text)")
	cli.requireSuccess("ingest", "--table=t", "--parallel=1", "--map=referer=ref", "--ignore=pid",
		writeTestFile(t, `{"id":1}`+"\n"), writeTestFile(t, `{"id":2,"ref":"/"}`+"\n"))
	require.Equal(t, "2", cli.queryRows("SELECT count(*) FROM t"))
	cli.requireSuccess("loads", "--table=t", "--check")
}
