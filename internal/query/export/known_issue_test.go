package export

import (
	"math/rand/v2"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestRecordsOfALimitedSubqueryAreExportedInAnotherOrder(t *testing.T) {
	_, _, err := runExport(t, "SELECT * FROM (SELECT * FROM t ORDER BY 2 LIMIT 300) s ORDER BY 3", generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
	knownbug.ExpectFailure(t, "an export can exceed that only with", err)
}

func TestSlidingFrameOfAPartitionThatExceedsAPageIsExported(t *testing.T) {
	_, _, err := runExport(t, "SELECT url, sum(size) OVER (PARTITION BY url ORDER BY ts ROWS 2 PRECEDING) FROM t ORDER BY url", generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
	knownbug.ExpectFailure(t, "all records with equal leading sort keys in one page", err)
}

func TestUnorderedRowNumberIsExportedInAnyOrder(t *testing.T) {
	_, _, err := runExport(t, "SELECT *, row_number() OVER (PARTITION BY url) FROM t ORDER BY url, size", generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
	knownbug.ExpectFailure(t, "all records with equal leading sort keys in one page", err)
}

func TestPageKeyOfARecordThatAWindowResultFiltersIsShort(t *testing.T) {
	knownbug.ExpectFailure(t, "a page key of a removed record has 1000000 bytes", checkRemovedRecordKeys(t, "size <= total", "repeat('x', size::int)"))
}

func TestElementsOfAnOrderedUnnestAreExported(t *testing.T) {
	_, _, err := runExport(t, "SELECT unnest(ARRAY[size, 1]) FROM t ORDER BY 1", generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
	knownbug.ExpectFailure(t, "an export can exceed that only with", err)
}

func TestUnnestWithAnElementAsSecondSortKeyIsExported(t *testing.T) {
	_, _, err := runExport(t, "SELECT url, unnest(ARRAY[size, 1]) FROM t ORDER BY 1, 2", generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
	knownbug.ExpectFailure(t, "equal sort keys before the first element of unnest in one page", err)
}
