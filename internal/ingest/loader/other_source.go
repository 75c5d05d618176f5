package loader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// getBestLoad returns the candidate with which the file agrees for the longest.
func (e *shortFileError) getBestLoad() client.Load {
	return slices.MaxFunc(e.candidates, func(a, b *candidate) int { return cmp.Compare(a.getVerifiedBytes(), b.getVerifiedBytes()) }).load
}

func (c *candidate) getVerifiedBytes() uint64 {
	if c.verifiedCount == 0 {
		return 0
	}
	return c.checkpoints[c.verifiedCount-1].offset
}

// checkCommonPrefix refuses a file whose first commonBytes equal those of load, which is of another source, unless the logs
// of two machines may share that prefix, as they do banners and health checks. isShorter is set if the file ends within load.
func (f *fileLoad) checkCommonPrefix(load client.Load, commonBytes uint64, isShorter bool) error {
	if f.head.parser == nil {
		return f.newOtherSourceError(load) // A Parquet file matches only as a whole.
	}
	variety, err := f.measurePrefixVariety(commonBytes)
	// A follower cannot ask the user, so it needs more rows.
	isCopy := variety.isVaried() || (!f.isFollowed && variety.distinctCount >= sampleWindowRecords && !variety.isRepetitive())
	switch {
	case err != nil:
		return err
	case isCopy && f.followTag != "":
		return fmt.Errorf("%w %s (%s) of source %q. If it is the same file, load it with that --source and run loads --accept; "+
			"if it is this machine's own, load it with --source %q", errDifferent, load.ID, load.Name, getSource(load), f.config.Source)
	case isCopy:
		return f.newOtherSourceError(load)
	case isShorter && f.sampledView.isOpenPipe && !variety.isRepetitive():
		return errUnverifiable // A writer that repeats a log may not have written enough of it yet.
	}
	return nil
}

// hasVariedPrefix reports whether minDistinctiveRecords rows in the first length bytes differ apart from their times.
func (f *fileLoad) hasVariedPrefix(length uint64) (bool, error) {
	variety, err := f.measurePrefixVariety(length)
	return variety.isVaried(), err
}

// measurePrefixVariety reads the first length bytes until rowVariety.isVaried holds. A follower counts only rows with a time.
func (f *fileLoad) measurePrefixVariety(length uint64) (rowVariety, error) {
	distinctRows, rowCount := map[string]bool{}, 0
	err := f.readRecords(f.sampledView, uint64(f.head.parser.GetHeaderLength()), func(offset uint64, record []byte) (isDone bool, err error) {
		if offset >= length {
			return true, nil
		}
		row := f.head.parseRow(record)
		if row == nil {
			return false, nil
		}
		if rowCount++; getRowTime(row) != 0 {
			f.head.addTimedRow(distinctRows, record)
		} else if !f.isFollowed {
			distinctRows[string(record)] = true
		}
		return len(distinctRows) >= minDistinctiveRecords, nil
	})
	return rowVariety{rowCount, len(distinctRows)}, err
}

func (f *fileLoad) newOtherSourceError(load client.Load) error {
	return fmt.Errorf("the file's content was loaded from source %q (load %s). If it is the same file, pass that --source; "+
		"if it is this machine's own, pass --source %q", getSource(load), load.ID, f.config.Source)
}
