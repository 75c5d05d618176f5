package overlap

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// maxParallelReads is the number of queries that a comparison runs at once.
const maxParallelReads = 8

// comparison is one file against the loads that intersect it.
type comparison struct {
	*Input
	file   *fileSummary
	stored *storedReader
	// prefix is the file's own load. Its Times is nil if it has no records.
	prefix client.Load
	// loads are those that provenance does not prove distinct. Their Times are exact.
	loads []client.Load
	mu    struct {
		sync.Mutex
		conflictByID map[string]Conflict
	}
}

func newComparison(input *Input, file *fileSummary) *comparison {
	c := &comparison{Input: input, file: file, stored: &storedReader{cluster: input.Cluster, table: input.Table}}
	c.mu.conflictByID = map[string]Conflict{}
	return c
}

// compareWithLoads returns a *ConflictError if any of loads conflicts with the file.
func compareWithLoads(ctx context.Context, input *Input, file *fileSummary, loads []client.Load) error {
	c := newComparison(input, file)
	if err := c.fetchPrefix(ctx); err != nil {
		return err
	}
	for _, load := range loads {
		if err := c.addLoad(ctx, load); err != nil {
			return err
		}
	}
	for _, findConflicts := range []func(context.Context) error{c.compareHashedLines, c.compareUnhashedLines, c.compareRowSets} {
		if err := findConflicts(ctx); err != nil {
			return err
		}
	}
	if len(c.mu.conflictByID) == 0 {
		return nil
	}
	return &ConflictError{Times: c.getFileTimes(), Conflicts: slices.SortedFunc(maps.Values(c.mu.conflictByID), func(a, b Conflict) int {
		return strings.Compare(a.Load.ID, b.Load.ID)
	})}
}

func (c *comparison) fetchPrefix(ctx context.Context) error {
	loads, err := c.Cluster.ListLoads(ctx, c.Table.Name, c.Load.ID)
	if err != nil || len(loads) == 0 || loads[0].ID != c.Load.ID {
		return err
	}
	c.prefix = loads[0]
	return c.maybeMeasureTimes(ctx, &c.prefix)
}

// getFileTimes returns the range of the whole file, including its stored prefix.
func (c *comparison) getFileTimes() client.TimeRange {
	if c.prefix.Times == nil {
		return c.file.times
	}
	return ExtendTimes(c.file.times, *c.prefix.Times)
}

// maybeMeasureTimes replaces the estimated range of a load of an earlier release, also in the catalog.
func (c *comparison) maybeMeasureTimes(ctx context.Context, load *client.Load) (err error) {
	if !load.IsTimeRangeEstimated {
		return nil
	}
	if load.Times, err = c.stored.measureTimes(ctx, *load); err != nil {
		return err
	}
	load.IsTimeRangeEstimated = false
	return c.Cluster.SetLoadTimes(ctx, c.Table.Name, client.LoadTimesRequest{LoadID: load.ID, Offset: load.Offset, Times: load.Times})
}

// addLoad adds load to c.loads unless its times or its provenance prove it distinct, and applies rule 1.
func (c *comparison) addLoad(ctx context.Context, load client.Load) error {
	if err := c.maybeMeasureTimes(ctx, &load); err != nil || load.Times == nil {
		return err
	}
	isSameLog := c.getLog(load) == c.Load.Log
	if _, isEmpty := IntersectTimes(c.file.times, *load.Times); isEmpty || !isSameLog && HaveDifferentConstants(c.Load.Constants, load.Constants) {
		return nil
	}
	if c.IsDistinct != nil {
		if isDistinct, err := c.IsDistinct(ctx, load, c.file.times); isDistinct || err != nil {
			return err
		}
	}
	c.loads = append(c.loads, load)
	if isSameLog && getCommonTimes(c.file.times, *load.Times) != client.UnboundedTimes {
		c.addConflicts(TimeOverlap, load)
	}
	return nil
}

// HaveDifferentConstants reports whether two results of DigestConstants give some column different values.
func HaveDifferentConstants(a, b map[string]string) bool {
	for column, constant := range a {
		if other, isSet := b[column]; isSet && other != constant {
			return true
		}
	}
	return false
}

// listStableColumns returns the columns that the file fills, and in which loads have the same value for the same line.
func (c *comparison) listStableColumns(loads ...client.Load) []schema.Column {
	if c.ListRevisedColumns == nil {
		return c.file.filledColumns
	}
	return slices.DeleteFunc(slices.Clone(c.file.filledColumns), func(column schema.Column) bool {
		return slices.ContainsFunc(loads, func(load client.Load) bool { return slices.Contains(c.ListRevisedColumns(load), column.ID) })
	})
}

func (c *comparison) getLog(load client.Load) string {
	if c.GetLog == nil {
		return load.Log
	}
	return c.GetLog(load)
}

// addConflicts keeps the first cause of each load.
func (c *comparison) addConflicts(cause Cause, loads ...client.Load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, load := range loads {
		if _, isKnown := c.mu.conflictByID[load.ID]; !isKnown {
			c.mu.conflictByID[load.ID] = Conflict{Load: load, Cause: cause}
		}
	}
}

// listUndecidedLoads returns the loads without a conflict so far that isSelected accepts.
func (c *comparison) listUndecidedLoads(isSelected func(client.Load) bool) []client.Load {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.loads), func(load client.Load) bool {
		_, hasConflict := c.mu.conflictByID[load.ID]
		return hasConflict || !isSelected(load)
	})
}

// reread returns the records of a load from its file, or nil if that is unreadable.
func (c *comparison) reread(ctx context.Context, load client.Load) (Scan, error) {
	if c.Reread == nil {
		return nil, nil
	}
	return c.Reread(ctx, load)
}
