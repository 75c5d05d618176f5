package compatibility

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// The fixture of this file has the state of release 0.2.0 that needs a migration or an administrator's choice.

const (
	upgradeFixtureDirectory = "testdata/upgrade"
	upgradeWorkerCount      = 2
)

var upgradeFixtureSource = flag.String("write-upgrade-fixture", "", "write "+upgradeFixtureDirectory+" with the checkout of release 0.2.0 in `DIRECTORY`")

// upgradeIdentifiers are those that the cluster issued while the fixture was written.
type upgradeIdentifiers struct {
	SnapshotBeforeSwap string `json:"snapshot_before_swap"`
	// BatchByName has the batch of each element of quarantiningRequests.
	BatchByName map[string]string `json:"batch_by_name"`
}

// quarantiningRequest has three records, of which one has the field region. The table got that column after the fixture's batches.
type quarantiningRequest struct {
	key, parameters string
	size            int
	// isStrict omits on_error=quarantine.
	isStrict bool
}

// send returns either the response or the body of the error.
func (r quarantiningRequest) send(t *testing.T, cluster *localcluster.Cluster) (response client.BatchResponse, failure string) {
	body := fmt.Sprintf("{\"size\": %[1]d}\n{\"size\": %[1]d, \"region\": \"eu\"}\n{\"size\": %[1]d}\n", r.size)
	target := cluster.ListWorkers()[0].HTTP + "/v1/tables/events/batches?" + r.parameters
	if !r.isStrict {
		target += "&on_error=quarantine"
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, target, strings.NewReader(body))
	require.NoError(t, err)
	if request.Header.Set("Content-Type", client.ContentTypeNDJSON); r.key != "" {
		request.Header.Set(client.HeaderIdempotencyKey, r.key)
	}
	reply, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	encoded, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	if reply.StatusCode != http.StatusOK {
		return response, string(encoded)
	}
	require.NoError(t, json.Unmarshal(encoded, &response))
	return response, ""
}

var (
	quarantiningRequests = map[string]quarantiningRequest{"key": {key: "a", size: 1}, "content": {parameters: "&dedup=content&set=source=a", size: 10}}
	retractedRequest     = client.BatchRequest{
		Table: "paths", ContentType: client.ContentTypeCSV, IdempotencyKey: "retracted", Body: []byte("ts,url\n2024-01-01 10:00,/v/5\n2024-01-01 11:00,/v/6\n"),
	}
)

func newPathRequest(key, path string) client.BatchRequest {
	return client.BatchRequest{Table: "paths", ContentType: client.ContentTypeCSV, IdempotencyKey: key, Body: []byte("ts,url\n2024-01-01 12:00," + path + "\n")}
}

// TestWriteUpgradeFixture runs only with the flag -write-upgrade-fixture.
func TestWriteUpgradeFixture(t *testing.T) {
	if *upgradeFixtureSource == "" {
		t.Skip("-write-upgrade-fixture is not set")
	}
	directory, location := t.TempDir(), t.TempDir()
	config := localcluster.Config{Binary: buildWithFutureClock(t, *upgradeFixtureSource), Directory: directory, WorkerCount: upgradeWorkerCount}
	cluster := clustertest.Start(t, config)
	api := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
	issued := writeLegacyState(t, cluster, api)
	_, err := api.BackUp(t.Context(), client.BackupRequest{To: location})
	require.NoError(t, err)
	cluster.Kill()

	removePorts(t, filepath.Join(directory, "layout.json"))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "logs")))
	require.NoError(t, os.MkdirAll(upgradeFixtureDirectory, 0o750))
	for name, path := range map[string]string{"directory": directory, "backup": location} {
		writeJSON(t, filepath.Join(path, identifiersFile), issued)
		writeArchive(t, filepath.Join(upgradeFixtureDirectory, name+".tar.zst"), path)
	}
}

func writeLegacyState(t *testing.T, cluster *localcluster.Cluster, api *client.Client) upgradeIdentifiers {
	issued := upgradeIdentifiers{BatchByName: map[string]string{}}
	writeBatch := func(request client.BatchRequest) string {
		response, err := api.WriteBatch(t.Context(), request)
		require.NoError(t, err)
		return response.Batch
	}
	for _, sql := range []string{
		`CREATE TABLE paths (ts timestamptz, url text, digits text GENERATED ALWAYS AS (substring(url FROM '^.*?(\d+)')) STORED,
			refused text GENERATED ALWAYS AS (substring(url, '1', '2')) STORED,
			hour double precision GENERATED ALWAYS AS (date_part('hour', ts AT TIME ZONE 'GMT+02:00')) STORED, note text) WITH (key_column = digits)`,
		"CREATE TABLE events (size bigint, source text)", "CREATE TABLE live (id bigint)", "CREATE TABLE staging (id bigint)",
	} {
		clustertest.RunQuery(t, api, sql)
	}
	writeBatch(newPathRequest("old", "/v/123"))
	requireRows(t, api, "", "SELECT digits FROM paths", "123") // PostgreSQL returns 1.
	_, err := api.Retract(t.Context(), "paths", client.RetractRequest{Batch: writeBatch(retractedRequest)})
	require.NoError(t, err)
	for name, request := range quarantiningRequests {
		response, failure := request.send(t, cluster)
		require.Empty(t, failure)
		issued.BatchByName[name] = response.Batch
	}
	clustertest.RunQuery(t, api, "ALTER TABLE events ADD COLUMN region text")

	writeBatch(client.BatchRequest{Table: "live", ContentType: client.ContentTypeCSV, IdempotencyKey: "a", Body: []byte("id\n1\n")})
	issued.SnapshotBeforeSwap = clustertest.RunQuery(t, api, "SELECT count(*) FROM live").Snapshot
	for _, names := range [][2]string{{"live", "previous"}, {"staging", "live"}} {
		clustertest.SendQuery(t, api, client.QueryRequest{SQL: "DROP TABLE " + names[0]})
		_, err := api.UndropTable(t.Context(), names[0], names[1])
		require.NoError(t, err)
	}
	return issued
}

func TestStateOfRelease020IsMigratedOrRefused(t *testing.T) {
	for _, name := range []string{"directory", "backup"} {
		t.Run(name, func(t *testing.T) {
			path := extractArchive(t, filepath.Join(upgradeFixtureDirectory, name+".tar.zst"))
			var issued upgradeIdentifiers
			readJSON(t, filepath.Join(path, identifiersFile), &issued)
			config := localcluster.Config{WorkerCount: upgradeWorkerCount}
			if name == "directory" {
				config.Directory = path
			}
			cluster := clustertest.Start(t, config)
			api := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
			if name == "backup" {
				_, err := api.Restore(t.Context(), client.RestoreRequest{From: path})
				require.NoError(t, err)
			}
			checkGeneratedColumns(t, api)
			checkNameConfirmation(t, api, issued)
			checkResendOfARetractedBatch(t, api)
			checkRetriesWithRejects(t, cluster, api, issued)
			checkRetractionWithRejects(t, cluster, api, issued)
		})
	}
}

func checkGeneratedColumns(t *testing.T, api *client.Client) {
	_, err := api.WriteBatch(t.Context(), newPathRequest("new", "/w/145"))
	require.NoError(t, err)
	requireRows(t, api, "", "SELECT url, digits, hour FROM paths ORDER BY url", "/v/123 1 10", "/w/145 1 10")
	requireRows(t, api, "", "SELECT digits, count(*) FROM paths GROUP BY 1 ORDER BY 2 DESC LIMIT 2", "1 2")
	requireRows(t, api, "", "SELECT count(*) FROM paths WHERE digits = '123'", "0")
	_, err = api.Query(t.Context(), client.QueryRequest{SQL: "SELECT refused FROM paths"})
	require.ErrorContains(t, err, "add a column with a valid one")
}

func checkNameConfirmation(t *testing.T, api *client.Client, issued upgradeIdentifiers) {
	require.NoError(t, api.RecordUpgradeChoice(t.Context(), "confirm-names", client.UpgradeChoiceRequest{Table: "previous"}))
	requireRows(t, api, issued.SnapshotBeforeSwap, "SELECT count(*) FROM previous", "1")
	_, err := api.Query(t.Context(), client.QueryRequest{SQL: "SELECT count(*) FROM live", Snapshot: issued.SnapshotBeforeSwap})
	requireConflict(t, err, "shardstat upgrade confirm-names --table live")
}

func checkResendOfARetractedBatch(t *testing.T, api *client.Client) {
	_, err := api.WriteBatch(t.Context(), retractedRequest)
	requireConflict(t, err, "which was retracted")
	request := retractedRequest
	request.IdempotencyKey = "unknown, like a key that has expired"
	_, err = api.WriteBatch(t.Context(), request)
	requireConflict(t, err, "shardstat upgrade allow-resends --table paths")
	later := request
	later.IdempotencyKey, later.Body = "later", bytes.ReplaceAll(request.Body, []byte("2024-01-01"), []byte("2024-01-02"))
	_, err = api.WriteBatch(t.Context(), later)
	require.NoError(t, err)

	require.NoError(t, api.RecordUpgradeChoice(t.Context(), "allow-resends", client.UpgradeChoiceRequest{Table: "paths"}))
	_, err = api.WriteBatch(t.Context(), request)
	require.NoError(t, err)
	requireRows(t, api, "", "SELECT count(*) FROM paths", "6")
}

func checkRetriesWithRejects(t *testing.T, cluster *localcluster.Cluster, api *client.Client, issued upgradeIdentifiers) {
	for name, request := range quarantiningRequests {
		response, failure := request.send(t, cluster)
		require.Empty(t, failure, name)
		require.Equal(t, client.BatchResponse{Batch: issued.BatchByName[name], Records: 2, Rejected: 1, Duplicate: true}, response)
		// All three records are valid now, so an acknowledgement would claim that the table has them all.
		request.isStrict = true
		_, failure = request.send(t, cluster)
		require.Contains(t, failure, `"conflict"`, name)
	}
	_, failure := quarantiningRequest{parameters: "&dedup=content&set=source=b", size: 10}.send(t, cluster)
	require.Contains(t, failure, "has received the same body")
	requireRows(t, api, "", "SELECT sum(size) FROM events", "22")
	requireRows(t, api, "", "SELECT count(*) FROM events_rejects", "2")
}

func checkRetractionWithRejects(t *testing.T, cluster *localcluster.Cluster, api *client.Client, issued upgradeIdentifiers) {
	retraction := client.RetractRequest{Batch: issued.BatchByName["key"]}
	_, err := api.Retract(t.Context(), "events", retraction)
	requireConflict(t, err, "shardstat upgrade keep-rejects --table events")
	requireRows(t, api, "", "SELECT sum(size) FROM events", "22")

	require.NoError(t, api.RecordUpgradeChoice(t.Context(), "keep-rejects", client.UpgradeChoiceRequest{}))
	_, err = api.Retract(t.Context(), "events", retraction)
	require.NoError(t, err)
	_, err = api.WriteBatch(t.Context(), client.BatchRequest{Table: "events", ContentType: client.ContentTypeCSV, IdempotencyKey: "b", Body: []byte("size\n1\n1\n")})
	requireConflict(t, err, "allow-resends")
	_, failure := quarantiningRequests["key"].send(t, cluster)
	require.Contains(t, failure, "which was retracted", "the retry has a column that was added after its batch")
	requireRows(t, api, "", "SELECT sum(size) FROM events", "20")
}

func requireRows(t *testing.T, api *client.Client, snapshot, sql string, expectedRows ...string) {
	t.Helper()
	require.Equal(t, expectedRows, clustertest.FormatRows(clustertest.SendQuery(t, api, client.QueryRequest{SQL: sql, Snapshot: snapshot}), " "), sql)
}

func requireConflict(t *testing.T, err error, message string) {
	t.Helper()
	require.ErrorContains(t, err, message)
	require.Equal(t, "conflict", client.GetErrorCode(err))
}
