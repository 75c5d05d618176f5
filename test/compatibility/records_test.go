// Package compatibility checks that this version opens the data directories and backups that releases wrote.
//
// Each archive in testdata is a local cluster's directory after the steps of TestWriteFixture,
// and each in testdata/backups is a backup of that cluster.
// An archive of a release is never written again, and the records in this file never change.
package compatibility

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const (
	workerCount = 3
	tableName   = "requests"
	csvHeader   = "ts,object_id,object_number,response_bytes,seconds\n"
	pinName     = "before-retraction"
	producerID  = "shipper"
	// summarySQL is the statement of the receipt, and of summarizeRows.
	summarySQL = "SELECT count(*), mode(object_id), mode(object_number), median(response_bytes), sum(response_bytes), max(seconds), max(ts) FROM " + tableName
	// identifiersFile, in the archive, holds identifiers as JSON.
	identifiersFile = "identifiers.json"
)

// rowRange is the rows [start, end) of the sequence that generateRecord defines.
type rowRange struct{ start, end int }

// The rows of each write, in order.
var (
	// indexedRows has more keys than the first tier of a segment holds.
	indexedRows   = rowRange{0, 12_000}
	retractedRows = rowRange{12_000, 12_500}
	fileRows      = rowRange{12_500, 13_000}
	// producerRows has one batch per row, which is enough log entries for a checkpoint of the catalog.
	producerRows = rowRange{13_000, 14_100}
	// tailRows are only in the workers' logs, and their commit only in the coordinators' logs.
	tailRows = rowRange{14_100, 14_400}
	// appendedRows are in no fixture. The test appends them to the file.
	appendedRows = rowRange{14_400, 14_500}
)

// identifiers are those that the cluster issued while the fixture was written.
type identifiers struct {
	PinnedSnapshot string `json:"pinned_snapshot"`
	Receipt        string `json:"receipt"`
	// AlteredTableReceipt is the result of writeSchemaChanges.
	AlteredTableReceipt string `json:"altered_table_receipt"`
	// BatchByKey maps each idempotency key to its batch ID.
	BatchByKey map[string]string `json:"batch_by_key"`
}

var rowsByKey = map[string]rowRange{"indexed": indexedRows, "retracted": retractedRows, "tail": tailRows}

type record struct {
	time         time.Time
	objectID     string
	objectNumber int64
	// responseBytes is 0 for NULL.
	responseBytes int64
	seconds       float64
}

// generateRecord gives every fourth row one of 7 frequent keys, and each other row a key of its own.
func generateRecord(row int) record {
	key := row
	if row%4 == 0 {
		key = row % 7
	}
	return record{
		time:          time.Date(2026, 1, 1, 0, 0, row, 1000, time.UTC),
		objectID:      fmt.Sprintf("/objects/%d.png", key),
		objectNumber:  int64(key) << 40,
		responseBytes: int64(row * 37 % 1000),
		seconds:       float64(row) / 8,
	}
}

func listRecords(ranges []rowRange) (records []record) {
	for _, rows := range ranges {
		for row := rows.start; row < rows.end; row++ {
			records = append(records, generateRecord(row))
		}
	}
	return records
}

func formatCSV(ranges ...rowRange) []byte {
	body := []byte(csvHeader)
	for _, r := range listRecords(ranges) {
		size := strings.TrimPrefix(fmt.Sprint(r.responseBytes), "0")
		body = fmt.Appendf(body, "%s,%s,%d,%s,%v\n", r.time.Format(time.RFC3339Nano), r.objectID, r.objectNumber, size, r.seconds)
	}
	return body
}

func newKeyRequest(key string) client.BatchRequest {
	return client.BatchRequest{Table: tableName, ContentType: client.ContentTypeCSV, IdempotencyKey: key, Body: formatCSV(rowsByKey[key])}
}

func newProducerRequest(row int) client.BatchRequest {
	return client.BatchRequest{
		Table: tableName, Shard: producerID, ContentType: client.ContentTypeCSV, Body: formatCSV(rowRange{row, row + 1}),
		ProducerID: producerID, ProducerSequence: uint64(row - producerRows.start),
	}
}

// ingestFile loads ranges as one file, and returns what the command printed.
func ingestFile(t *testing.T, cluster *localcluster.Cluster, ranges ...rowRange) string {
	t.Helper()
	command := clustertest.NewCommand(t,
		"ingest", "--server", cluster.ListCoordinators()[0].HTTP, "--table", tableName, "--source", "fixture", "-")
	command.Stdin = bytes.NewReader(formatCSV(ranges...))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}
