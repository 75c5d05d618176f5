package loader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// A follower never stores a file that begins with the content of a retracted or replaced load, unless
// a load that is at least as long has been stored from it since. Only ingest without --follow does that.
var (
	errRetracted       = errors.New("its load was retracted or replaced")
	errRetractedPrefix = errors.New("it has lines after those of a retracted or replaced load")
)

// listRetractedLoads omits the loads that had no visible record. Every file of a log may begin with the content of such a load.
func (l *Loader) listRetractedLoads(ctx context.Context, fingerprint string) ([]client.Load, error) {
	loads, err := l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, fingerprint)
	return slices.DeleteFunc(loads, func(load client.Load) bool { return load.Records == 0 || load.Replaces != "" }), err
}

// listLoadsWithRetracted returns the results of listRetractedLoads, followed by the current loads with fingerprint.
func (l *Loader) listLoadsWithRetracted(ctx context.Context, fingerprint string) ([]client.Load, error) {
	loads, err := l.config.Cluster.ListLoads(ctx, l.config.Table, fingerprint)
	if err != nil {
		return nil, err
	}
	retracted, err := l.listRetractedLoads(ctx, fingerprint)
	return append(retracted, loads...), err
}

// matchView is matchLoads on the content of view.
func (f *fileLoad) matchView(view inputView, loads []client.Load) (match, error) {
	content, err := f.file.openText(view, 0)
	if err != nil {
		return match{}, err
	}
	defer content.Close()
	return matchLoads(content, loads, f.head.parser.CountLines)
}

// checkNotRetracted fails if a retracted load matches a followed file better than all of loads. With errRetractedPrefix, f.sample covers view.
func (f *fileLoad) checkNotRetracted(ctx context.Context, view inputView, loads []client.Load) error {
	if !f.isFollowed || f.head.banner.isWholeFile {
		return nil
	}
	retracted, err := f.listRetractedLoads(ctx, f.fingerprint)
	retracted = slices.DeleteFunc(retracted, func(load client.Load) bool { return !f.canContinue(load) || f.isLoadOfOtherLog(load, loads) })
	if err != nil || len(retracted) == 0 {
		return err
	}
	// Among loads of equal length, matchLoads returns the last.
	found, err := f.matchView(view, slices.Concat(retracted, loads))
	if err != nil || !slices.ContainsFunc(retracted, func(load client.Load) bool { return load.ID == found.load.ID }) {
		return err
	}
	if found.stored != nil {
		rest, err := f.file.openText(view, found.load.Offset)
		if err != nil {
			return err
		}
		defer rest.Close()
		buffer := make([]byte, guardBytes)
		if length, isAtEnd, err := readAvailable(rest, buffer); err != nil {
			return err
		} else if !isAtEnd || len(bytes.Trim(buffer[:length], "\r\n\x00")) > 0 {
			if f.followTag != "" && f.isReloadVerified(view, loads, found.load.Offset) {
				return nil
			}
			refusal := fmt.Errorf("%w (%s), which would be stored again too", errRetractedPrefix, found.load.ID)
			if f.followTag == "" && f.mayEndWithinLongerLoad(view, loads, found.load.Offset) {
				refusal = fmt.Errorf("%w (%w)", refusal, errUnverifiable) // The rest of the pipe, if any, decides.
			}
			return cmp.Or(f.resampleText(view), refusal)
		}
	}
	return fmt.Errorf("%w (%s)", errRetracted, found.load.ID)
}

// isReloadVerified reports whether view ends between two checkpoints of one of loads, and agrees with it at or after offset.
// That load then contains the retracted prefix of offset bytes, so the retraction is irrelevant to the file.
func (f *fileLoad) isReloadVerified(view inputView, loads []client.Load, offset uint64) bool {
	_, err := f.matchView(view, loads)
	short, isShort := errors.AsType[*shortFileError](err)
	return isShort && (short.verifiedBytes >= offset || f.isVerifiedByOpenFile(f, short))
}

// mayEndWithinLongerLoad reports whether view ends between two checkpoints of one of loads that is longer than offset, and agrees with it so far.
func (f *fileLoad) mayEndWithinLongerLoad(view inputView, loads []client.Load, offset uint64) bool {
	_, err := f.matchView(view, slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return load.Offset <= offset }))
	return errors.Is(err, errUnverifiable)
}

// checkParquetNotRetracted is checkNotRetracted for a Parquet file that has no load. Its fingerprint covers all of its content.
func (f *fileLoad) checkParquetNotRetracted(ctx context.Context) error {
	if !f.isFollowed {
		return nil
	}
	retracted, err := f.listRetractedLoads(ctx, f.fingerprint)
	if err != nil || len(retracted) == 0 {
		return err
	}
	return fmt.Errorf("%w (%s)", errRetracted, retracted[0].ID)
}

// checkNoLegacyRetraction refuses a new followed file that has the fingerprint of a load which an earlier release has retracted.
// Every file of a log may begin with one banner, or with one record without a time, so those identify no file.
func (f *fileLoad) checkNoLegacyRetraction(ctx context.Context) error {
	if !f.isFollowed || (f.head.parser != nil && f.head.getFirstRecordTime() == 0) {
		return nil
	}
	id, err := f.findLegacyRetraction(ctx, f.fingerprint)
	if id == "" && err == nil { // A rollback may have lost the index, and the follower of a pipe has never requested it.
		if err = f.requestLegacyRetractionIndex(ctx); err == nil {
			id, err = f.findLegacyRetraction(ctx, f.fingerprint)
		}
	}
	if id != "" {
		return fmt.Errorf("%w %s, which an earlier release has retracted or replaced; to leave the file out, run loads --accept", errDifferent, id)
	}
	return err
}

// requestLegacyRetractionIndex sends an update of a mark that has no effect, because any such update builds a missing index.
func (l *Loader) requestLegacyRetractionIndex(ctx context.Context) error {
	return l.config.Cluster.DeleteFollowerMark(ctx, computeHash([]byte(l.config.Table)), "none")
}

// findLegacyRetraction returns the ID of a load with fingerprint that an earlier release has retracted, or "".
func (l *Loader) findLegacyRetraction(ctx context.Context, fingerprint string) (string, error) {
	retracted, err := l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, fingerprint)
	for _, load := range retracted {
		id, isLegacy := strings.CutSuffix(load.ID, loadtag.LegacyRetractionSuffix)
		if isLegacy && !slices.ContainsFunc(retracted, func(reloaded client.Load) bool { return reloaded.ID == id }) {
			return id, nil
		}
	}
	return "", err
}

// explainConflict replaces a conflict with errRetracted if f.stored has been retracted during
// this run, so that the file is not stored again. A follower decides by the file's content instead.
func (f *fileLoad) explainConflict(ctx context.Context, storeErr error) error {
	if f.isFollowed || !isConflict(storeErr) {
		return storeErr
	}
	retracted, err := f.config.Cluster.ListRetractedLoads(ctx, f.config.Table, f.stored.ID)
	if err != nil && !isNotFound(err) { // The next attempt handles a dropped table.
		return err
	}
	if slices.ContainsFunc(retracted, func(load client.Load) bool { return load.ID == f.stored.ID }) {
		return fmt.Errorf("%w (%s) while this command was storing it; run the command again to load the file anyway", errRetracted, f.stored.ID)
	}
	return storeErr
}
