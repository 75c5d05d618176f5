package loader

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/client"
)

// A restore loses the start mark of a follower that first started after the backup. Its successor then takes its own start
// for the first, and omits files that had been stored. No file shows that, so a follower lists a gap whenever it is possible.

// omission describes the rotated files that a start mark omits and that have no load. Its times are in Unix microseconds.
type omission struct {
	// OldestTime is the earliest first record time or modification time of those files.
	OldestTime int64 `json:"oldest_time"`
	// ChangeTime is their latest status change time, which is not before the last rotation.
	ChangeTime int64 `json:"change_time"`
	// TableID and RestoreTime are those of the table and of its last restore at the creation of the mark, or 0 if it did not exist or had not been restored.
	TableID     uint32 `json:"table_id,omitempty"`
	RestoreTime int64  `json:"restore_time,omitempty"`
}

// describeOmission returns nil if each of rotatedFiles that start omits has a load, is requested or has no row.
func (f *follower) describeOmission(ctx context.Context, start *startMark, rotatedFiles []*existingFile) (omitted *omission, _ error) {
	for _, file := range rotatedFiles {
		if file.hasLoad || file.firstRow.Length == 0 || !slices.Contains(start.OmittedHashes, file.headHash) || slices.Contains(f.requestedHashes, file.headHash) {
			continue
		}
		if omitted == nil {
			omitted = &omission{OldestTime: file.firstTime}
		}
		omitted.OldestTime = min(omitted.OldestTime, file.firstTime, file.info.ModTime().UnixMicro())
		omitted.ChangeTime = max(omitted.ChangeTime, f.readChangeTime(file.path).UnixMicro())
	}
	if omitted == nil {
		return nil, ctx.Err()
	}
	table, err := f.config.Cluster.GetTable(ctx, f.config.Table)
	if isMissingTable(err) {
		return omitted, nil
	} else if err != nil {
		return nil, err
	}
	omitted.TableID, omitted.RestoreTime = table.ID, getRestoreTime(table)
	return omitted, nil
}

// readChangeTime returns the current time if a rotation has just renamed path.
func (f *follower) readChangeTime(path string) time.Time {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return f.getTime()
	}
	return time.Unix(status.Ctim.Unix())
}

// listDoubtfulRestores returns the restores of table that may have lost records of an omitted file. o may be nil.
func (o *omission) listDoubtfulRestores(table *client.Table) []client.RestoreTimes {
	return slices.DeleteFunc(slices.Clone(table.Restores), func(restore client.RestoreTimes) bool { return o == nil || !o.mayHaveLostRecords(table.ID, restore) })
}

// mayHaveLostRecords reports whether a follower may have stored an omitted file between a restore of the table tableID and its backup.
func (o *omission) mayHaveLostRecords(tableID uint32, restore client.RestoreTimes) bool {
	// A mark that was created beside this table before the restore comes from the backup's source. That had every earlier mark,
	// unless a restore after the backup had lost one.
	isFromSource := o.TableID == tableID && o.RestoreTime < restore.BackupTime.UnixMicro()
	return !isFromSource && o.ChangeTime >= restore.BackupTime.UnixMicro() && o.OldestTime <= restore.Time.UnixMicro()
}

// reviewOmission adds a gap if the follower's first start may be the successor of one that a restore has lost.
func (f *follower) reviewOmission(ctx context.Context) error {
	if f.log.start.Omission == nil || (f.isOmissionReviewed && f.pollCount%rollbackCheckPolls != 0) {
		return nil
	}
	table, err := f.config.Cluster.GetTable(ctx, f.config.Table)
	if err == nil && len(f.log.start.Omission.listDoubtfulRestores(table)) > 0 {
		err = f.readStartMark(ctx) // The backup may have the mark of an earlier start.
	}
	if f.isOmissionReviewed = err == nil; err != nil {
		return ctx.Err() // The table may not exist yet, or a restore is in progress. The next poll repeats the request.
	}
	for _, restore := range f.log.start.Omission.listDoubtfulRestores(table) {
		f.addGap(f.newGapWithoutContent(f.path, "restore", restore.Time.UnixMicro()),
			"the catalog was restored from a backup of %s, which has no follower of this log, and the files that were rotated since are not loaded; "+
				"if the log was followed after that backup, ingest them without --follow; then run loads --accept", restore.BackupTime.Format(time.RFC3339))
	}
	return nil
}
