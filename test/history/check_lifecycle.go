package history

import (
	"maps"
	"net/http"
	"slices"
)

// tableModel is the expected state of one table.
type tableModel struct {
	columnCount int
	// inputs is indexed by Input.Number.
	inputs map[int]Input
	// lateBatches are those that were abandoned under its name before it was created.
	lateBatches []Input
}

// nameModel is the expected state of one table name.
type nameModel struct {
	// table is nil while no table has the name.
	table   *tableModel
	dropped []*tableModel
	// rejectCounts counts each bad value in NAME_rejects, which outlives the table and gets it once per table.
	// lateRejectCounts counts the further copies that abandonedBatches may have added for later tables.
	rejectCounts, lateRejectCounts map[string]int
	// abandonedBatches had an attempt without a final response. Keys are unique only within a table,
	// so that attempt may store its batch in a later table of the name, once.
	abandonedBatches []Input
	// reads holds each ReadTable by its snapshot.
	reads map[string]tableRead
}

type tableRead struct {
	table *tableModel
	rows  [][]string
}

// lifecycleModel executes steps without faults.
type lifecycleModel map[string]*nameModel

func (m lifecycleModel) getName(name string) *nameModel {
	if m[name] == nil {
		m[name] = &nameModel{rejectCounts: map[string]int{}, lateRejectCounts: map[string]int{}, reads: map[string]tableRead{}}
	}
	return m[name]
}

func (m lifecycleModel) applyChange(step Step) {
	name := m.getName(step.Table)
	switch step.Kind {
	case CreateTable:
		name.table = &tableModel{inputs: map[int]Input{}, lateBatches: name.abandonedBatches}
		for _, input := range name.abandonedBatches {
			name.lateRejectCounts[input.FormatBadValue()]++
		}
	case DropTable:
		name.table, name.dropped = nil, append(name.dropped, name.table)
	case UndropTable:
		lastIndex := len(name.dropped) - 1
		m.getName(step.NewName).table, name.dropped = name.dropped[lastIndex], name.dropped[:lastIndex]
	case AddColumn:
		name.table.columnCount++
	case WriteBatch, WriteLoadRange, LoadFile, InsertRows:
		name.storeInput(step.Input)
		if step.Kind != LoadFile && step.AttemptCount > 1 {
			name.abandonedBatches = append(name.abandonedBatches, step.Input)
		}
	case LoadCopies:
		name.storeInput(step.Input)
	case RetractLoad:
		delete(name.table.inputs, step.Input.Number)
		delete(name.rejectCounts, step.Input.FormatBadValue())
	}
}

func (n *nameModel) storeInput(input Input) {
	if _, isDuplicate := n.table.inputs[input.Number]; isDuplicate {
		return
	}
	n.table.inputs[input.Number] = input
	if input.HasBadRecord {
		n.rejectCounts[input.FormatBadValue()]++
	}
}

// checkSteps requires that each step takes effect exactly once, before its final response.
func (c *checker) checkSteps() {
	model := lifecycleModel{}
	for _, step := range c.history.Steps {
		c.Counts["steps: "+string(step.Kind)]++
		c.Counts["steps: abandoned attempts"] += step.AttemptCount - 1
		name := model.getName(step.Table)
		switch {
		case step.Kind == ReplayRead && step.Status == http.StatusGone && name.reads[step.Snapshot].table != name.table:
			c.Counts["steps: replays refused because the name was reused"]++
		case step.IsRefusedByPin():
			c.Counts["steps: drops refused by a pin"]++
		case !step.IsSuccess():
			c.addViolation(RuleErrorCode, "%s of %s, attempt %d: %v", step.Kind, step.Table, step.AttemptCount, step.Outcome)
		case step.Kind == LoadCopies && step.AcceptedCount != 1:
			c.addViolation(RuleTableContents, "%s of %s, attempt %d: %d files were accepted, expected 1", step.Kind, step.Table, step.AttemptCount, step.AcceptedCount)
			model.applyChange(step)
		case step.Kind == ReadTable:
			name.table.addLateBatches(step.Rows)
			name.reads[step.Snapshot] = tableRead{table: name.table, rows: step.Rows}
			c.checkStepRows(RuleTableContents, step, name.table.listRows())
		case step.Kind == ReadRejects:
			c.checkStepRows(RuleRejects, step, name.listRejects(step.Rows))
		case step.Kind == ReplayRead:
			c.checkStepRows(RuleReplay, step, name.reads[step.Snapshot].rows)
		default:
			model.applyChange(step)
		}
	}
}

func (c *checker) checkStepRows(rule Rule, step Step, expected [][]string) {
	if !slices.EqualFunc(step.Rows, expected, slices.Equal) {
		c.addViolation(rule, "%s of %s on snapshot %s: %v: %d rows, expected %d; missing %v; unexpected %v", step.Kind, step.Table,
			step.Snapshot, step.Outcome, len(step.Rows), len(expected), subtractRows(expected, step.Rows), subtractRows(step.Rows, expected))
	}
}

// addLateBatches adds those that rows shows to the table, which must then keep them whole.
func (t *tableModel) addLateBatches(rows [][]string) {
	for _, input := range t.lateBatches {
		if _, isStored := t.inputs[input.Number]; isStored {
			continue
		}
		// A request that ignores fields stores those whose columns the table had at its commit.
		for stored := input.IncludeIgnoredField(); stored.ColumnCount >= 0; stored.ColumnCount-- {
			isPossible := stored.ColumnCount <= t.columnCount && (input.HasIgnoredField || stored == input)
			if isPossible && containsRow(rows, stored.ListRows(t.columnCount)[0]) {
				t.inputs[input.Number] = stored
			}
		}
	}
}

func (t *tableModel) listRows() (rows [][]string) {
	for _, number := range slices.Sorted(maps.Keys(t.inputs)) {
		rows = append(rows, t.inputs[number].ListRows(t.columnCount)...)
	}
	return rows
}

// listRejects returns the allowed rejects that are closest to actualRows.
func (n *nameModel) listRejects(actualRows [][]string) (rows [][]string) {
	actualCounts := map[string]int{}
	for _, value := range slices.Concat(actualRows...) {
		actualCounts[value]++
	}
	for _, value := range slices.Sorted(maps.Keys(n.rejectCounts)) {
		count := min(max(actualCounts[value], n.rejectCounts[value]), n.rejectCounts[value]+n.lateRejectCounts[value])
		rows = append(rows, slices.Repeat([][]string{{value}}, count)...)
	}
	return rows
}

func containsRow(rows [][]string, row []string) bool {
	return slices.ContainsFunc(rows, func(other []string) bool { return slices.Equal(row, other) })
}

func subtractRows(rows, others [][]string) [][]string {
	return slices.DeleteFunc(slices.Clone(rows), func(row []string) bool { return containsRow(others, row) })
}
