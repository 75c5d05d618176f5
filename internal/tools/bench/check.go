package bench

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

// checkAnswers checks the answer of every execution, warm-ups included, with package reference.
func (s *session) checkAnswers(ctx context.Context) error {
	var tasks []reference.Task
	taskIndexByDigest, taskIndexes := map[[sha256.Size]byte]int{}, map[*execution]int{}
	for _, set := range s.report.Sets {
		for _, execution := range set.executions {
			if execution.rowCounts == nil {
				continue
			}
			answer := ConvertRows(execution.response)
			digest := sha256.Sum256(fmt.Appendf(nil, "%q %v %q", execution.sql, execution.rowCounts, answer))
			if _, isKnown := taskIndexByDigest[digest]; !isKnown {
				taskIndexByDigest[digest] = len(tasks)
				tasks = append(tasks, reference.Task{Query: execution.query, RowCounts: execution.rowCounts, Answer: answer})
			}
			taskIndexes[execution] = taskIndexByDigest[digest]
		}
	}
	differences, err := reference.CheckAnswers(ctx, s.dataset, tasks, s.countRecords)
	if err != nil {
		return fmt.Errorf("check the answers: %w", err)
	}
	for _, set := range s.report.Sets {
		for _, execution := range set.executions {
			switch {
			case execution.err != nil:
				set.Errors = append(set.Errors, fmt.Sprintf("%s: %v", execution.sql, execution.err))
			case execution.snapshotError != nil:
				set.addWrongAnswer(execution, execution.snapshotError)
			case differences[taskIndexes[execution]] != nil:
				set.addWrongAnswer(execution, differences[taskIndexes[execution]])
			default:
				set.CorrectCount++
			}
		}
	}
	return nil
}

// countRecords is the reference.Counter of the run.
func (s *session) countRecords(ctx context.Context, requests []*reference.Request) ([]*reference.Tally, error) {
	s.logProgress("checking %d answers in a pass over the records", len(requests))
	if len(s.config.CheckerURLs) > 0 {
		return reference.NewRemoteCounter(s.config.Spec, s.config.CheckerURLs)(ctx, requests)
	}
	return reference.NewLocalCounter(s.dataset, 0, 1)(ctx, requests)
}

func (r *SetReport) addWrongAnswer(execution *execution, cause error) {
	r.WrongAnswers = append(r.WrongAnswers, fmt.Sprintf("%s (snapshot %s): %v", execution.sql, execution.response.Snapshot, cause))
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
