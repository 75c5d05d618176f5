package loader

import (
	"bytes"
	"context"
	"errors"
)

// A readable file that lacks its table is a deferred failure. No parser has seen it, and the next command may have another source
// or shard, so its tags depend on neither. The next attempt that finds the table clears it, or lists the file with its own failure.

// unrecognizedFormatError is errNoTable with another message.
type unrecognizedFormatError struct{ error }

func (e unrecognizedFormatError) Unwrap() []error { return []error{e.error, errNoTable} }

// listMissingTableTags returns the tags by which the file finds such a failure: that of its path, and that of its first bytes.
func (in *input) listMissingTableTags(view inputView) []string {
	return []string{"no-table-path-" + computeHash([]byte(in.path)), "no-table-text-" + computeHash(in.readFirstBytes(view))}
}

// isMissingTableFailure reports whether err is only due to the missing table, for a file that is not blank.
func (in *input) isMissingTableFailure(view inputView, err error) bool {
	return errors.Is(err, errNoTable) && len(bytes.Trim(in.readFirstBytes(view), blankCharacters)) > 0
}

// clearMissingTableFailures follows an attempt that has listed the file itself, or has found no record in it.
func (f *fileLoad) clearMissingTableFailures(ctx context.Context, view inputView) error {
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, f.file.listMissingTableTags(view))
	if isNotFound(err) {
		return nil
	} else if err != nil {
		return err
	}
	for _, listed := range loads {
		if !f.file.hasContentPart(view, listed, textHead) {
			continue
		}
		if err := f.clearLoad(ctx, listed); err != nil {
			return err
		}
	}
	return nil
}
