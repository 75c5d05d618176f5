package worker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// shippedLine is a line of a log with what should become of it. id is empty if the line has no readable one.
type shippedLine struct {
	text, id string
	isValid  bool
}

// linesWithoutID are bad lines, most of which begin like another format or encoding.
var linesWithoutID = []string{
	"[notice] configuration reloaded", "loaded configuration {", `{"records":[`, `{"object_id": "cut`, "[", "{", `[{"object_id": "a"}`,
	"\xff\xfe garbage", "\x1f\x8b\x08 garbage", "\x28\xb5\x2f\xfd garbage", "first\rsecond", `{"response_bytes": 1}`,
}

// drawLine returns a line for a table that has a retention of an hour, and divides by response_bytes.
func drawLine(random *rand.Rand) shippedLine {
	id, seconds := fmt.Sprint("id-", random.IntN(30)), time.Now().Unix()
	formatLine := func(seconds int64, fields string) string {
		return fmt.Sprintf(`{"ts": %d, "object_id": %q, %s}`, seconds, id, fields)
	}
	switch random.IntN(16) {
	case 0, 1, 2, 3:
		return shippedLine{text: linesWithoutID[random.IntN(len(linesWithoutID))]}
	case 4:
		return shippedLine{formatLine(seconds, `"size": "2 kB"`), id, false}
	case 5:
		return shippedLine{formatLine(seconds, `"size": 0`), id, false}
	case 6:
		return shippedLine{formatLine(seconds-7200, `"size": 1`), id, false}
	case 7:
		return shippedLine{formatLine(seconds, `"level": "no size"`), id, false}
	case 8:
		return shippedLine{formatLine(seconds, `"tenant": "without its mapped field", "size": 1`), id, false}
	case 9:
		if random.IntN(4) == 0 {
			return shippedLine{formatLine(seconds, `"owner": "a", "size": 1, "msg": "`+strings.Repeat("x", logformat.MaxRecordBytes)+`"`), id, false}
		}
	case 10:
		return shippedLine{"\x00\ufeff\x00" + formatLine(seconds, `"owner": "a", "size": 1`), id, true}
	case 11:
		return shippedLine{`{"records": [` + formatLine(seconds, `"owner": "a", "size": 1`) + "]}", id, true}
	}
	return shippedLine{formatLine(seconds, `"owner": "http.log.access", "size": 1`), id, true}
}

// countExpected applies the rules for duplicates to one line after another.
func countExpected(lines []shippedLine) (counts recordCounts) {
	isStoredByID := map[string]bool{}
	for _, line := range lines {
		switch isStored, isSeen := isStoredByID[line.id]; {
		case line.id != "" && (isStored || isSeen && !line.isValid):
			counts.duplicate++
		case line.isValid:
			counts.stored++
		default:
			counts.rejected++
		}
		isStoredByID[line.id] = isStoredByID[line.id] || line.isValid
	}
	return counts
}

func (c *cluster) sendLines(workerIndex int, shard string, lines []shippedLine, terminator string) recordCounts {
	texts := make([]string, len(lines))
	for index, line := range lines {
		texts[index] = line.text
	}
	const parameters = quarantineParameter + "&map=response_bytes=size&map=customer=owner&ignore=*"
	request := c.newBatchRequest(testRequest{parameters, strings.Join(texts, "\n") + terminator}, Identity{IDColumn: "object_id"})
	request.Shard = shard
	result, err := c.Workers[workerIndex].WriteBatch(c.t.Context(), request)
	require.NoError(c.t, err, "%.200q", texts)
	return getRecordCounts(result)
}

func TestResultOfALogIsIndependentOfItsBatching(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				c.addColumn(schema.Column{Name: "customer", Type: value.Text})
				c.addColumn(schema.Column{Name: "inverse", Type: value.Bigint, GeneratedAs: "100 / response_bytes"})
				_, err := c.coordinator.SetRetention(t.Context(), tableName, time.Hour)
				require.NoError(t, err)
				random, lines := rand.New(rand.NewPCG(seed, 0)), make([]shippedLine, 60)
				for index := range lines {
					lines[index] = drawLine(random)
				}
				maxBatchLengths := []int{1, 3, 10, 1000}
				for _, maxLength := range maxBatchLengths {
					var total recordCounts
					for start, end := 0, 0; start < len(lines); start = end {
						end = min(len(lines), start+1+random.IntN(maxLength))
						counts := c.sendLines(random.IntN(len(c.Workers)), fmt.Sprint("edge", maxLength), lines[start:end], "\n"[:random.IntN(2)])
						total = recordCounts{total.stored + counts.stored, total.rejected + counts.rejected, total.duplicate + counts.duplicate}
						require.Equal(t, countExpected(lines[:end]), total, "batches of up to %d lines, lines %d to %d", maxLength, start, end)
					}
				}
				expected := countExpected(lines)
				require.Equal(t, len(maxBatchLengths)*expected.stored, c.countStoredRecords(tableName))
				require.Equal(t, len(maxBatchLengths)*expected.rejected, c.countStoredRecords(rejectsTableName))
			})
		})
	}
}

func TestRecordThatFailsAGeneratedColumnIsQuarantinedOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addColumn(schema.Column{Name: "inverse", Type: value.Bigint, GeneratedAs: "100 / response_bytes"})
		c.addColumn(schema.Column{Name: "twice", Type: value.Text, GeneratedAs: "object_id || object_id"})
		body := formatRecords(0, 3, 0) + fmt.Sprintf(`{"object_id": %q}`, strings.Repeat("x", batch.MaxTextBytes))
		_, err := c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{body: body}, Identity{Key: "strict"}))
		require.Equal(t, errcode.InvalidInput, errcode.Get(err), "%v", err)
		for _, identity := range []Identity{{Key: "key"}, {ByContent: true}, {ProducerID: "producer"}} {
			for _, isRetry := range []bool{false, true} {
				result := c.writeBatch(testRequest{quarantineParameter, body}, identity)
				require.Equal(t, recordCounts{stored: 2, rejected: 2}, getRecordCounts(&result))
				require.Equal(t, isRetry, result.Duplicate)
			}
		}
		require.Equal(t, 6, c.countStoredRecords(rejectsTableName))
	})
}

func TestRejectsOfALoaderGetTheCatalogTime(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		_, err := c.coordinator.SetRetention(t.Context(), tableName, time.Hour)
		require.NoError(t, err)
		rejectsTable, _, err := c.newWrite(testRequest{}, Identity{}).fetchRejectsTable(t.Context(), c.getTable().Schema)
		require.NoError(t, err)
		rejects, err := logformat.NewRejectsBatch(rejectsTable.Schema, "file", time.Now().AddDate(-1, 0, 0), []logformat.Reject{{Line: 1}})
		require.NoError(t, err)
		load := &catalog.LoadRange{ID: catalog.GetRejectsLoadID(c.getTable().Schema.ID, "load"), EndOffset: 1, IsRejects: true}
		_, err = c.worker.WriteBatch(t.Context(), &BatchRequest{Table: rejectsTableName, Identity: Identity{Load: load}, Body: bytes.NewReader(batch.Encode(rejects))})
		require.NoError(t, err)
	})
}

func TestBatchForADroppedTableCreatesNoTableOfRejects(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		table := c.getTable()
		require.NoError(t, c.coordinator.DropTable(t.Context(), tableName, false))
		_, err := c.newWrite(testRequest{}, Identity{}).storeRejects(t.Context(), table, []logformat.Reject{{Line: 1}})
		require.Equal(t, errcode.NotFound, errcode.Get(err), "%v", err)
		_, err = c.coordinator.GetTable(t.Context(), rejectsTableName)
		require.Equal(t, errcode.NotFound, errcode.Get(err), "%v", err)
	})
}

func TestUnsupportedArgumentOfAGeneratedColumnIsInvalidInput(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addColumn(schema.Column{Name: "hour", Type: value.Bigint, GeneratedAs: "extract(hour FROM ts AT TIME ZONE object_id)::bigint"})
		_, err := c.worker.WriteBatch(t.Context(), c.newBatchRequest(testRequest{body: `{"ts": 946684800, "object_id": "CET"}`}, Identity{Key: "key"}))
		require.ErrorContains(t, err, "record 1, generated column")
		require.Equal(t, errcode.InvalidInput, errcode.Get(err))
	})
}
