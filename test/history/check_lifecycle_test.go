package history

import (
	"maps"
	"net/http"
	"slices"
	"testing"
)

// The inputs of newCorrectSteps.
var (
	firstInput  = Input{Number: 1, HasBadRecord: true}
	widerInput  = Input{Number: 2, ColumnCount: 1}
	loadedInput = Input{Number: 3, ColumnCount: 1, HasBadRecord: true}
)

// newCorrectSteps returns steps whose URLs are labels.
func newCorrectSteps() (steps []Step) {
	addStep := func(label string, step Step) {
		step.URL, step.Status, step.AttemptCount = label, http.StatusOK, 1
		steps = append(steps, step)
	}
	firstRows := [][]string{{"3"}, {"4"}, {"5"}}
	widerRows := [][]string{{"3", Null}, {"4", Null}, {"5", Null}, {"6", "value-6-0"}, {"7", "value-7-0"}, {"8", "value-8-0"}}
	addStep("", Step{Kind: CreateTable, Table: "t"})
	addStep("first write", Step{Kind: WriteBatch, Table: "t", Input: firstInput})
	addStep("", Step{Kind: ReadTable, Table: "t", Snapshot: "1", Rows: firstRows})
	addStep("", Step{Kind: AddColumn, Table: "t"})
	addStep("repeated write", Step{Kind: WriteBatch, Table: "t", Input: firstInput})
	addStep("", Step{Kind: WriteBatch, Table: "t", Input: widerInput})
	addStep("", Step{Kind: LoadFile, Table: "t", Input: loadedInput})
	addStep("rejects of the load", Step{Kind: ReadRejects, Table: "t", Rows: [][]string{{"bad-000001"}, {"bad-000003"}}})
	addStep("", Step{Kind: RetractLoad, Table: "t", Input: loadedInput})
	addStep("rejects", Step{Kind: ReadRejects, Table: "t", Rows: [][]string{{"bad-000001"}}})
	addStep("read", Step{Kind: ReadTable, Table: "t", Snapshot: "2", Rows: slices.Clone(widerRows)})
	addStep("replay", Step{Kind: ReplayRead, Table: "t", Snapshot: "1", Rows: firstRows})
	addStep("drop", Step{Kind: DropTable, Table: "t"})
	addStep("", Step{Kind: CreateTable, Table: "t"})
	addStep("", Step{Kind: UndropTable, Table: "t", NewName: "u"})
	addStep("replay after reuse", Step{Kind: ReplayRead, Table: "t", Snapshot: "1", Rows: firstRows})
	addStep("new table", Step{Kind: ReadTable, Table: "t", Snapshot: "3"})
	addStep("new table again", Step{Kind: ReadTable, Table: "t", Snapshot: "4"})
	addStep("renamed table", Step{Kind: ReadTable, Table: "u", Snapshot: "5", Rows: widerRows})
	addStep("copies", Step{Kind: LoadCopies, Table: "t", Input: Input{Number: 1}, AcceptedCount: 1})
	addStep("read of copies", Step{Kind: ReadTable, Table: "t", Snapshot: "6", Rows: firstRows})
	addStep("last drop", Step{Kind: DropTable, Table: "u"})
	return steps
}

func TestEachAlteredStepViolatesItsRule(t *testing.T) {
	type stepsByLabel = map[string]*Step
	for name, test := range map[string]struct {
		// expected is "" if the history stays correct.
		expected   Rule
		alterSteps func(stepsByLabel)
	}{
		"unchanged":             {"", func(stepsByLabel) {}},
		"lost batch":            {RuleTableContents, func(s stepsByLabel) { s["read"].Rows = s["read"].Rows[:3] }},
		"doubled batch":         {RuleTableContents, func(s stepsByLabel) { s["read"].Rows = append(s["read"].Rows, widerInput.ListRows(1)...) }},
		"NULL in added column":  {RuleTableContents, func(s stepsByLabel) { s["read"].Rows[3] = []string{"6", Null} }},
		"retracted load":        {RuleTableContents, func(s stepsByLabel) { s["read"].Rows = append(s["read"].Rows, loadedInput.ListRows(1)...) }},
		"empty renamed table":   {RuleTableContents, func(s stepsByLabel) { s["renamed table"].Rows = nil }},
		"batch of old table":    {RuleTableContents, func(s stepsByLabel) { s["new table again"].Rows = firstInput.ListRows(0) }},
		"two accepted copies":   {RuleTableContents, func(s stepsByLabel) { s["copies"].AcceptedCount = 2 }},
		"no accepted copy":      {RuleTableContents, func(s stepsByLabel) { s["copies"].AcceptedCount = 0 }},
		"two stored copies":     {RuleTableContents, func(s stepsByLabel) { s["read of copies"].Rows = slices.Repeat(s["read of copies"].Rows, 2) }},
		"lost reject":           {RuleRejects, func(s stepsByLabel) { s["rejects of the load"].Rows = s["rejects"].Rows }},
		"doubled reject":        {RuleRejects, func(s stepsByLabel) { s["rejects"].Rows = slices.Repeat(s["rejects"].Rows, 2) }},
		"retracted reject":      {RuleRejects, func(s stepsByLabel) { s["rejects"].Rows = s["rejects of the load"].Rows }},
		"replay of new column":  {RuleReplay, func(s stepsByLabel) { s["replay"].Rows = firstInput.ListRows(1) }},
		"replay of new table":   {RuleReplay, func(s stepsByLabel) { s["replay after reuse"].Rows = nil }},
		"expired replay":        {RuleErrorCode, func(s stepsByLabel) { s["replay"].Status = http.StatusGone }},
		"expired after reuse":   {"", func(s stepsByLabel) { s["replay after reuse"].Status = http.StatusGone }},
		"conflict of duplicate": {RuleErrorCode, func(s stepsByLabel) { s["repeated write"].Status = http.StatusConflict }},
		"conflict of drop":      {RuleErrorCode, func(s stepsByLabel) { s["last drop"].Status = http.StatusConflict }},
		"drop of pinned table": {"", func(s stepsByLabel) {
			s["last drop"].Status, s["last drop"].Message = http.StatusConflict, `pin "pin-1" holds its data`
		}},
		"abandoned batch in new table": {"", func(s stepsByLabel) {
			s["first write"].AttemptCount, s["new table again"].Rows = 2, firstInput.ListRows(0)
		}},
		"abandoned batch that disappears": {RuleTableContents, func(s stepsByLabel) {
			s["first write"].AttemptCount, s["new table"].Rows = 2, firstInput.ListRows(0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			steps, labeledSteps := newCorrectSteps(), stepsByLabel{}
			for index, step := range steps {
				labeledSteps[step.URL] = &steps[index]
			}
			test.alterSteps(labeledSteps)
			var expected []Rule
			if test.expected != "" {
				expected = []Rule{test.expected}
			}
			if report := Check(&History{Steps: steps}, 0); !slices.Equal(slices.Collect(maps.Keys(report.Violations)), expected) {
				t.Errorf("expected violations of %v, got:\n%v", expected, report)
			}
		})
	}
}
