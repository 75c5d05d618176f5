package worker

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func (c *cluster) checkRecordCount(table string, expectedCount int) error {
	if recordCount := c.countStoredRecords(table); recordCount != expectedCount {
		return fmt.Errorf("table %s has %d records; expected %d", table, recordCount, expectedCount)
	}
	return nil
}

func TestRetractionOfALegacyBatchIncludesItsRejects(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		request, identity := testRequest{"on_error=quarantine", plainLine + "bad\n"}, Identity{Key: "a"}
		c.storeLegacyRejects(c.newWrite(request, identity), 1, nil)
		_, err := c.coordinator.RetractBatch(t.Context(), tableName, c.writeLegacyBatch(request, identity, logformat.Release020Rules).Batch)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "has 1 records", c.checkRecordCount(rejectsTableName, 0))
	})
}

func TestRejectsOfALegacyBodyWithAnotherConstantAreStored(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const body = plainLine + "bad\n"
		request, identity := testRequest{"on_error=quarantine&set=object_id=a", body}, Identity{ByContent: true}
		rejectsTable := c.storeLegacyRejects(c.newWrite(request, identity), 1, nil)
		c.writeLegacyBatch(request, identity, logformat.Release020Rules)
		attempt := c.newWrite(testRequest{"on_error=quarantine&set=object_id=b", body}, identity)
		parsed, err := attempt.parse(t.Context(), c.getTable().Schema, attempt.Options)
		require.NoError(t, err)
		remaining, err := attempt.omitLegacyRejects(t.Context(), c.getTable(), rejectsTable, parsed.Rejects)
		require.NoError(t, err)
		if len(remaining) == 0 {
			err = errors.New("the reject was omitted")
		}
		knownbug.ExpectFailure(t, "the reject was omitted", err)
	})
}

func TestBatchIsNotParsedOncePerColumnAfterItsLegacyRejectsWereDropped(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addNumericColumns(61)
		table := c.getTableWithLegacyColumns()
		table.MayLackRejects = true
		var err error
		if _, parseCount := c.countPrefixParses(testRequest{body: newOptionalFieldsBody(61)}, table); parseCount > 8*len(legacyRuleSets) {
			err = fmt.Errorf("the body was parsed %d times", parseCount)
		}
		knownbug.ExpectFailure(t, "the body was parsed", err)
	})
}

func TestRetryOfAnEmptyLegacyBatchThatNeedsItsOptionsIsDuplicate(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		request := newQuarantiningRequest("date_order=dmy", `{"ts": "13/02/2000 10:00", "region": "eu"}`)
		c.writeEmptyLegacyBatch(request)
		c.addColumn(regionColumn)
		_, err := c.writeAfterUpgrade(request, Identity{ByContent: true}, c.getTable())
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "has 1 records", c.checkRecordCount(tableName, 0))
	})
}
