package worker

import (
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// describeRecords sets the fields of load that the catalog takes from the records themselves and not from the client.
func describeRecords(load *catalog.LoadRange, table *schema.Table, records *batch.Batch) {
	timeColumn, _ := table.FindTimeColumn() // No vector has the zero ID.
	_, maxTime := records.GetTimeRange(timeColumn.ID)
	load.NewestTime, load.Times, load.HasLineHashes = max(0, maxTime), nil, records.GetLineHashes() != nil
	switch oldest, newest, isBounded := records.GetLoadTimes(table); {
	case records.RowCount == 0 || load.IsRejects:
	case isBounded:
		load.Times = &catalog.TimeRange{Oldest: oldest, Newest: newest}
	default:
		load.Times = new(catalog.UnboundedTimes)
	}
}
