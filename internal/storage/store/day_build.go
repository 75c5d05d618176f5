package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// errBuildTooLarge reports that the minimum memory of a build, a fixed amount plus an
// amount for the extent's segments, columns and distinct values, exceeds getMaxWorkspaceBytes.
var errBuildTooLarge = errors.New("the build does not fit --memory")

// buildDayFile writes the parts that the copy lacks.
func (j *dayJob) buildDayFile(ctx context.Context) error {
	s, options := j.store, *j.store.config.Policy.DayFile
	readerBytes := s.getPrivateCacheBytes() + sumOpenedBytes(j.parts)
	if err := j.space.resize(ctx, readerBytes); err != nil {
		return err
	}
	files := s.newPrivateFiles()
	defer files.close()
	input := daybuild.Input{Spans: j.liveSpans}
	for _, p := range j.parts {
		opened, err := files.openSegment(p)
		if err != nil {
			return err
		}
		input.Segments = append(input.Segments, opened)
	}
	minBytes, preferredBytes, err := daybuild.EstimateMemory(input, options)
	if err != nil {
		return err
	}
	if maxBytes := s.getMaxWorkspaceBytes(memory.Merge); readerBytes+minBytes > maxBytes {
		return fmt.Errorf("%w: it needs %d bytes, and may have %d", errBuildTooLarge, readerBytes+minBytes, maxBytes)
	}
	options.MemoryBytes = max(minBytes, min(preferredBytes, s.getDayShareBytes()-readerBytes))
	if err := j.space.resize(ctx, readerBytes+options.MemoryBytes); err != nil {
		return err
	}
	j.space.leaveQueue()
	return s.compute(ctx, j.task.job, options.MemoryBytes, func(ctx context.Context) error {
		return daybuild.Build(ctx, &dayStorage{dayJob: j, ctx: ctx, files: files, dictionary: j.chooseDictionary()}, input, options)
	})
}

// chooseDictionary returns the dictionary that a build should keep: that of a slim segment, or else any, or else 0.
func (j *dayJob) chooseDictionary() DictionaryID {
	ids := j.listIntactSharedFiles()
	for _, p := range j.parts {
		ids = slices.Insert(ids, 0, p.getID())
	}
	if index := slices.IndexFunc(ids, func(id FileID) bool { return id.Dictionary != 0 }); index >= 0 {
		return ids[index].Dictionary
	}
	return 0
}

// dayStorage is the daybuild.Storage of one copy.
type dayStorage struct {
	*dayJob
	ctx        context.Context
	files      *privateFiles
	dictionary DictionaryID
}

func (d *dayStorage) OpenPart(index int) (*pagefile.Reader, error) {
	id := d.getDayPartID(d.version, index)
	if index == dayfile.KeyDictionaryPart {
		id = FileID{Extent: d.extent, Dictionary: d.dictionary}
	}
	retained := d.retainSharedFiles()
	defer releaseSharedFiles(retained)
	if shared := findSharedFile(retained, id); shared != nil {
		return d.files.openSharedFile(shared)
	}
	return nil, nil
}

func (d *dayStorage) WritePart(ctx context.Context, index int, encode func(*pagefile.Writer) error) error {
	if index != dayfile.KeyDictionaryPart {
		return d.writeSharedFile(ctx, d.getDayPartID(d.version, index), encode)
	}
	// The header of a dictionary has the digest of its pages, so they are written twice.
	draft, remove, err := d.WriteScratchFile(encode)
	if err != nil {
		return err
	}
	defer remove()
	isSelected, pace := func(pagefile.Tag) bool { return true }, func() error { return cpu.Yield(ctx) }
	digest, err := draft.ComputeContentDigest(isSelected, pace)
	if err != nil {
		return err
	}
	d.dictionary = DictionaryID(max(digest, 1))
	return d.writeSharedFile(ctx, FileID{Extent: d.extent, Dictionary: d.dictionary}, func(writer *pagefile.Writer) error {
		writer.SetID(uint64(d.dictionary)) // Equal dictionaries are then equal files, and one can replace the other under a manifest.
		return writer.CopySections(draft, isSelected, pace)
	})
}

func (d *dayStorage) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	return d.store.writeScratchFile(d.files.cache.NewOwner(), &d.usage, encode)
}

func (j *dayJob) writeSharedFile(ctx context.Context, id FileID, encode encoder) error {
	staged, err := j.stageRewrite(ctx, id, &j.usage, encode)
	if err == nil {
		cpu.Block(ctx, func() { err = j.publishSharedFile(staged, id) })
	}
	return err
}

// stageRewrite is stageFile for a file that the copy can do without. Like a scratch file, it leaves the last of the disk to logs and merges.
func (j *dayJob) stageRewrite(ctx context.Context, id FileID, usage *diskUsage, encode encoder) (name string, err error) {
	s := j.store
	return s.stageFile(ctx, id, func(output io.Writer) error {
		return newPageFileWriter(id, encode)(&spaceCheckingWriter{output: output, fs: s.config.FS, name: s.getPath(id), usage: usage, uncheckedBytes: scratchCheckBytes})
	})
}
