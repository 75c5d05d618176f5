package overlap

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// exportCounter counts the queries of comparisons.
type exportCounter struct {
	Cluster
	exportCount atomic.Int64
}

func (c *exportCounter) Export(ctx context.Context, export client.ExportRequest, output io.Writer) (*client.ExportResult, error) {
	c.exportCount.Add(1)
	return c.Cluster.Export(ctx, export, output)
}

func TestQueryCountDoesNotDependOnTheLoadCount(t *testing.T) {
	t.Parallel()
	_, cluster := startCluster(t)
	const loadCount, perSecond = 24, 2
	generateLog := func(machine int) []request {
		random := rand.New(rand.NewPCG(uint64(machine), 1))
		return editRequests(generateRequests(uint64(machine), 200, perSecond), func(r *request) { r.size = fmt.Sprint(random.IntN(100_000)) })
	}
	table := createTable(t, cluster, testColumns)
	table.batchRows = 1000
	for machine := range loadCount { // Each load has its own first and last time, and ends at second 176 or later.
		require.Nil(t, table.storeFile(testFile{id: fmt.Sprint("edge", machine), requests: generateLog(machine)[machine*perSecond : (200-machine)*perSecond]}))
	}
	countQueries := func(file testFile) int64 {
		counter := &exportCounter{Cluster: cluster}
		file.adjust = func(input *Input) { input.Cluster = counter }
		require.Nil(t, table.storeFile(file))
		return counter.exportCount.Load()
	}
	log := generateLog(loadCount)
	require.EqualValues(t, 2, countQueries(testFile{id: "new", requests: log[:352]}), "one query for the lines, and one for the witnesses")
	late := slices.Concat(log[:352], []request{{second: 0, objectID: "/late", size: "1"}, {second: 199, objectID: "/last", size: "1"}})
	require.EqualValues(t, 3, countQueries(testFile{id: "new", requests: late, storedCount: 352}), "one more query, because only stored rows can be witnesses")
}

// haveEqualRows is rule 4 for a file and one load that have a time in every row.
func haveEqualRows(file, load []request) bool {
	compareWithin := func(oldest, newest int) bool {
		selectRequests := func(requests []request) []request {
			return slices.DeleteFunc(slices.Clone(requests), func(r request) bool { return r.second < oldest || r.second > newest })
		}
		hasSize := func(r request) bool { return r.size != "" }
		comparesSizes := slices.ContainsFunc(file, hasSize) && slices.ContainsFunc(selectRequests(load), hasSize)
		listRows := func(requests []request) (rows []string) {
			for _, r := range selectRequests(requests) {
				if !comparesSizes || r.size == "" {
					r.size = "0"
				}
				rows = append(rows, fmt.Sprint(r.second, r.objectID, " ", r.size))
			}
			return slices.Sorted(slices.Values(rows))
		}
		return len(listRows(file)) > 0 && slices.Equal(listRows(file), listRows(load))
	}
	return compareWithin(0, 1<<30) ||
		compareWithin(max(file[0].second, load[0].second)+1, min(file[len(file)-1].second, load[len(load)-1].second)-1)
}

// The files are parts of two logs, with edits that lie just inside and just outside of what rule 4 takes for equal rows.
func TestWitnessesKeepTheVerdictOfEachPair(t *testing.T) {
	t.Parallel()
	_, cluster := startCluster(t)
	var equalCount, distinctCount int
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		table, requestsByLoad := createTable(t, cluster, testColumns), map[string][]request{}
		table.batchRows = 1000
		for index := range 14 {
			id, log := fmt.Sprint("f", index, "_"), generateRequests(2*seed+random.Uint64N(2), 12, 3)
			requests := log[random.IntN(13) : len(log)-random.IntN(13)]
			edit := []func(*request){
				func(*request) {},
				func(*request) {},
				func(r *request) { r.size = "" },
				func(r *request) { r.size = strings.TrimPrefix(r.size, "0") },
				func(r *request) { r.size += "1" },
				func(r *request) { r.host = "Example.COM:443" },
				func(r *request) { r.objectID += strings.Repeat("x", r.second/9) },
				func(r *request) { r.size += strings.Repeat("1", r.second/9) },
			}[random.IntN(8)]
			requests = editRequests(requests, func(r *request) { edit(r); r.address = id })
			file, asNew := testFile{id: id, requests: requests}, func(input *Input) { input.IsAsNew = true }
			if random.IntN(2) == 0 {
				file.storedCount = len(requests) - 1 - random.IntN(3)
				require.Nil(t, table.storeFile(testFile{id: id, requests: requests[:file.storedCount], adjust: asNew}))
			}
			var expected map[string]Cause
			for loadID, stored := range requestsByLoad {
				if requests[file.storedCount].second > stored[len(stored)-1].second || !haveEqualRows(requests, stored) {
					distinctCount++
					continue
				}
				if equalCount++; expected == nil {
					expected = map[string]Cause{}
				}
				expected[loadID] = EqualRows
			}
			require.Equal(t, expected, table.storeFile(file), "seed %d, file %s", seed, id)
			if file.adjust = asNew; expected != nil {
				require.Nil(t, table.storeFile(file))
			}
			requestsByLoad[id] = requests
		}
	}
	require.Greater(t, min(equalCount, distinctCount), 100)
}

// Each case has enough other loads for a search of witnesses, which a single pair would skip.
func TestWitnessesKeepTheVerdictWithoutTimesAndForEarlierLoads(t *testing.T) {
	t.Parallel()
	_, cluster := startCluster(t)
	log := generateRequests(1, 20, 3)
	removeTime := func(r *request) { r.second = -1 }
	for _, test := range []struct {
		name, columns string
		stored        testFile
	}{
		{name: "no time column", columns: "object_id text, response_bytes bigint", stored: testFile{requests: log}},
		{name: "only a text column", columns: "object_id text", stored: testFile{requests: log}},
		{name: "a load without times", columns: testColumns, stored: testFile{requests: editRequests(log, removeTime)}},
		{name: "sizes that an earlier release misparsed", columns: testColumns, stored: testFile{kind: earlierLoad, requests: editRequests(log, func(r *request) { r.size += "1" })}},
	} {
		t.Run(test.name, func(t *testing.T) {
			table := createTable(t, cluster, test.columns)
			test.stored.id = "a"
			require.Nil(t, table.storeFile(test.stored))
			table.readableFiles["a"] = log
			for machine := range uint64(4) {
				other := editRequests(generateRequests(2+machine, 20, 3), func(r *request) { r.size += "2" })
				if test.stored.requests[0].second < 0 {
					other = editRequests(other, removeTime)
				}
				require.Nil(t, table.storeFile(testFile{id: fmt.Sprint("edge", machine), requests: other}))
			}
			require.Equal(t, map[string]Cause{"a": EqualRows}, table.storeFile(testFile{id: "new", requests: maskRequests(log)}))
		})
	}
}
