package loader

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
)

const (
	expectationTagPrefix = "expected:"
	expectationTagFormat = expectationTagPrefix + "%d:%d:%d:%d"
)

// expectation describes the longest file that has tried to continue an incomplete load. A file completes
// the load if it is as long, or has as many valid records. Any other is an older copy, and leaves it listed.
type expectation struct {
	length, recordCount uint64
	// times is zero if it is unknown.
	times client.TimeRange
}

// addChunk accepts nil for times.
func (e *expectation) addChunk(next *chunk, times *batch.Vector) {
	e.length, e.recordCount = next.endOffset, e.recordCount+uint64(next.rowCount)
	if times == nil || len(times.Numbers) == 0 {
		return
	}
	added := client.TimeRange{Oldest: slices.Min(times.Numbers), Newest: slices.Max(times.Numbers)}
	if len(times.NullRows) > 0 {
		added = client.UnboundedTimes
	}
	if e.times != (client.TimeRange{}) {
		added = client.TimeRange{Oldest: min(added.Oldest, e.times.Oldest), Newest: max(added.Newest, e.times.Newest)}
	}
	e.times = added
}

func (e *expectation) isMetBy(length, recordCount uint64) bool {
	return length >= e.length || recordCount >= e.recordCount
}

// countsBadRecords reports whether recordCount is that of release 0.3.0, which has no length and may include bad records.
func (e *expectation) countsBadRecords() bool { return e.length == math.MaxUint64 }

func (e *expectation) formatTag() string {
	return fmt.Sprintf(expectationTagFormat, e.length, e.recordCount, e.times.Oldest, e.times.Newest)
}

// findExpectation returns the zero value, which every file meets, if load has none.
func findExpectation(load client.Load) (found expectation) {
	_, err := fmt.Sscanf(findTag(load.Tags, expectationTagPrefix), expectationTagFormat, &found.length, &found.recordCount, &found.times.Oldest, &found.times.Newest)
	if recordCount := decodeLegacyRecordCount(load); err != nil && recordCount > 0 {
		return expectation{length: math.MaxUint64, recordCount: recordCount}
	}
	return found
}

// applyExpectation returns the attributes to commit with next.
func (f *fileLoad) applyExpectation(attributes client.LoadAttributes, next *chunk) client.LoadAttributes {
	var expected expectation
	recordCount := f.stored.Records + uint64(next.rowCount)
	if f.stored.State == client.LoadIncomplete && f.config.OnConflict != Replace {
		expected = findExpectation(f.stored)
		comparedCount := recordCount
		if expected.countsBadRecords() {
			comparedCount += f.stored.RejectCount + uint64(len(next.rejects))
		}
		if !expected.isMetBy(next.endOffset, comparedCount) {
			attributes.State = client.LoadIncomplete
		}
	}
	if slices.ContainsFunc(attributes.Tags, isExpectationTag) {
		attributes.Tags = slices.DeleteFunc(slices.Clone(attributes.Tags), isExpectationTag)
	}
	if attributes.State != client.LoadIncomplete {
		return attributes
	}
	own := f.expected
	if f.hasPartialRecord && own.length <= next.endOffset {
		own = expectation{length: next.endOffset + 1, recordCount: recordCount + 1}
	}
	if own.length > expected.length {
		expected = own
	}
	attributes.Tags = append(slices.Clip(attributes.Tags), expected.formatTag())
	return attributes
}

func isExpectationTag(tag string) bool { return strings.HasPrefix(tag, expectationTagPrefix) }

// recordFailure lists the load as incomplete if the file's content caused err, so
// that the check before billing finds the file even though none of it may be stored.
func (f *fileLoad) recordFailure(ctx context.Context, view inputView, err error) error {
	// A followed archive is undecodable for as long as it is being written.
	isBadContent := isBadInput(err) || errors.Is(err, errContinuedLine) || isGeneratedColumnError(err) ||
		(isUndecodable(err) && f.follower == nil && (!f.isFollowed || view.isLastPass()))
	if !isBadContent || f.isExpiredRotation(err) || (f.stored.State == client.LoadIncomplete && f.replacedID != "") {
		return nil
	}
	f.expected, f.hasPartialRecord = f.measureValidRecords(ctx, view), false
	if f.stored.Offset == 0 {
		return f.listFailedAttempt(ctx, view, isUndecodable(err))
	}
	return f.markIncomplete(ctx)
}

// markIncomplete ignores a conflict if the load is listed already, because another loader is then at work on it.
func (f *fileLoad) markIncomplete(ctx context.Context) error {
	attributes, empty := f.stored.LoadAttributes, newEmptyChunk(f.stored)
	attributes.State = client.LoadIncomplete
	_, err := f.commitChunk(ctx, empty, f.applyExpectation(attributes, empty))
	if f.stored.State == client.LoadIncomplete && isConflict(err) {
		return nil
	}
	return err
}

// measureValidRecords returns what a corrected copy of a failed file must have.
func (f *fileLoad) measureValidRecords(ctx context.Context, view inputView) (measured expectation) {
	scan := f.newScan(f.file, view, &f.head, scanRange{skipsBadRecords: true, measured: &measured})
	if scan(ctx, discardRows) != nil {
		// The fault hides the later records, so only a file of the same length is known to have them.
		whole, _ := f.file.hashText(view, math.MaxUint64)
		measured.length, measured.recordCount = whole.Length, math.MaxUint64
	}
	return measured
}
