package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// slimmingBytes covers the buffers for writing one slim segment.
const slimmingBytes = 2 << 20

// slimSegments replaces the segments one at a time, so the disk needs room for only one more.
func (j *dayJob) slimSegments(ctx context.Context, dictionary *sharedFile) error {
	if !slices.ContainsFunc(j.parts, func(p *part) bool { return p.dictionary == nil }) {
		return nil
	}
	// The comparisons read only the texts, and through an open file. All of the dictionary must be on the disk under its name.
	j.space.leaveQueue()
	if err := j.scrubFiles(ctx, func(id FileID) bool { return id == dictionary.id }, j.store.newRepairPace(ctx)); err != nil {
		return err
	}
	for ; len(j.parts) > 0; j.parts = j.parts[1:] {
		if p := j.parts[0]; p.dictionary == nil {
			if err := j.space.resize(ctx, j.store.getPrivateCacheBytes()+2*p.openedBytes+slimmingBytes); err != nil {
				return err
			}
			if err := j.store.compute(ctx, j.task.job, slimmingBytes, func(ctx context.Context) error { return j.slimSegment(ctx, p, dictionary) }); err != nil {
				return err
			}
		}
		j.parts[0].release() // The space of a removed file is free only once it is closed.
	}
	return nil
}

// slimSegment compares the result with original before that can be removed. Each copy does so with its own files, so
// neither a faulty dictionary nor a faulty map can replace the only record of a text.
func (j *dayJob) slimSegment(ctx context.Context, original *part, dictionary *sharedFile) error {
	files, id := j.store.newPrivateFiles(), original.getID()
	defer files.close()
	source, err := files.openSegment(original)
	if err != nil {
		return err
	}
	texts, err := files.openDictionary(dictionary)
	if err != nil {
		return err
	}
	column := source.FindSlimmableColumn(texts)
	if column == 0 {
		return nil
	}
	id.Dictionary = dictionary.id.Dictionary
	staged, err := j.stageRewrite(ctx, id, new(diskUsage), func(writer *pagefile.Writer) error { return segment.WriteSlim(ctx, writer, source, texts) })
	if err != nil {
		return err
	}
	defer j.store.config.FS.Remove(staged) //nolint:errcheck // It exists only after an error, and the next start removes a leftover.
	file, err := j.store.config.FS.Open(staged)
	if err != nil {
		return err
	}
	slim, err := files.openSegmentFile(id, file, dictionary, nil)
	if err == nil {
		err = segment.CompareSlim(ctx, source, slim, column)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("compare %s with its original: %w", id.formatName(), err)
	}
	cpu.Block(ctx, func() { err = j.installSlimSegment(staged, id, original, dictionary) })
	return err
}

// installSlimSegment durably names a slim segment, and then removes the file of original.
func (j *dayJob) installSlimSegment(stagedName string, id FileID, original *part, dictionary *sharedFile) error {
	j.nameLock.Lock()
	defer j.nameLock.Unlock()
	panics.RunLocked(&j.mu, func() { j.hasUnusedFiles = true })
	// This also makes the name of the dictionary durable, if an earlier process has written that.
	if err := j.renameStagedFile(stagedName, id); err != nil {
		return err
	}
	slim, err := j.openPart(id, []*sharedFile{dictionary})
	if err != nil {
		return err
	}
	unused := []*part{slim}
	panics.RunLocked(&j.mu, func() {
		// Under the same mutex, reportDamage decides whether the dictionary is derived and may be removed.
		if j.damaged || dictionary.isDamaged.Load() || !slices.Contains(j.sharedFiles, dictionary) || !slices.Contains(j.replica.parts, original) {
			err = fmt.Errorf("copy has changed or is damaged, so %s is not used", id.formatName())
		} else {
			unused = j.putPart(slim)
		}
	})
	releaseParts(unused)
	return errors.Join(err, j.removeUnusedFiles())
}
