package compatibility

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

var fixtureVersion = flag.String("write-fixture", "", "write `VERSION`.tar.zst in testdata and testdata/backups with the current code")

// TestWriteFixture runs only with the flag:
//
//	go test ./test/compatibility -run WriteFixture -write-fixture 0.1.0
func TestWriteFixture(t *testing.T) {
	if *fixtureVersion == "" {
		t.Skip("-write-fixture is not set")
	}
	directory := t.TempDir()
	config := localcluster.Config{Binary: buildWithFutureClock(t, "../.."), Directory: directory, WorkerCount: workerCount}
	cluster := clustertest.Start(t, config)
	issued := writeRecords(t, cluster, directory)
	cluster.Kill()

	writeJSON(t, filepath.Join(directory, identifiersFile), issued)
	removePorts(t, filepath.Join(directory, "layout.json"))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "logs")))
	writeArchive(t, filepath.Join("testdata", *fixtureVersion+".tar.zst"), directory)

	location := t.TempDir()
	reopened := clustertest.NewClient(t, client.Config{}, clustertest.Start(t, config).ListCoordinators()...)
	_, err := reopened.BackUp(t.Context(), client.BackupRequest{To: location})
	require.NoError(t, err)
	writeJSON(t, filepath.Join(location, identifiersFile), issued)
	writeArchive(t, filepath.Join("testdata", "backups", *fixtureVersion+".tar.zst"), location)
}

// buildWithFutureClock returns an executable of checkout whose clock is about 70 years ahead.
// With the real clock, the fixture's idempotency keys and its receipt would expire.
func buildWithFutureClock(t *testing.T, checkout string) string {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	sourcePath := filepath.Join(strings.TrimSpace(string(goRoot)), "src/time/time.go")
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	const clockRead = "sec, nsec, mono := runtimeNow()"
	require.Contains(t, string(source), clockRead)
	source = bytes.ReplaceAll(source, []byte(clockRead), []byte(clockRead+"; sec += 70 * 365 * secondsPerDay"))

	directory := t.TempDir()
	patchedPath, overlayPath := filepath.Join(directory, "time.go"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(patchedPath, source, 0o600))
	writeJSON(t, overlayPath, map[string]any{"Replace": map[string]string{sourcePath: patchedPath}})
	output, err := exec.Command("go", "build", "-C", checkout, "-overlay", overlayPath, "-o", directory, "./cmd/shardstat").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "shardstat")
}

func writeRecords(t *testing.T, cluster *localcluster.Cluster, directory string) identifiers {
	ctx, issued := t.Context(), identifiers{BatchByKey: map[string]string{}}
	coordinator := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
	writeBatch := func(workerIndex int, request client.BatchRequest) string {
		response, err := clustertest.NewClient(t, client.Config{}, cluster.ListWorkers()[workerIndex]).WriteBatch(ctx, request)
		require.NoError(t, err)
		return response.Batch
	}
	_, err := coordinator.Query(ctx, client.QueryRequest{
		SQL: "CREATE TABLE " + tableName + " (ts timestamptz, object_id text, object_number bigint, response_bytes bigint, seconds double precision)",
	})
	require.NoError(t, err)
	issued.BatchByKey["indexed"] = writeBatch(0, newKeyRequest("indexed"))
	issued.BatchByKey["retracted"] = writeBatch(0, newKeyRequest("retracted"))
	ingestFile(t, cluster, fileRows)

	answer, err := coordinator.Query(ctx, client.QueryRequest{SQL: summarySQL})
	require.NoError(t, err)
	issued.PinnedSnapshot, issued.Receipt = answer.Snapshot, answer.Receipt
	_, err = coordinator.PinSnapshot(ctx, pinName, answer.Snapshot)
	require.NoError(t, err)
	_, err = coordinator.Retract(ctx, tableName, client.RetractRequest{Batch: issued.BatchByKey["retracted"]})
	require.NoError(t, err)
	issued.AlteredTableReceipt = writeSchemaChanges(t, coordinator)
	for row := producerRows.start; row < producerRows.end; row++ {
		_, err := coordinator.WriteBatch(ctx, newProducerRequest(row))
		require.NoError(t, err)
	}

	require.Eventually(t, func() bool {
		logs, _ := filepath.Glob(filepath.Join(directory, "w*/extents/*.log"))
		return len(logs) == 0
	}, time.Minute, 100*time.Millisecond, "the workers did not replace their logs with segments")
	issued.BatchByKey["tail"] = writeBatch(0, newKeyRequest("tail"))
	return issued
}

// removePorts makes the cluster take free ports when it is opened.
func removePorts(t *testing.T, layoutPath string) {
	var layout map[string]any
	readJSON(t, layoutPath, &layout)
	delete(layout, "coordinators")
	delete(layout, "workers")
	writeJSON(t, layoutPath, layout)
}

func writeJSON(t *testing.T, path string, content any) {
	encoded, err := json.Marshal(content)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
}

func writeArchive(t *testing.T, path, directory string) {
	var compressed bytes.Buffer
	compressor, err := zstd.NewWriter(&compressed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	archive := tar.NewWriter(compressor)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, compressor.Close())
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o600))
}
