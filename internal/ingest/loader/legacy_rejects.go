package loader

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/remotetable"
)

// rejectsPerQuery bounds the result of one query of the table of rejects.
const rejectsPerQuery = 256

// rejectKey holds the columns line and record of a reject, as a query returns them.
type rejectKey struct{ line, record string }

// omitLegacyRejects returns rejects, which are one or more of next, without those that release 0.1.0 or 0.2.0 has stored in rejectsTable
// ahead of the load's first batch. The offset of their load does not prove that they are stored: that load may be of another version
// of the file, of other options, or of a table that was dropped since. So a reject is omitted only if rejectsTable has its row.
func (f *fileLoad) omitLegacyRejects(ctx context.Context, rejectsTable string, next *chunk, rejects []logformat.Reject) ([]logformat.Reject, error) {
	legacyLoad, err := f.findLoad(ctx, rejectsTable, f.stored.ID)
	if err != nil || legacyLoad.Offset <= next.startOffset+uint64(rejects[0].Offset) {
		return rejects, err
	}
	var missing []logformat.Reject
	for group := range slices.Chunk(rejects, rejectsPerQuery) {
		isStored, err := f.queryRejects(ctx, rejectsTable, legacyLoad.Name, group[0].Line, group[len(group)-1].Line)
		if err != nil {
			return nil, err
		}
		for _, reject := range group {
			if !isStored[rejectKey{strconv.Itoa(reject.Line), reject.Record}] {
				missing = append(missing, reject)
			}
		}
	}
	return missing, nil
}

// queryRejects returns the set of rejects of source with firstLine <= line <= lastLine.
func (l *Loader) queryRejects(ctx context.Context, rejectsTable, source string, firstLine, lastLine int) (map[rejectKey]bool, error) {
	parameters, err := json.Marshal([]map[string]string{{"text": source}})
	if err != nil {
		return nil, err
	}
	response, err := l.config.Cluster.Query(ctx, client.QueryRequest{Parameters: parameters, SQL: fmt.Sprintf(
		"SELECT DISTINCT line, record FROM %s WHERE source = $1 AND record IS NOT NULL AND line BETWEEN %d AND %d",
		remotetable.QuoteIdentifier(rejectsTable), firstLine, lastLine)})
	if err != nil {
		return nil, err
	}
	isStored := map[rejectKey]bool{}
	for _, row := range response.Rows {
		isStored[rejectKey{*row[0], *row[1]}] = true
	}
	return isStored, nil
}
