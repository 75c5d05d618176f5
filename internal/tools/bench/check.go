package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/workload"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

// CheckConfig describes the check of answers.
type CheckConfig struct {
	// CheckerURLs, if set, are the `bench-checker` processes that regenerate the records, instead of this one.
	CheckerURLs []string
	// CheckpointDirectory, if set, stores the result of each pass, so that an interrupted check resumes.
	CheckpointDirectory string
	// CachePath, if set, is a file of the answers that earlier checks have found correct, which need no pass.
	CachePath string
	// MemoryBytes is the budget of a check in this process. A value below reference.MinMemoryBytes means that minimum.
	MemoryBytes int64
}

// CheckReports checks the answers of reports, warm-ups included, in shared passes over their
// common dataset, and adds the results to the reports.
func CheckReports(ctx context.Context, config CheckConfig, reports []*Report, progress io.Writer) error {
	var sets []*SetReport
	for _, report := range reports {
		if report.Spec != reports[0].Spec {
			return fmt.Errorf("the reports have different datasets: %+v and %+v", reports[0].Spec, report.Spec)
		}
		sets = append(sets, report.Sets...)
	}
	dataset, err := workload.NewDataset(reports[0].Spec)
	if err != nil {
		return err
	}
	differences, err := config.findDifferences(ctx, dataset, sets, progress)
	if err != nil {
		return fmt.Errorf("check the answers: %w", err)
	}
	for _, set := range sets {
		for _, answer := range set.answers {
			switch {
			case answer.SnapshotViolation != "":
				set.addWrongAnswer(answer, errors.New(answer.SnapshotViolation))
			case answer.RowCounts == nil:
				set.Errors = append(set.Errors, fmt.Sprintf("%s: snapshot %s is unresolved: %s", answer.SQL, answer.Snapshot, answer.ReplayError))
			case differences[answer] != nil:
				set.addWrongAnswer(answer, differences[answer])
			default:
				set.CorrectCount++
			}
		}
	}
	for _, report := range reports {
		report.IsChecked = true
	}
	return nil
}

// findDifferences checks each distinct answer that is resolved and not in the cache.
func (c *CheckConfig) findDifferences(ctx context.Context, dataset *workload.Dataset, sets []*SetReport, progress io.Writer) (map[*recordedAnswer]error, error) {
	isCorrect, err := readAnswerCache(c.CachePath)
	if err != nil {
		return nil, err
	}
	var tasks []reference.Task
	var digests, correctDigests []answerDigest
	answersByDigest := map[answerDigest][]*recordedAnswer{}
	for _, set := range sets {
		for _, answer := range set.answers {
			digest := computeAnswerDigest(dataset.Spec, answer)
			if answer.RowCounts == nil || isCorrect[digest] {
				continue
			}
			if answersByDigest[digest] = append(answersByDigest[digest], answer); len(answersByDigest[digest]) == 1 {
				tasks, digests = append(tasks, answer.Task), append(digests, digest)
			}
		}
	}
	taskDifferences, err := reference.CheckAnswers(ctx, dataset, tasks, c.newCounter(dataset, progress))
	if err != nil {
		return nil, err
	}
	differences := map[*recordedAnswer]error{}
	for index, difference := range taskDifferences {
		for _, answer := range answersByDigest[digests[index]] {
			differences[answer] = difference
		}
		if difference == nil {
			correctDigests = append(correctDigests, digests[index])
		}
	}
	return differences, appendToAnswerCache(c.CachePath, correctDigests)
}

func (c *CheckConfig) newCounter(dataset *workload.Dataset, progress io.Writer) reference.Counter {
	log := func(format string, arguments ...any) { logProgress(progress, format, arguments...) }
	count := reference.NewLocalCounter(dataset, c.MemoryBytes)
	if len(c.CheckerURLs) > 0 {
		count = reference.NewRemoteCounter(dataset.Spec, c.CheckerURLs, log)
	}
	if c.CheckpointDirectory != "" {
		count = reference.NewCheckpointCounter(dataset.Spec, c.CheckpointDirectory, count)
	}
	return func(ctx context.Context, pass *reference.Pass) (*reference.PassResult, error) {
		if pass.ListsKeys {
			log("listing the possible rivals of %d answers, from slice %d of the keys", len(pass.Requests), pass.FirstSlice)
		} else {
			log("counting the records of %d answers", len(pass.Requests))
		}
		start := time.Now()
		result, err := count(ctx, pass)
		if err == nil && pass.ListsKeys {
			log("listed %d keys, up to slice %d", result.KeyCount, result.EndSlice)
		}
		log("the pass took %.1f s", time.Since(start).Seconds())
		return result, err
	}
}

func (r *SetReport) addWrongAnswer(answer *recordedAnswer, cause error) {
	r.WrongAnswers = append(r.WrongAnswers, fmt.Sprintf("%s (snapshot %s): %v", answer.SQL, answer.Snapshot, cause))
}

// ConvertRows returns the rows of response in the form of a reference answer.
func ConvertRows(response *client.QueryResponse) reference.Answer {
	answer, cells := make(reference.Answer, len(response.Rows)), make([]string, len(response.Rows)*len(response.Columns))
	for index, row := range response.Rows {
		answer[index] = cells[index*len(row):][:0:len(row)]
		for _, text := range row {
			if text == nil {
				text = new(reference.Null)
			}
			answer[index] = append(answer[index], *text)
		}
	}
	return answer
}
