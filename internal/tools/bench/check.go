package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

// checkAnswers compares the answer of every execution, warm-ups included, with the reference.
func (s *session) checkAnswers(ctx context.Context) error {
	var tasks []reference.Task
	taskIndexByKey, taskIndexes := map[string]int{}, map[*execution]int{}
	for _, set := range s.report.Sets {
		for _, execution := range set.executions {
			if execution.rowCounts == nil {
				continue
			}
			key := fmt.Sprint(execution.sql, execution.rowCounts)
			if _, isKnown := taskIndexByKey[key]; !isKnown {
				taskIndexByKey[key] = len(tasks)
				tasks = append(tasks, reference.Task{Query: execution.query, RowCounts: execution.rowCounts})
			}
			taskIndexes[execution] = taskIndexByKey[key]
		}
	}
	if len(tasks) > 0 {
		s.logProgress("computing %d reference answers", len(tasks))
	}
	answers, err := reference.ComputeAnswers(ctx, s.dataset, tasks)
	if err != nil {
		return err
	}
	for _, set := range s.report.Sets {
		for _, execution := range set.executions {
			switch {
			case execution.err != nil:
				set.Errors = append(set.Errors, fmt.Sprintf("%s: %v", execution.sql, execution.err))
			case execution.snapshotError != nil:
				set.addWrongAnswer(execution, execution.snapshotError)
			default:
				if err := compareAnswers(answers[taskIndexes[execution]], ConvertRows(execution.response)); err != nil {
					set.addWrongAnswer(execution, err)
				} else {
					set.CorrectCount++
				}
			}
		}
	}
	return nil
}

func (r *SetReport) addWrongAnswer(execution *execution, cause error) {
	r.WrongAnswers = append(r.WrongAnswers, fmt.Sprintf("%s (snapshot %s): %v", execution.sql, execution.response.Snapshot, cause))
}

// compareAnswers returns an error that names the first difference.
func compareAnswers(expected, actual reference.Answer) error {
	for index := range min(len(expected), len(actual)) {
		if !slices.Equal(expected[index], actual[index]) {
			return fmt.Errorf("row %d is %q, expected %q", index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("the result has %d rows, expected %d", len(actual), len(expected))
	}
	return nil
}

// ConvertRows returns the rows of response in the form of a reference answer.
func ConvertRows(response *client.QueryResponse) reference.Answer {
	answer := make(reference.Answer, len(response.Rows))
	for index, row := range response.Rows {
		for _, text := range row {
			if text == nil {
				text = new(reference.Null)
			}
			answer[index] = append(answer[index], *text)
		}
	}
	return answer
}
