package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/dedup"
)

const (
	quarantineParameter = "on_error=quarantine"
	testWindowIDCount   = 20
)

// dedupSettings change how much a worker can conclude from its caches, which must change no result.
var dedupSettings = map[string]func(*Config){
	"cached":                 func(*Config) {},
	"colliding hashes":       func(config *Config) { config.DedupTuning.IgnoredHashBits = 58 },
	"no memory for caches":   func(config *Config) { config.DedupTuning.MaxCacheBytes = 1 },
	"memory for some caches": func(config *Config) { config.DedupTuning.MaxCacheBytes = 512 },
}

func runDedupCluster(t *testing.T, setting string, run func(*testing.T, *cluster)) {
	runConfiguredCluster(t, 3, func(config *Config) {
		config.DedupTuning = dedup.Tuning{WindowIDCount: testWindowIDCount}
		config.Memory = memory.NewBudget(memory.MinSize)
		dedupSettings[setting](config)
	}, run)
}

// formatRecord returns a line whose object_id and response_bytes are both IDs. A negative second gives a NULL time.
func formatRecord(id, second int, isBad bool) string {
	line := fmt.Sprintf(`{"object_id": "id-%d", "response_bytes": %d`, id, id)
	if second >= 0 {
		line += fmt.Sprintf(`, "ts": %d`, 946_684_800+second) // The virtual clock starts at that time.
	}
	if isBad {
		line += `, "unknown": 1`
	}
	return line + "}\n"
}

func formatRecords(firstID, endID, second int) (body string) {
	for id := firstID; id < endID; id++ {
		body += formatRecord(id, second, false)
	}
	return body
}

func (c *cluster) sendRecords(ctx context.Context, workerIndex int, idColumn string, request testRequest) (*BatchResult, error) {
	batchRequest := c.newBatchRequest(request, Identity{IDColumn: idColumn})
	batchRequest.Shard = "edge"
	return c.Workers[workerIndex].WriteBatch(ctx, batchRequest)
}

// recordCounts is how many records of a request were stored, quarantined and skipped.
type recordCounts struct{ stored, rejected, duplicate int }

func getRecordCounts(result *BatchResult) recordCounts {
	return recordCounts{int(result.RecordCount), result.RejectedCount, result.DuplicateCount}
}

func (c *cluster) requireCounts(workerIndex int, body string, expected recordCounts) *BatchResult {
	c.t.Helper()
	result, err := c.sendRecords(c.t.Context(), workerIndex, "object_id", testRequest{quarantineParameter, body})
	require.NoError(c.t, err)
	require.Equal(c.t, expected, getRecordCounts(result))
	require.Equal(c.t, expected.stored+expected.rejected == 0 && body != "", result.Duplicate)
	return result
}

// noRecord marks an ID that a naiveShard never sends.
const noRecord = -100

// naiveShard has the second of each ID that a shard has received. IDs count from 0.
type naiveShard struct {
	secondByID []int
	// isStored has the IDs of valid records.
	isStored map[int]bool
}

// drawRequest adds new IDs, of which some are late, bad or without a time. It repeats
// IDs of any age with their own time, and those of the window with any time.
func (n *naiveShard) drawRequest(random *rand.Rand, now int) (body string, expected recordCounts) {
	committedCount := len(n.secondByID)
	for range 1 + random.IntN(8) {
		id, second, isBad := len(n.secondByID), now-random.IntN(2)*random.IntN(now+2), random.IntN(5) == 0
		if committedCount > 0 && random.IntN(3) == 0 {
			for id = random.IntN(committedCount); n.secondByID[id] == noRecord; {
				id--
			}
			if committedCount-id > testWindowIDCount || random.IntN(2) == 0 {
				second = n.secondByID[id]
			}
			if isBad || n.isStored[id] {
				expected.duplicate++
			} else { // The correction counts as another ID of the window, and keeps the time of the original.
				second, expected.stored = n.secondByID[id], expected.stored+1
				n.secondByID = append(n.secondByID, noRecord)
			}
		} else if n.secondByID = append(n.secondByID, second); isBad {
			expected.rejected++
		} else {
			expected.stored++
		}
		n.isStored[id] = n.isStored[id] || !isBad
		if body += formatRecord(id, second, isBad); random.IntN(10) == 0 {
			body, expected.duplicate = body+formatRecord(id, second, isBad), expected.duplicate+1
		}
	}
	return body, expected
}

func (c *cluster) compareWithNaiveShard(random *rand.Rand, idColumn string) {
	naive := naiveShard{isStored: map[int]bool{}}
	var total recordCounts
	for step, workerIndex := 0, 0; step < 80; step++ {
		switch random.IntN(12) {
		case 0, 1, 2:
			workerIndex = random.IntN(len(c.Workers))
		case 3:
			time.Sleep(time.Minute) // The batches are merged into files.
		}
		body, expected := naive.drawRequest(random, step)
		result, err := c.sendRecords(c.t.Context(), workerIndex, idColumn, testRequest{quarantineParameter, body})
		require.NoError(c.t, err)
		require.Equal(c.t, expected, getRecordCounts(result), "step %d: %s", step, body)
		total.stored, total.rejected = total.stored+expected.stored, total.rejected+expected.rejected
	}
	require.Equal(c.t, total, recordCounts{stored: c.countStoredRecords(tableName), rejected: c.countStoredRecords(rejectsTableName)})
}

func TestRecordIDsMatchNaiveSet(t *testing.T) {
	for setting := range dedupSettings {
		for seed, idColumn := range []string{"object_id", "response_bytes", "object_id"} {
			t.Run(fmt.Sprint(setting, "/", seed), func(t *testing.T) {
				runDedupCluster(t, setting, func(_ *testing.T, c *cluster) {
					c.compareWithNaiveShard(rand.New(rand.NewPCG(uint64(seed), 0)), idColumn)
				})
			})
		}
	}
}

// sendInRandomBatches sends the IDs below idCount through random workers, and abandons some requests. Every tenth record is bad.
func (c *cluster) sendInRandomBatches(random *rand.Rand, idCount int) {
	for start := 0; start < idCount && !c.t.Failed(); {
		end, timeout, body := min(idCount, start+1+random.IntN(9)), time.Minute, ""
		for id := start; id < end; id++ {
			body += formatRecord(id, id/10, id%10 == 0)
		}
		if random.IntN(3) == 0 {
			timeout = time.Duration(random.Int64N(int64(40 * time.Millisecond)))
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
		_, err := c.sendRecords(ctx, random.IntN(len(c.Workers)), "object_id", testRequest{quarantineParameter, body})
		if cancel(); err == nil {
			start = end
		} else {
			assert.Less(c.t, timeout, time.Minute, "%v", err)
		}
	}
}

func TestConcurrentRequestsStoreEachIDOnce(t *testing.T) {
	const idCount, clientCount = 300, 6
	for setting := range dedupSettings {
		t.Run(setting, func(t *testing.T) {
			runDedupCluster(t, setting, func(t *testing.T, c *cluster) {
				c.Network.SetFaults(simnet.Faults{MaxDelay: 5 * time.Millisecond})
				var clients sync.WaitGroup
				for seed := range uint64(clientCount) {
					clients.Go(func() { c.sendInRandomBatches(rand.New(rand.NewPCG(seed, 0)), idCount) })
				}
				clients.Wait()
				require.Equal(t, idCount*9/10, c.countStoredRecords(tableName))
				require.Equal(t, idCount/10, c.countStoredRecords(rejectsTableName))
			})
		})
	}
}

// TestCompetingWorkersShareCommits requires that a lost compare-and-set costs no extent, and starves no worker.
func TestCompetingWorkersShareCommits(t *testing.T) {
	runDedupCluster(t, "cached", func(t *testing.T, c *cluster) {
		c.Network.SetFaults(simnet.Faults{MaxDelay: 5 * time.Millisecond})
		var clients sync.WaitGroup
		var lastID atomic.Int64
		requestCounts := make([]int, len(c.Workers))
		for workerIndex := range c.Workers {
			clients.Go(func() {
				for id := int(lastID.Add(1)); id <= 150; id = int(lastID.Add(1)) {
					result, err := c.sendRecords(t.Context(), workerIndex, "object_id", testRequest{body: formatRecord(id, id, false)})
					if assert.NoError(t, err) {
						assert.EqualValues(t, requestCounts[workerIndex], result.Batch.Sequence)
					}
					requestCounts[workerIndex]++
				}
			})
		}
		clients.Wait()
		for _, requestCount := range requestCounts {
			require.Greater(t, requestCount, 30, "%v", requestCounts)
		}
	})
}

func TestWindowBoundsRetriesWithAnotherTime(t *testing.T) {
	runDedupCluster(t, "cached", func(_ *testing.T, c *cluster) {
		// The last ID of a generation has the shortest window.
		c.requireCounts(0, formatRecords(0, testWindowIDCount, 0), recordCounts{stored: testWindowIDCount})
		c.requireCounts(1, formatRecords(testWindowIDCount, 2*testWindowIDCount, 1), recordCounts{stored: testWindowIDCount})
		time.Sleep(20 * time.Minute)
		c.requireCounts(2, formatRecord(testWindowIDCount-1, 1200, false), recordCounts{duplicate: 1})
		c.requireCounts(0, formatRecord(1000, 2, false), recordCounts{stored: 1})
		c.requireCounts(0, formatRecords(0, testWindowIDCount, 0), recordCounts{duplicate: testWindowIDCount})
		c.requireCounts(0, formatRecord(testWindowIDCount-1, 1200, false), recordCounts{stored: 1})
	})
}

func TestRecordIDsMeetOtherOperations(t *testing.T) {
	body := formatRecords(0, 3, 0)
	for name, run := range map[string]func(*testing.T, *cluster, *BatchResult){
		"retraction": func(t *testing.T, c *cluster, first *BatchResult) {
			_, err := c.coordinator.RetractBatch(t.Context(), tableName, first.Batch)
			require.NoError(t, err)
			c.requireCounts(1, formatRecords(0, 4, 0), recordCounts{stored: 1, duplicate: 3})
		},
		"added column": func(_ *testing.T, c *cluster, _ *BatchResult) {
			c.addColumn(schema.Column{Name: "twice", Type: value.Bigint, GeneratedAs: "response_bytes * 2"})
			c.requireCounts(0, formatRecords(0, 4, 0), recordCounts{stored: 1, duplicate: 3})
		},
		"reused table name": func(t *testing.T, c *cluster, _ *BatchResult) {
			require.NoError(t, c.coordinator.DropTable(t.Context(), tableName, false))
			_, err := c.coordinator.CreateTable(t.Context(), tableName, logformat.AccessLogColumns[:3], schema.Layout{}, false)
			require.NoError(t, err)
			c.requireCounts(0, body, recordCounts{stored: 3})
		},
		"undrop": func(t *testing.T, c *cluster, _ *BatchResult) {
			require.NoError(t, c.coordinator.DropTable(t.Context(), tableName, false))
			_, err := c.sendRecords(t.Context(), 0, "object_id", testRequest{body: body})
			require.Equal(t, errcode.NotFound, errcode.Get(err), "%v", err)
			_, err = c.coordinator.UndropTable(t.Context(), tableName, "")
			require.NoError(t, err)
			c.requireCounts(1, body, recordCounts{duplicate: 3})
		},
		"cutoff and purge": func(t *testing.T, c *cluster, _ *BatchResult) {
			time.Sleep(5 * time.Minute)
			_, err := c.coordinator.SetRetention(t.Context(), tableName, time.Minute)
			require.NoError(t, err)
			mixed := formatRecords(0, 4, 0) + formatRecord(4, 3000, false)
			_, err = c.sendRecords(t.Context(), 1, "object_id", testRequest{body: mixed})
			require.Equal(t, errcode.Expired, errcode.Get(err), "%v", err)
			c.requireCounts(1, mixed, recordCounts{stored: 1, rejected: 1, duplicate: 3})
			c.requireCounts(0, mixed, recordCounts{duplicate: 5})
			_, err = c.coordinator.PurgeTable(t.Context(), tableName, false)
			require.NoError(t, err)
			time.Sleep(time.Minute)
			c.requireCounts(0, mixed, recordCounts{duplicate: 5})
		},
		"other shard and other identity": func(t *testing.T, c *cluster, _ *BatchResult) {
			for _, identity := range []Identity{{IDColumn: "object_id"}, {Key: "correction"}} {
				request := c.newBatchRequest(testRequest{body: body}, identity)
				request.Shard = map[bool]string{true: "edge", false: "other"}[identity.Key != ""]
				result, err := c.Workers[0].WriteBatch(t.Context(), request)
				require.NoError(t, err)
				require.Equal(t, recordCounts{stored: 3}, getRecordCounts(result))
			}
		},
		"bad records": func(_ *testing.T, c *cluster, _ *BatchResult) {
			withoutID := "{\"response_bytes\": 1}\n{\"object_id\": \"\"}\ntruncated\n"
			c.requireCounts(0, formatRecord(7, 0, true)+withoutID, recordCounts{rejected: 4})
			c.requireCounts(1, formatRecord(7, 0, false)+withoutID, recordCounts{stored: 1, rejected: 3})
			c.requireCounts(2, formatRecord(7, 0, true)+formatRecord(7, 0, false), recordCounts{duplicate: 2})
			c.requireCounts(1, formatRecord(8, 0, true)+formatRecord(8, 0, false), recordCounts{stored: 1, rejected: 1})
			c.requireCounts(1, formatRecord(9, 0, false)+formatRecord(9, 0, true), recordCounts{stored: 1, duplicate: 1})
			c.requireCounts(1, "", recordCounts{})
		},
		"unreadable copies": func(t *testing.T, c *cluster, _ *BatchResult) {
			// Two of the three workers can still read their own copies.
			c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
				return simnet.Verdict{Drop: strings.HasPrefix(message.From, "w") && strings.HasPrefix(message.To, "w")}
			})
			var codes []errcode.Code
			for workerIndex := range c.Workers {
				if result, err := c.sendRecords(t.Context(), workerIndex, "object_id", testRequest{body: body}); err != nil {
					codes = append(codes, errcode.Get(err))
					require.ErrorContains(t, err, "cannot read the record IDs")
				} else {
					require.Equal(t, recordCounts{duplicate: 3}, getRecordCounts(result))
				}
			}
			require.Equal(t, []errcode.Code{errcode.ShardUnavailable}, codes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDedupCluster(t, "cached", func(t *testing.T, c *cluster) { run(t, c, c.requireCounts(0, body, recordCounts{stored: 3})) })
		})
	}
}

func TestUnusableIDColumnIsRefused(t *testing.T) {
	runDedupCluster(t, "cached", func(t *testing.T, c *cluster) {
		c.requireCounts(0, formatRecord(0, 0, false), recordCounts{stored: 1})
		c.addColumn(schema.Column{Name: "twice", Type: value.Bigint, GeneratedAs: "response_bytes * 2"})
		valid := testRequest{body: formatRecord(1, 0, false)}
		for _, test := range []struct {
			idColumn        string
			request         testRequest
			expectedMessage string
		}{
			{"missing", valid, "no such column"},
			{"ts", valid, "expected text, varchar or bigint"},
			{"twice", valid, "generated"},
			{"response_bytes", valid, "another column"},
			{"object_id", testRequest{"set=object_id=a", `{"response_bytes": 1}`}, "the same ID"},
			{"object_id", testRequest{body: strings.Replace(valid.body, `"id-1"`, "null", 1)}, "is NULL"},
		} {
			for workerIndex := range 2 {
				_, err := c.sendRecords(t.Context(), workerIndex, test.idColumn, test.request)
				require.ErrorContains(t, err, test.expectedMessage)
				require.True(t, isRefusal(err), "%v", err)
			}
		}
		_, err := c.worker.WriteBatch(t.Context(), c.newBatchRequest(valid, Identity{IDColumn: "object_id"}))
		require.ErrorContains(t, err, "no parameter shard")
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}
