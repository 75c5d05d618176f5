package worker

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// countParses returns the number of times that run parses the body of attempt, which must be JSON.
func (c *cluster) countParses(attempt *write, run func() error) (parseCount int) {
	attempt.Options.GetTimeCutoff = func() int64 { parseCount++; return 0 }
	require.NoError(c.t, run())
	return parseCount
}

func (c *cluster) addNumericColumns(columnCount int) {
	for index := range columnCount {
		c.addColumn(schema.Column{Name: fmt.Sprint("column", index), Type: value.Bigint})
	}
}

// newOptionalFieldsBody returns one record for each column of addNumericColumns.
func newOptionalFieldsBody(columnCount int) string {
	var body strings.Builder
	for index := range columnCount {
		fmt.Fprintf(&body, `{"column%d": 1}`+"\n", index)
	}
	return body.String()
}

func (c *cluster) countPrefixParses(request testRequest, table *catalog.Table) (original *BatchResult, parseCount int) {
	attempt := c.newWrite(request, Identity{ByContent: true})
	parseCount = c.countParses(attempt, func() (err error) {
		original, err = attempt.findByColumnPrefixes(c.t.Context(), table)
		return err
	})
	return original, parseCount
}

func TestNewBatchWithOptionalFieldsIsNotParsedOncePerColumn(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addNumericColumns(61)
		for parameters, expectedCount := range map[string]int{"on_error=quarantine": 0, "": 0, "ignore=*": 8} {
			original, parseCount := c.countPrefixParses(testRequest{parameters, newOptionalFieldsBody(61)}, c.getTableWithLegacyColumns())
			require.Nil(t, original)
			require.Equal(t, expectedCount*len(legacyRuleSets), parseCount, parameters)
		}
	})
}

func TestRetryWithOptionalFieldsIsNotParsedOncePerColumn(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addNumericColumns(60)
		request, identity := testRequest{"on_error=quarantine", newOptionalFieldsBody(61)}, Identity{ByContent: true}
		expected := c.writeLegacyBatchToTable(request, identity, logformat.Release020Rules, c.getTableWithLegacyColumns())
		c.storeLegacyRejects(c.newWrite(request, identity), 1, nil)
		c.addColumn(schema.Column{Name: "column60", Type: value.Bigint})
		original, parseCount := c.countPrefixParses(request, c.getTableWithLegacyColumns())
		require.Equal(t, expected.Batch, original.Batch)
		require.Equal(t, 8*len(legacyRuleSets), parseCount)
	})
}

func TestLegacyBatchWithRejectsIsNotStoredAgainWithoutQuarantine(t *testing.T) {
	for name, storedRejectCount := range map[string]int{"stored rejects": 1, "dropped rejects": 0, "rejects of an attempt with fewer columns": 3} {
		runPerIdentity(t, name, func(t *testing.T, c *cluster, identity Identity) {
			request := testRequest{"on_error=quarantine", newOptionalFieldsBody(8)}
			c.addNumericColumns(7)
			c.writeLegacyBatchToTable(request, identity, logformat.Release020Rules, c.getTableWithLegacyColumns())
			if storedRejectCount > 0 {
				c.storeLegacyRejects(c.newWrite(request, identity), storedRejectCount, nil)
			}
			c.addColumn(schema.Column{Name: "column7", Type: value.Bigint})
			table := c.getTableWithLegacyColumns()
			table.MayLackRejects = storedRejectCount == 0
			_, err := c.writeAfterUpgrade(testRequest{body: request.body}, identity, table)
			require.Equal(t, errcode.Conflict, errcode.Get(err))
			require.Equal(t, 7, c.countStoredRecords(tableName))
		})
	}
}

func TestLegacyBatchOfOnlyRejectsIsStoredOnceWithoutQuarantine(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		identity := Identity{ByContent: true}
		c.writeBeforeLegacyColumn(testRequest{"on_error=quarantine", regionLine}, identity, regionColumn)
		for _, isDuplicate := range []bool{false, true} {
			result, err := c.writeAfterUpgrade(testRequest{body: regionLine}, identity, c.getTableWithLegacyColumns())
			require.NoError(t, err)
			require.Equal(t, isDuplicate, result.Duplicate)
			require.Equal(t, 1, c.countStoredRecords(tableName))
		}
	})
}

func generateSparseBody(random *rand.Rand, columnCount int) string {
	var body strings.Builder
	for range 1 + random.IntN(4) {
		var fields []string
		for _, index := range random.Perm(columnCount)[:random.IntN(4)] {
			fields = append(fields, fmt.Sprintf(`"column%d": %s`, index, []string{"1", "2", "3", "4", "null", `"bad"`}[random.IntN(6)]))
		}
		fmt.Fprintf(&body, "{%s}\n", strings.Join(fields, ", "))
	}
	return body.String()
}

func TestPrefixSearchFindsTheDigestsOfAParsePerPrefix(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addNumericColumns(13)
		random, table := rand.New(rand.NewPCG(1, 2)), c.getTable().Schema
		for index := range 1000 {
			request := testRequest{[]string{"", "ignore=*"}[index%2], generateSparseBody(random, 13)}
			attempt, rejectCount := c.newWrite(request, Identity{ByContent: true}), anyRejectCount+index%5
			search := attempt.newPrefixSearch(table, logformat.Release020Rules, rejectCount)
			require.NoError(t, search.run(t.Context(), len(table.Columns)))
			for columnCount := 1; columnCount <= len(table.Columns); columnCount++ {
				parsed, err := attempt.parseWithColumns(t.Context(), table, columnCount, search.options)
				require.NoError(t, err)
				if rejectCount == anyRejectCount || len(parsed.Rejects) == rejectCount {
					require.Equal(t, countRecords(parsed), search.recordCountByDigest[computeDigest(parsed)], "%d columns, %+v", columnCount, request)
				}
			}
			attempt.memory.Release()
		}
	})
}
