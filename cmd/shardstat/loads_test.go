package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

var loadIDPattern = regexp.MustCompile(`\(load (\S+)\)`)

func (c *commandLine) requireFailedCheck(expectedSign string, flags ...string) {
	c.t.Helper()
	_, stderr, err := c.runWithInput("", append([]string{"loads", "--table=t", "--check"}, flags...)...)
	require.Error(c.t, err)
	require.Contains(c.t, stderr, "may lack records: it has "+expectedSign)
}

func TestLoadsAndStatusAgreeOnAStaleSource(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	loadRecords := func(source, records string) (loadID string) {
		_, stderr := cli.requireSuccess("ingest", "--table=t", "--source="+source, writeTestFile(t, timedCSVHeader+records))
		return loadIDPattern.FindStringSubmatch(stderr)[1]
	}
	loadRecords("edge", formatTimedCSV(2*day, 1, 1))
	loadRecords("edge", ",2,/a\n")
	for _, source := range []string{"edge", "mistyped"} {
		cli.requireSuccess("retract", "--table=t", "--load", loadRecords(source, formatTimedCSV(0, 1, 3)))
	}
	cli.requireOutput("sources: 1, 1 stale", "status")
	cli.requireOutput("sources: 1, 1 stale", "loads", "--table=t")
	cli.requireFailedCheck("a stale source")
}

func TestCheckFailsUntilQuarantinedRecordsAreAccepted(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	loadBadRecord := func(size int) (loadID string) {
		path := writeTestFile(t, timedCSVHeader+formatTimedCSV(0, 1, size)+"bad,1,/a\n")
		_, stderr := cli.requireSuccess("ingest", "--table=t", "--on-error=quarantine", path)
		return loadIDPattern.FindStringSubmatch(stderr)[1]
	}
	acceptedID := loadBadRecord(1)
	cli.requireFailedCheck("quarantined records")
	cli.requireSuccess("loads", "--table=t", "--check", "--accept-rejects")
	laterID := loadBadRecord(2)
	cli.requireSuccess("retract", "--table=t", "--load", acceptedID)
	cli.requireFailedCheck("quarantined records")
	cli.requireSuccess("retract", "--table=t", "--load", laterID)
	cli.requireSuccess("loads", "--table=t", "--check")
}

func TestCheckFailsUntilAStoppedFollowerIsAccepted(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	cluster, err := client.New(client.Config{Servers: strings.Split(cli.servers, ",")})
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, cluster.SendHeartbeat(t.Context(), "t", "follower-1", client.Heartbeat{Source: "edge", Name: "/shop.log"}))
	cli.requireSuccess("loads", "--table=t", "--check")
	staleAge := "--stale-after=0s"
	cli.requireOutput("/shop.log", "status", staleAge)
	cli.requireFailedCheck("a stopped follower", staleAge)
	cli.requireFailure("has no follower", "loads", "--table=t", "--accept=follower-2")
	cli.requireSuccess("loads", "--table=t", "--check", staleAge, "--accept=follower-1")
}

func TestTimeFromBeforeAResetOfTheCatalogTimeDoesNotKeepASourceFresh(t *testing.T) {
	check := billingCheck{now: time.Unix(0, 0), staleAge: time.Hour}
	require.True(t, check.isStale(client.SourceStatus{Freshness: client.Freshness{LastCommitTime: new(check.now.Add(365 * day))}}))
}

func TestEmptyArchiveIsListedAndSkipsNoOtherFile(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	archivePath := filepath.Join(t.TempDir(), "a.log.gz")
	require.NoError(t, os.WriteFile(archivePath, nil, 0o600))
	logPath := filepath.Join(t.TempDir(), "b.log")
	require.NoError(t, os.WriteFile(logPath, []byte(`10.0.0.1 - - [31/Jan/2024:00:00:00 +0000] "GET /a HTTP/1.1" 200 1 "-" "-"`+"\n"), 0o600))
	_, stderr, err := cli.runWithInput("", "ingest", "--table=t", "--parallel=1", archivePath, logPath)
	require.Error(t, err)
	require.Contains(t, stderr, "has 0 bytes")
	cli.requireOutput("b.log", "loads", "--table=t")
	cli.requireFailedCheck("an incomplete load")
}

func TestIdleSourceIsNotStaleOnceItsFollowerHasFinishedAPoll(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	cli.requireSuccess("ingest", "--table=t", "--source=edge", writeTestFile(t, timedCSVHeader+formatTimedCSV(2*day, 1, 1)))
	cluster, err := client.New(client.Config{Servers: strings.Split(cli.servers, ",")})
	require.NoError(t, err)
	defer cluster.Close()
	sendHeartbeat := func(table, id, source string, isStart bool) {
		require.NoError(t, cluster.SendHeartbeat(t.Context(), table, id, client.Heartbeat{Source: source, Name: "/shop.log", IsStart: isStart}))
	}
	cli.requireSuccess("query", "CREATE TABLE other (id bigint)")
	sendHeartbeat("other", "follower-1", "edge", false)
	sendHeartbeat("t", "follower-2", "other", false)
	cli.requireOutput(", 1 stale", "status")
	sendHeartbeat("t", "follower-3", "edge", true)
	cli.requireFailedCheck("a stale source")
	sendHeartbeat("t", "follower-3", "edge", false)
	cli.requireSuccess("loads", "--table=t", "--check")
	cli.requireOutput(", 0 stale", "status")
	cli.requireFailedCheck("a stale source; a stopped follower", "--stale-after=0s")
}
