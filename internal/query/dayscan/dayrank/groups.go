package dayrank

import (
	"context"

	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/groupedscan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Groups answers the rounds of a search for the percentiles of all groups. It is safe for concurrent use.
type Groups struct {
	cells *distributions
	added []*groupedscan.Groups
}

// NewGroups also returns the number of the task's records.
func NewGroups(ctx context.Context, task *dayscan.Task, columns groupedscan.Columns) (_ *Groups, recordCount uint64, err error) {
	defer segment.RecoverReadError(&err)
	cells, added, recordCount := newDistributions(ctx, task, columns.GroupBy, columns.Column)
	cells.chooseMajorityGrid()
	g := &Groups{cells: cells}
	g.added, err = dayscan.OpenScans(ctx, task, added, func(input scan.Input) (*groupedscan.Groups, error) { return groupedscan.NewGroups(ctx, input, columns) })
	return g, recordCount, err
}

// Close recycles the memory. No other call may be in progress or follow.
func (g *Groups) Close() { dayscan.CloseScans(g.added) }

// Report answers the request of operator for a task of recordCount records. taskSeed decorrelates the tasks' samples.
func (g *Groups) Report(ctx context.Context, operator *grouped.Operator, recordCount, taskSeed uint64) (_ []byte, err error) {
	defer segment.RecoverReadError(&err)
	questions, err := operator.ListBracketQuestions()
	if err != nil {
		return nil, err
	}
	reports := make([][]byte, 1)
	g.cells.answerQuestions(ctx, questions, func(describe func(int) *grouped.Distribution) {
		reports[0], err = operator.ReportDistributions(ctx, questions, taskSeed, describe)
	})
	for index := 0; index < len(g.added) && err == nil; index++ {
		var added [][]byte
		added, err = operator.ReportParts(ctx, g.added[index].WithContext(ctx), taskSeed^uint64(index+1)<<56)
		reports = append(reports, added...)
	}
	if err != nil {
		return nil, err
	}
	return operator.JoinParts(reports, recordCount)
}
