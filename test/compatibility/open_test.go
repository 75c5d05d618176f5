package compatibility

import (
	"archive/tar"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// openedFixture is a cluster that runs on a copy of a fixture.
type openedFixture struct {
	identifiers
	cluster *localcluster.Cluster
	client  *client.Client
}

func TestOpensEveryFixture(t *testing.T) {
	for _, path := range requireFiles(t, "testdata/*.tar.zst") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractArchive(t, path)
			for _, pattern := range []string{"w*/extents/*.segment", "w*/extents/*.log", "c*/log", "c*/state*"} {
				requireFiles(t, filepath.Join(directory, pattern))
			}
			fixture := &openedFixture{cluster: clustertest.Start(t, localcluster.Config{Directory: directory, WorkerCount: workerCount})}
			fixture.client = clustertest.NewClient(t, client.Config{}, fixture.cluster.ListCoordinators()...)
			readJSON(t, filepath.Join(directory, identifiersFile), &fixture.identifiers)

			fixture.requireSummary(t, "", indexedRows, fileRows, producerRows, tailRows)
			fixture.checkKeyCounts(t, indexedRows, fileRows, producerRows, tailRows)
			fixture.checkPinAndReceipt(t)
			fixture.checkIdentities(t)
			fixture.checkSchemaChanges(t)
			fixture.checkExtractOfLoad(t)
			fixture.checkGrownFile(t)
			discarded, _ := filepath.Glob(filepath.Join(directory, "c*/*.corrupt"))
			require.Empty(t, discarded)
		})
	}
}

// The backup starts at once, so it can meet files that are not converted yet. The source's IDs are small, unlike the target's.
func TestRestoresABackupOfEveryFixture(t *testing.T) {
	for _, path := range requireFiles(t, "testdata/*.tar.zst") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, location := extractArchive(t, path), t.TempDir()
			source := clustertest.Start(t, localcluster.Config{Directory: directory, WorkerCount: workerCount})
			_, err := clustertest.NewClient(t, client.Config{}, source.ListCoordinators()...).BackUp(t.Context(), client.BackupRequest{To: location})
			require.NoError(t, err)
			source.Kill()
			checkRestore(t, location, filepath.Join(directory, identifiersFile))
		})
	}
}

func TestRestoresTheBackupOfEveryRelease(t *testing.T) {
	for _, path := range requireFiles(t, "testdata/backups/*.tar.zst") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			location := extractArchive(t, path)
			checkRestore(t, location, filepath.Join(location, identifiersFile))
		})
	}
}

// checkRestore restores the backup at location onto a new cluster, and checks its contents.
func checkRestore(t *testing.T, location, identifiersPath string) {
	fixture := &openedFixture{cluster: clustertest.Start(t, localcluster.Config{WorkerCount: workerCount + 1})}
	fixture.client = clustertest.NewClient(t, client.Config{}, fixture.cluster.ListCoordinators()...)
	readJSON(t, identifiersPath, &fixture.identifiers)
	_, err := fixture.client.Restore(t.Context(), client.RestoreRequest{From: location})
	require.NoError(t, err)
	fixture.requireSummary(t, "", indexedRows, fileRows, producerRows, tailRows)
	fixture.checkPinAndReceipt(t)
	fixture.checkIdentities(t)
	fixture.checkSchemaChanges(t)
	fixture.checkExtractOfLoad(t)
	fixture.checkGrownFile(t)
}

// checkKeyCounts adds up keys across stored segments and the log tail, which is indexed
// after the start. That needs the stored hashes to equal those that this version computes.
func (f *openedFixture) checkKeyCounts(t *testing.T, ranges ...rowRange) {
	countsByColumn := map[string]map[string]int{"object_id": {}, "object_number": {}}
	for _, r := range listRecords(ranges) {
		countsByColumn["object_id"][r.objectID]++
		countsByColumn["object_number"][fmt.Sprint(r.objectNumber)]++
	}
	for column, counts := range countsByColumn {
		var expected []string
		for key, count := range counts {
			if count > 1 {
				expected = append(expected, fmt.Sprint(key, " ", count))
			}
		}
		for _, method := range []string{"", "shuffle", "tput"} {
			sql := fmt.Sprintf("SELECT %s, count(*) FROM %s GROUP BY 1 ORDER BY 2 DESC LIMIT %d", column, tableName, len(expected))
			response, err := f.client.Query(t.Context(), client.QueryRequest{SQL: sql, Method: method, NoCache: true})
			require.NoError(t, err)
			require.ElementsMatch(t, expected, clustertest.FormatRows(response, " "), "method %q", method)
		}
	}
}

func (f *openedFixture) checkPinAndReceipt(t *testing.T) {
	pins, err := f.client.ListPins(t.Context())
	require.NoError(t, err)
	require.Len(t, pins, 1)
	require.Equal(t, []string{pinName, f.PinnedSnapshot}, []string{pins[0].Name, pins[0].Snapshot})
	answer := f.requireSummary(t, f.PinnedSnapshot, indexedRows, retractedRows, fileRows)

	receipt, err := f.client.GetReceipt(t.Context(), f.Receipt)
	require.NoError(t, err)
	require.Equal(t, summarySQL, receipt.SQL)
	require.Equal(t, f.PinnedSnapshot, receipt.Snapshot)
	require.Equal(t, client.ComputeAnswerDigest(answer.Rows), receipt.AnswerDigest)
}

func (f *openedFixture) checkIdentities(t *testing.T) {
	for key := range rowsByKey {
		request := newKeyRequest(key)
		response, err := f.client.WriteBatch(t.Context(), request)
		if rowsByKey[key] == retractedRows {
			require.Equal(t, "conflict", client.GetErrorCode(err))
			require.ErrorContains(t, err, f.BatchByKey[key]+", which was retracted")
		} else {
			require.NoError(t, err)
			require.True(t, response.Duplicate, "key %q", key)
			require.Equal(t, f.BatchByKey[key], response.Batch)
		}

		request.Body = formatCSV(appendedRows)
		_, err = f.client.WriteBatch(t.Context(), request)
		require.Equal(t, "conflict", client.GetErrorCode(err), "key %q: %v", key, err)
	}
	response, err := f.client.WriteBatch(t.Context(), newProducerRequest(producerRows.end-1))
	require.NoError(t, err)
	require.True(t, response.Duplicate)
}

// checkGrownFile also shows that the reopened cluster stores new batches.
func (f *openedFixture) checkGrownFile(t *testing.T) {
	require.Contains(t, ingestFile(t, f.cluster, fileRows, appendedRows), " 100 new records, 500 already stored")
	f.requireSummary(t, "", indexedRows, fileRows, producerRows, tailRows, appendedRows)
}

// requireSummary checks the answers from stored indexes, from a scan and from a shuffle.
func (f *openedFixture) requireSummary(t *testing.T, snapshot string, ranges ...rowRange) (response *client.QueryResponse) {
	t.Helper()
	expected := summarizeRows(ranges)
	for _, request := range []client.QueryRequest{
		{SQL: summarySQL + " WHERE response_bytes > 0 OR response_bytes IS NULL"},
		{SQL: summarySQL, Method: "shuffle"},
		{SQL: summarySQL},
	} {
		request.Snapshot, request.NoCache = snapshot, true
		var err error
		response, err = f.client.Query(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []string{expected}, clustertest.FormatRows(response, " "), "%+v", request)
	}
	return response
}

// summarizeRows is the naive twin of summarySQL. ranges are in ascending order.
func summarizeRows(ranges []rowRange) string {
	var sizes []int64
	var sizeSum int64
	records, idCounts, numberCounts := listRecords(ranges), map[string]int{}, map[int64]int{}
	for _, r := range records {
		idCounts[r.objectID]++
		numberCounts[r.objectNumber]++
		if r.responseBytes != 0 {
			sizes, sizeSum = append(sizes, r.responseBytes), sizeSum+r.responseBytes
		}
	}
	slices.Sort(sizes)
	last := records[len(records)-1]
	return fmt.Sprintf("%d %s %d %d %d %v %s", len(records), findMode(idCounts), findMode(numberCounts),
		sizes[(len(sizes)-1)/2], sizeSum, last.seconds, last.time.Format(time.RFC3339Nano))
}

func findMode[Key cmp.Ordered](counts map[Key]int) Key {
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b Key) int { return counts[a] - counts[b] })
}

func requireFiles(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "no file matches %s", pattern)
	return paths
}

func readJSON(t *testing.T, path string, content any) {
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, content))
}

// extractArchive returns a temporary directory with the files of the archive at path.
func extractArchive(t *testing.T, path string) string {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decompressor.Close()
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return root.Name()
		}
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, root.MkdirAll(header.Name, 0o700))
			continue
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.NoError(t, root.WriteFile(header.Name, content, 0o600))
	}
}
