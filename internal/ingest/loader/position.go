package loader

import (
	"context"
	"fmt"
)

// A follower's position is a mark that outlasts its open loads, because their retraction removes the follower's tag.
// It describes the live file as of the last rotation, and belongs to one table, not to its name.

func (f *follower) getPositionID(tableID uint32) string {
	return fmt.Sprint(f.getFollowerID(), "-", tableID)
}

// resumeAtPosition returns the mark to start with if the catalog has none. With open loads that is own,
// but one before them may have been retracted, so the files after the position are loaded or listed too.
func (f *follower) resumeAtPosition(ctx context.Context, own *mark) (*mark, error) {
	position, err := f.findPosition(ctx, own)
	if err != nil || len(f.openLoads) == 0 || *position == *own {
		return position, err
	}
	for _, file := range f.files {
		file.wasLiveBeforeStart = position.hasInodeOf(file) || f.mayHaveBeenLiveAfter(position, file)
		if position.precedesFile(file.info) {
			f.removeFromHistory(file)
		}
	}
	return own, f.findGapsAfterMark(ctx, position, false)
}

// mayHaveBeenLiveAfter reports whether a rotated file has a later open load than position, which does not advance while several are open.
// It is false if the live file still has the inode of position, because the rotated files are then copies.
func (f *follower) mayHaveBeenLiveAfter(position *mark, file *followedFile) bool {
	live := f.findLiveFile()
	if len(f.openLoads) < 2 || file.description == nil || (live != nil && position.hasInodeOf(live)) || position.describesFile(file) {
		return false
	}
	for _, load := range f.openLoads {
		if load.isTailUnverified && file.description.matchesLoad(load.stored) {
			return true
		}
	}
	return false
}

// findPosition returns the position of an earlier follower, or own.
func (f *follower) findPosition(ctx context.Context, own *mark) (*mark, error) {
	table, err := f.config.Cluster.GetTable(ctx, f.config.Table)
	if isNotFound(err) {
		return own, nil
	} else if err != nil {
		return nil, err
	}
	stored, err := f.config.Cluster.CreateFollowerMark(ctx, f.getPositionID(table.ID), own.encode())
	if err != nil {
		return nil, err
	}
	return decodeMark(stored)
}

// updatePosition moves the position to the live file once that has the only open load.
func (f *follower) updatePosition(ctx context.Context) error {
	live := f.findLiveFile()
	if live == nil || len(f.openLoads) != 1 || f.openLoads[live.stored.ID] == nil || f.positionLoadID == live.stored.ID {
		return nil
	}
	position, err := f.newMark()
	if err != nil {
		return err
	}
	id, encoded := f.getPositionID(uint32(live.table.ID)), position.encode()
	stored, err := f.config.Cluster.CreateFollowerMark(ctx, id, encoded)
	if err == nil && stored != encoded {
		if err = f.config.Cluster.DeleteFollowerMark(ctx, id, stored); err == nil {
			_, err = f.config.Cluster.CreateFollowerMark(ctx, id, encoded)
		}
	}
	if err == nil {
		f.positionLoadID = live.stored.ID
	}
	return err
}
