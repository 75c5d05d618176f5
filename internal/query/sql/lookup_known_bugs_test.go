package sql

import (
	"context"
	"testing"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestUngroupedRangeJoinUsesTheSmallerTableIfTheLargerLookupIsRefused(t *testing.T) {
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	runSubquery := environment.RunSubquery
	environment.RunSubquery = func(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
		if query.Table == testTable.ID && query.Records != nil && query.Records.IsLookup {
			return nil, errcode.New(errcode.TooLarge, "the lookup exceeds the memory")
		}
		return runSubquery(ctx, query)
	}
	_, err := runText("SELECT point, url FROM t JOIN (SELECT size AS point FROM objects WHERE size < 3) o ON point BETWEEN size AND size + 1", environment)
	knownbug.ExpectFailure(t, "the lookup exceeds the memory", err)
}
