package derive

import (
	"sort"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// stepFinder finds the runs of codes on which a plan.DerivedColumn with IsStepFunction is constant, by evaluating it at a few codes of each.
type stepFinder struct {
	input   *segment.Column
	program *expression.Program
	// evaluationBudget ends the searches if the runs are too short to pay for them.
	evaluationBudget int
}

func newStepFinder(node *expression.Node, input *segment.Column) *stepFinder {
	const initialBudget = 256
	program, err := expression.Compile(node)
	if err != nil { // The evaluation reports it.
		return &stepFinder{}
	}
	return &stepFinder{input, program, initialBudget}
}

// evaluateCode returns NULL after an error, which is no error of the query unless a selected row has the code.
func (f *stepFinder) evaluateCode(code int) expression.Datum {
	f.evaluationBudget--
	result, err := f.program.Evaluate([]expression.Datum{{Number: f.input.GetNumber(uint32(code)), Valid: true}})
	if err != nil {
		return expression.Datum{}
	}
	return result
}

// findRunEnd returns a code after the given one, up to which the result is the same.
func (f *stepFinder) findRunEnd(code int) int {
	if f.evaluationBudget <= 0 || code >= f.input.DistinctCount {
		return code + 1
	}
	result := f.evaluateCode(code)
	isOutside := func(other int) bool {
		return other >= f.input.DistinctCount || !result.Valid || f.evaluateCode(other) != result
	}
	distance := 1
	for !isOutside(code + distance) {
		distance *= 2
	}
	start := code + distance/2 + 1
	end := start + sort.Search(code+distance-start, func(offset int) bool { return isOutside(start + offset) })
	// A vector kernel evaluates about this many codes in the time that one takes here.
	const codesPerEvaluation = 8
	f.evaluationBudget += (end - code) / codesPerEvaluation
	return end
}
