package overlap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// unrenewingCluster is the client of a loader that is paused or killed.
type unrenewingCluster struct{ *client.Client }

func (unrenewingCluster) RenewClaim(context.Context, string, string) (*client.ClaimResponse, error) {
	return new(client.ClaimResponse), nil
}

func requireConflictCode(t *testing.T, err error) {
	t.Helper()
	require.Equal(t, "conflict", client.GetErrorCode(err), "error: %v", err)
}

func TestGuard(t *testing.T) {
	t.Parallel()
	cluster, coordinator := startCluster(t)
	log, otherMachine := generateRequests(1, 20, 15), generateRequests(2, 20, 15)

	t.Run("a follower compares only after the catalog has refused it", func(t *testing.T) {
		table, guard, scanCount := createTable(t, coordinator, testColumns), new(Guard), 0
		runPass := func(storedCount, endCount int) error {
			return table.runPass(t.Context(), guard, testFile{id: "live", kind: followedLoad, requests: log[:endCount], storedCount: storedCount, adjust: func(input *Input) {
				scan := input.Scan
				input.Scan = func(ctx context.Context, yield func(*batch.Batch) error) error { scanCount++; return scan(ctx, yield) }
			}})
		}
		require.NoError(t, runPass(0, 30))
		require.Nil(t, table.storeFile(testFile{id: "extract", requests: slices.Concat(otherMachine[90:120], log[150:151])}))
		require.NoError(t, runPass(30, 90))
		require.Equal(t, 1, scanCount)
		requireConflictCode(t, runPass(90, 120))
		require.NoError(t, runPass(90, 120))
		require.ErrorContains(t, runPass(120, 300), "load extract (extract) has one of its lines")
		require.Equal(t, 120+31, table.countRecords())
	})

	t.Run("a waiter revokes only a claim that is not renewed", func(t *testing.T) {
		t.Parallel()
		table, paused, running := createTable(t, coordinator, testColumns), new(Guard), new(Guard)
		runningFile := testFile{id: "running", requests: log[150:]}
		pausedFile := testFile{id: "paused", requests: log[:150], adjust: func(input *Input) { input.Cluster = unrenewingCluster{coordinator} }}
		require.NoError(t, running.Begin(t.Context(), table.newInput(runningFile)))
		require.NoError(t, paused.Begin(t.Context(), table.newInput(pausedFile)))
		defer paused.End(t.Context(), nil)
		var notice string
		copyResult := make(chan error)
		go func() {
			copyResult <- table.runPass(t.Context(), new(Guard), testFile{id: "copy", requests: log[150:], adjust: func(input *Input) {
				input.Notify = func(format string, arguments ...any) { notice = fmt.Sprintf(format, arguments...) }
			}})
		}()
		require.Nil(t, table.storeFile(testFile{id: "waiter", requests: log[:150]}))
		requireConflictCode(t, table.writeBatches(t.Context(), pausedFile, paused.GetClaim(), nil))
		require.NoError(t, table.writeBatches(t.Context(), runningFile, running.GetClaim(), nil), "the older claim has been renewed")
		running.End(t.Context(), nil)
		require.ErrorAs(t, <-copyResult, new(*ConflictError))
		require.Contains(t, notice, "waiting for load running")
		require.Equal(t, len(log), table.countRecords())
	})

	t.Run("a comparison starts again if a load is retracted", func(t *testing.T) {
		table := createTable(t, coordinator, testColumns)
		table.storeFile(testFile{id: "a", requests: log})
		require.Nil(t, table.storeFile(testFile{id: "copy", requests: log, adjust: func(input *Input) {
			input.IsDistinct = func(ctx context.Context, load client.Load, _ client.TimeRange) (bool, error) {
				_, err := coordinator.Retract(ctx, table.schema.Name, client.RetractRequest{Load: load.ID})
				return false, err
			}
		}}))
		require.Equal(t, len(log), table.countRecords())
	})

	t.Run("the hidden records of a replacement conflict", func(t *testing.T) {
		table, guard, errKilled := createTable(t, coordinator, testColumns), new(Guard), errors.New("the loader was killed")
		table.storeFile(testFile{id: "old", requests: otherMachine})
		replacement := testFile{id: "replacement", requests: log, adjust: func(input *Input) { input.Load.Replaces = "old" }}
		require.NoError(t, guard.Begin(t.Context(), table.newInput(replacement)))
		require.Equal(t, errKilled, table.writeBatches(t.Context(), replacement, guard.GetClaim(), func(int) error { return errKilled }))
		guard.End(t.Context(), nil)
		require.Equal(t, map[string]Cause{"replacement": EqualLine}, table.storeFile(testFile{id: "extract", requests: log[3:4]}))
		replacement.id = "second attempt"
		require.Nil(t, table.storeFile(replacement))
		require.Equal(t, len(log), table.countRecords())
	})

	t.Run("a masked copy conflicts although the first records of its original have expired since it was parsed", func(t *testing.T) {
		table := createTable(t, coordinator, testColumns)
		original := append(slices.Clip(log), request{second: 46 * 3600, size: "1"}, request{second: 47 * 3600, size: "2"})
		table.batchRows = len(log)
		table.storeFile(testFile{id: "a", requests: original})
		require.NoError(t, coordinator.SetRetention(t.Context(), table.schema.Name, 24*time.Hour))
		_, err := coordinator.PurgeExpired(t.Context(), table.schema.Name)
		require.NoError(t, err)
		masked := editRequests(original, func(r *request) { r.address = "masked" })
		require.Equal(t, map[string]Cause{"a": EqualRows}, table.storeFile(testFile{id: "masked", requests: masked}))
	})

	t.Run("the hashes of retracted and purged records are gone, and those of restorable ones are not", func(t *testing.T) {
		table := createTable(t, coordinator, testColumns)
		// The recent record keeps the extent of the expired ones.
		table.batchRows = len(log) + 1
		table.storeFile(testFile{id: "a", requests: append(slices.Clip(log), request{second: 47 * 3600})})
		require.NoError(t, coordinator.SetRetention(t.Context(), table.schema.Name, 24*time.Hour))
		require.Equal(t, 1, table.countRecords())
		require.Equal(t, map[string]Cause{"a": EqualLine}, table.storeFile(testFile{id: "extract", requests: log[3:4]}))

		_, err := coordinator.PurgeExpired(t.Context(), table.schema.Name)
		require.NoError(t, err)
		guard := new(Guard)
		require.NoError(t, guard.Begin(t.Context(), table.newInput(testFile{id: "extract", requests: log[3:4]})), "a purge is final")
		guard.End(t.Context(), nil)

		table = createTable(t, coordinator, testColumns)
		var batchID string
		require.NoError(t, table.newScan(log[:9], true)(t.Context(), func(records *batch.Batch) error {
			response, err := coordinator.WriteBatch(t.Context(), client.BatchRequest{
				Table: table.schema.Name, ContentType: client.ContentTypeBatch, Body: batch.Encode(records),
				Load: &client.LoadRange{ID: "a", EndOffset: 9, Attributes: &client.LoadAttributes{Source: testSource}},
			})
			if err == nil {
				batchID = response.Batch
			}
			return err
		}))
		require.Equal(t, map[string]Cause{"a": EqualLine}, table.storeFile(testFile{id: "extract", requests: log[3:4]}))
		_, err = coordinator.Retract(t.Context(), table.schema.Name, client.RetractRequest{Batch: batchID})
		require.NoError(t, err)
		require.Nil(t, table.storeFile(testFile{id: "extract", requests: log[3:4]}))
	})

	t.Run("no statement sees the hashes", func(t *testing.T) {
		const columns = testColumns + ", double_size bigint GENERATED ALWAYS AS (2 * response_bytes) STORED"
		hashed, unhashed := createTable(t, coordinator, columns), createTable(t, coordinator, columns)
		hashed.storeFile(testFile{id: "a", requests: log})
		unhashed.storeFile(testFile{id: "a", requests: log, kind: followedLoad})
		require.EqualValues(t, len(log), hashed.getLoad("a").HashedRecords)
		require.Zero(t, unhashed.getLoad("a").HashedRecords)
		expected, actual := unhashed.query("SELECT * FROM TABLE ORDER BY 1, 2"), hashed.query("SELECT * FROM TABLE ORDER BY 1, 2")
		require.Equal(t, expected.Columns, actual.Columns)
		require.Equal(t, expected.Rows, actual.Rows)
		require.Equal(t, expected.Stats.RawBytes, actual.Stats.RawBytes)
		columnCount := hashed.query(fmt.Sprintf("SELECT count(*) FROM information_schema.columns WHERE table_name = '%s'", hashed.schema.Name))
		require.Equal(t, "5", *columnCount.Rows[0][0])
		require.Equal(t, map[string]Cause{"a": EqualLine}, hashed.storeFile(testFile{id: "extract", requests: log[3:4]}))
	})

	t.Run("a worker serves a loader too", func(t *testing.T) {
		table := createTable(t, coordinator, testColumns)
		table.cluster = clustertest.NewClient(t, client.Config{}, cluster.ListWorkers()[0])
		table.storeFile(testFile{id: "a", requests: log})
		require.Equal(t, map[string]Cause{"a": EqualLine}, table.storeFile(testFile{id: "extract", requests: log[3:4]}))
	})
}

// Loaders store random extracts of one log at once, some of them as followers. Each is interrupted now and then and resumes,
// while workers and the coordinator are killed. Every request has its own object, so a second copy shows as a count of 2.
func TestConcurrentLoadsStoreNoRequestTwice(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("restarts nodes")
	}
	cluster, coordinator := startCluster(t)
	log := editRequests(generateRequests(1, 40, 10), func(r *request) { r.objectID = r.address })
	for seed := range uint64(4) {
		table, random := createTable(t, coordinator, testColumns), rand.New(rand.NewPCG(seed, 0))
		table.batchRows = 5
		loaders, ctx := errgroup.WithContext(t.Context())
		files, isStored := make([]testFile, 12), make([]bool, 12)
		for index := range files {
			start, step := random.IntN(len(log)-100), 2+random.IntN(2)
			file := testFile{id: fmt.Sprintf("load%02d", index)}
			if index == 0 { // Two followed logs would be exempt from each other.
				file.kind = followedLoad
			}
			for position := start; position < start+100; position += step {
				file.requests = append(file.requests, log[position])
			}
			files[index] = file
			interruptions := rand.New(rand.NewPCG(seed, uint64(index)))
			loaders.Go(func() (err error) {
				isStored[index], err = table.storeWithInterruptions(ctx, file, interruptions)
				return err
			})
		}
		victim := append(cluster.ListWorkers(), cluster.ListCoordinators()...)[seed].ID
		require.Eventually(t, func() bool { return table.countRecords() > 0 }, time.Minute, time.Millisecond)
		cluster.KillNode(victim)
		require.NoError(t, cluster.RestartNode(victim))
		require.NoError(t, loaders.Wait())
		require.NoError(t, cluster.WaitUntilReady(t.Context(), victim))

		require.Empty(t, table.query("SELECT object_id FROM TABLE GROUP BY 1 HAVING count(*) > 1").Rows, "seed %d", seed)
		storedObjects := clustertest.FormatRows(table.query("SELECT object_id FROM TABLE"), "")
		require.Contains(t, isStored, false, "seed %d has no conflict", seed)
		for index, file := range files {
			storedCount := int(table.getLoad(file.id).Records)
			require.Equal(t, isStored[index], storedCount == len(file.requests))
			hasStoredRequest := slices.ContainsFunc(file.requests[storedCount:], func(r request) bool { return slices.Contains(storedObjects, r.objectID) })
			require.Equal(t, !isStored[index], hasStoredRequest, "seed %d: %s is refused exactly if another load has one of its requests", seed, file.id)
		}
	}
}

// storeWithInterruptions repeats passes until file is stored or has a conflict.
func (table *testTable) storeWithInterruptions(ctx context.Context, file testFile, random *rand.Rand) (isStored bool, _ error) {
	errInterrupted, guard := errors.New("the pass was interrupted"), new(Guard)
	for {
		loads, err := table.cluster.ListLoads(ctx, table.schema.Name, file.id)
		if len(loads) > 0 {
			file.storedCount = int(loads[0].Records)
		}
		if err == nil {
			err = guard.Begin(ctx, table.newInput(file))
		}
		if err == nil {
			err = table.writeBatches(ctx, file, guard.GetClaim(), func(int) error { return []error{errInterrupted, nil, nil}[random.IntN(3)] })
			guard.End(ctx, err)
		}
		if _, isConflict := errors.AsType[*ConflictError](err); isConflict || err == nil {
			return err == nil, nil
		} else if !errors.Is(err, errInterrupted) && client.GetErrorCode(err) != "conflict" {
			return false, err
		}
	}
}

func TestHashesSurviveARepairAndARestore(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts two clusters")
	}
	cluster, coordinator := startCluster(t)
	// The log fills segments that have a layout, and needs two queries for its hashes.
	log, table, guard := generateRequests(1, 100, 700), createTable(t, coordinator, testColumns), new(Guard)
	table.batchRows = 10_000
	table.storeFile(testFile{id: "a", requests: log})
	requireComparison := func(machine uint64) {
		independent := generateRequests(machine, 100, 700)
		require.Equal(t, map[string]Cause{"a": EqualLine}, table.storeFile(testFile{id: "merged", requests: append(independent, log[len(log)-1])}))
		for start := 0; start < len(log); start += table.batchRows {
			require.Equal(t, map[string]Cause{"a": EqualLine}, table.storeFile(testFile{id: "extract", requests: log[start : start+1]}))
		}
		require.Nil(t, table.storeFile(testFile{id: fmt.Sprint("machine", machine), requests: independent}))
	}
	drained := cluster.ListWorkers()[0].ID
	require.NoError(t, coordinator.DrainWorker(t.Context(), drained))
	require.Eventually(t, func() bool { return coordinator.RemoveWorker(t.Context(), drained) == nil }, time.Minute, 50*time.Millisecond)
	cluster.KillNode(drained)
	requireComparison(2)

	unfinished, directory := testFile{id: "unfinished", requests: generateRequests(3, 1, 1)}, t.TempDir()
	require.NoError(t, guard.Begin(t.Context(), table.newInput(unfinished)))
	defer guard.End(t.Context(), nil)
	_, err := coordinator.BackUp(t.Context(), client.BackupRequest{To: directory})
	require.NoError(t, err)
	restored := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2})
	table.cluster = clustertest.NewClient(t, client.Config{}, restored.ListCoordinators()...)
	_, err = table.cluster.Restore(t.Context(), client.RestoreRequest{From: directory})
	require.NoError(t, err)
	err = table.writeBatches(t.Context(), unfinished, guard.GetClaim(), nil)
	require.True(t, err != nil && strings.Contains(err.Error(), "was revoked"), "a claim has survived the restore: %v", err)
	requireComparison(4)
}
