package worker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const ambiguousDateLine = `{"ts": "13/02/2000 10:00", "response_bytes": 1}` + "\n"

// newQuarantiningRequest returns a request with on_error=quarantine and further parameters.
func newQuarantiningRequest(parameters, body string) testRequest {
	return testRequest{"on_error=quarantine&" + parameters, body}
}

// writeEmptyLegacyBatch stores request, whose one record must be invalid, as release 0.2.0 did.
func (c *cluster) writeEmptyLegacyBatch(request testRequest) {
	identity := Identity{ByContent: true}
	require.Zero(c.t, c.writeLegacyBatchToTable(request, identity, logformat.Release020Rules, c.getTableWithLegacyColumns()).RecordCount)
	c.storeLegacyRejects(c.newWrite(request, identity), 1, nil)
}

func TestCorrectedRequestForAnEmptyLegacyBatchIsStoredOnce(t *testing.T) {
	for name, test := range map[string]struct{ first, corrected, body string }{
		"missing date order": {"", "date_order=dmy", ambiguousDateLine},
		"wrong date order":   {"date_order=mdy", "date_order=dmy", ambiguousDateLine},
		"decimal mark":       {"", "decimal_mark=comma", `{"ratio": "0,5"}`},
		"mapped field":       {"", "map=response_bytes=size", `{"size": 1}`},
		"ignored field":      {"", "ignore=agent", `{"response_bytes": 1, "agent": "a"}`},
		"ignored fields":     {"", "ignore=*", `{"response_bytes": 1, "agent": "a"}`},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				c.addColumn(schema.Column{Name: "ratio", Type: value.Double})
				c.writeEmptyLegacyBatch(newQuarantiningRequest(test.first, test.body))
				for _, isDuplicate := range []bool{false, true} {
					result, err := c.writeAfterUpgrade(newQuarantiningRequest(test.corrected, test.body), Identity{ByContent: true}, c.getTableWithLegacyColumns())
					require.NoError(t, err)
					require.Equal(t, isDuplicate, result.Duplicate)
					require.EqualValues(t, 1, result.RecordCount)
					require.Equal(t, 1, c.countStoredRecords(tableName))
				}
			})
		})
	}
}

func TestCorrectedRequestIsStoredAfterAddColumnByThisRelease(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const body = `{"ts": "13/02/2000 10:00", "region": "eu"}`
		c.writeEmptyLegacyBatch(newQuarantiningRequest("", body))
		c.addColumn(regionColumn)
		_, err := c.writeAfterUpgrade(newQuarantiningRequest("date_order=dmy", body), Identity{ByContent: true}, c.getTable())
		require.NoError(t, err)
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}

func TestCorrectedRequestThatAnEarlierReleaseStoredIsNotStoredAgain(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const body = `{"response_bytes": 1, "ts": "13/02/2000 10:00", "region": "eu"}`
		c.writeEmptyLegacyBatch(newQuarantiningRequest("ignore=*", body))
		corrected, identity := newQuarantiningRequest("ignore=*&date_order=dmy", body), Identity{ByContent: true}
		original := c.writeLegacyBatch(corrected, identity, logformat.Release020Rules)
		c.addColumn(regionColumn)
		_, err := c.writeAfterUpgrade(corrected, identity, c.getTableWithLegacyColumns())
		require.ErrorIs(t, err, errUncertainOriginal)
		require.ErrorContains(t, err, original.Batch.String())
		require.Equal(t, 1, c.countStoredRecords(tableName))
	})
}

func TestRequestThatRemovesAWrongOptionOfAnEmptyLegacyBatchIsNoDuplicate(t *testing.T) {
	for _, body := range []string{`{"object_id": "/a"}`, `{"object_id": "/a", "region": "eu"}`} {
		runCluster(t, func(t *testing.T, c *cluster) {
			c.writeEmptyLegacyBatch(newQuarantiningRequest("map=response_bytes=object_id", body))
			table := c.getTableWithLegacyColumns()
			if strings.Contains(body, regionColumn.Name) {
				c.addColumn(regionColumn)
				table = c.getTable()
			}
			_, err := c.writeAfterUpgrade(newQuarantiningRequest("", body), Identity{ByContent: true}, table)
			require.ErrorIs(t, err, errUncertainOriginal)
			require.ErrorContains(t, err, "Idempotency-Key")
			require.Zero(t, c.countStoredRecords(tableName))

			_, err = c.writeAfterUpgrade(newQuarantiningRequest("", body), Identity{Key: "corrected"}, table)
			require.NoError(t, err)
			require.Equal(t, 1, c.countStoredRecords(tableName))
		})
	}
}
