package test

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

func TestBucketObjectsAreStoredOnceThroughKills(t *testing.T) {
	const url, objectsPerRound, recordsPerObject = "s3://" + s3test.Bucket + "/logs/", 20, 500
	s3Client, lastID := s3test.Start(t), 0
	c := startKafkaCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2}, "CREATE TABLE requests (ts timestamptz, id bigint)")
	putObject := func(name string, firstID, lastID int) {
		content := strings.Join(formatKafkaMessages(firstID, lastID), "\n")
		_, err := s3Client.PutObject(t.Context(), s3test.Bucket, "logs/"+name, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	startFollower := func() *exec.Cmd {
		return c.startProcess(clustertest.NewCommand(t, c.addServers("ingest", "--table", "requests", "--follow", "--poll-interval", "50ms", url)...))
	}
	followers := []*exec.Cmd{startFollower(), startFollower()}
	for round := range 6 {
		for index := range objectsPerRound {
			// Each key sorts before all earlier ones.
			putObject(fmt.Sprint(999999-lastID), lastID+1, lastID+recordsPerObject)
			if lastID += recordsPerObject; index == objectsPerRound/2+round {
				require.NoError(t, followers[round%2].Process.Kill())
				followers[round%2] = startFollower()
			} else if index == 3 && round%2 == 1 {
				require.NoError(t, c.RestartNode([]string{"w0", "c0", "w1"}[round/2]))
			}
		}
		c.waitForIDs(lastID)
	}
	assert.Contains(t, c.runCommand("ingest", "--table", "requests", url), "stored 0 records")
	c.runCommand("loads", "--table", "requests", "--check")

	overwrittenName := fmt.Sprint(999999 - lastID + recordsPerObject)
	putObject(overwrittenName, lastID-recordsPerObject+1, lastID+1)
	clustertest.WaitForStatus(t, c.client, func(status *client.Status) bool { return len(status.IncompleteLoads) == 1 })
	assert.Regexp(t, `gap\W+500\W+`+url+overwrittenName+`\n+sources: 1, 0 stale; incomplete loads: 1`, c.runCommand("status"))
	metrics, err := c.client.GetMetrics(t.Context())
	require.NoError(t, err)
	assert.Contains(t, string(metrics), `shardstat_source_gaps{source="`+url+`",table="requests"} 1`)
	for expectedError, arguments := range map[string][]string{
		"may lack records":                     {"loads", "--check"},
		"1 of 120 objects are not loaded":      {"ingest", url},
		"must be the only argument":            {"ingest", url, url},
		"--accept-unterminated does not apply": {"ingest", "--accept-unterminated", url},
		"--poll-interval requires":             {"ingest", "--poll-interval", "1s", url},
		"--replace with --follow":              {"ingest", "--replace", "--follow", "access.log"},
		"list bucket missing":                  {"ingest", "--follow", "s3://missing/logs/"},
	} {
		_, err := clustertest.RunCommand(t, c.addServers(append(arguments, "--table", "requests")...)...)
		assert.ErrorContains(t, err, expectedError)
	}
	c.waitForIDs(lastID)
	c.runCommand("ingest", "--table", "requests", "--replace", url)
	c.waitForIDs(lastID + 1)
	c.runCommand("loads", "--table", "requests", "--check")
	for _, follower := range followers {
		require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
		require.NoError(t, follower.Wait())
	}
}
