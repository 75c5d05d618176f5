package loader

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// maybeAddGrownHistory lists a file of the history that has rows after the end of its load, as after a restore while no follower
// ran. It does not store them, because a manual load may have other options. Each size that lasts for two polls is checked once.
func (f *follower) maybeAddGrownHistory(ctx context.Context, file *followedFile, view inputView) error {
	description, isSettled := file.description, file.historySize == view.size
	if file.historySize = view.size; !isSettled || file.checkedHistorySize == view.size || description.confirmed.offset == 0 {
		return nil
	}
	if !file.file.declaresTextLength(view, description.confirmed.offset) {
		// A retracted load is the longest match if a shorter copy has replaced the file's.
		loads, err := f.listLoadsWithRetracted(ctx, description.fingerprint)
		if err != nil {
			return err
		}
		load, err := f.findExtendedLoad(ctx, file.file, view, loads)
		if errors.Is(err, errTableUnavailable) { // A file of the history may be unreadable.
			return err
		} else if load.ID == description.confirmed.loadID && load.State == client.LoadComplete {
			f.addGap(f.newGapWithoutFingerprint(file.file.name, load.ID, load.Offset),
				"%s has lines after those of its load %s; ingest it without --follow; then run loads --accept", file.file.name, load.ID)
		}
	}
	file.checkedHistorySize = view.size
	return nil
}

// findExtendedLoad returns the longest of loads that view begins with, if a row follows it. Otherwise it returns the zero Load.
func (l *Loader) findExtendedLoad(ctx context.Context, file *input, view inputView, loads []client.Load) (client.Load, error) {
	head, err := l.readHead(ctx, file, view)
	if err != nil {
		return client.Load{}, err
	}
	view.start = head.start
	loads = slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return load.Offset == 0 })
	found, err := (&fileLoad{file: file, head: head}).matchView(view, loads)
	if err != nil || found.stored == nil {
		return client.Load{}, err
	}
	rest, err := file.openText(view, found.load.Offset)
	if err != nil {
		return client.Load{}, err
	}
	defer rest.Close()
	data := make([]byte, headBytes)
	length, _, err := readAvailable(rest, data)
	if _, rows := measureDistinctivePrefix(head.parser, data[:length], false, 0); err != nil || len(rows) == 0 {
		return client.Load{}, err
	}
	return found.load, nil
}
