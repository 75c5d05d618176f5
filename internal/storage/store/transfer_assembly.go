package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// assembly collects the verified segment files that are to become a copy.
type assembly struct {
	*replica
	files []assembledFile
	// dictionaries holds that of each slim one of files.
	dictionaries []assembledFile
	// builtPaths holds the temporary names of the segments that were built here.
	builtPaths []string
}

// assembledFile is a segment file or a dictionary, under its present path.
type assembledFile struct {
	FileID
	path string
}

// assembleCopy makes selections the whole of the copy. It must run exclusively.
//
// No file is replaced until all new ones are durable and verified, and none is removed until the new ones
// have their names. Whichever files a crash leaves, each batch is in its old file or in an intact new one.
func (r *replica) assembleCopy(ctx context.Context, selections []selectedSpan, batchCount snapshot.Sequence) error {
	work, fs := &assembly{replica: r}, r.store.config.FS
	for _, selected := range slices.Backward(selections) { // maybeTruncateDownload requires this order.
		if err := work.addSpan(ctx, selected); err != nil {
			for _, name := range work.builtPaths {
				_ = fs.Remove(name) // The next start removes a leftover.
			}
			return err
		}
		r.recordRepairWork(selected.file.Size)
	}
	slices.Reverse(work.files)
	assembled, err := work.publishFiles(batchCount)
	if err != nil {
		assembled.release()
		return err
	}
	r.replaceContents(assembled)
	// The removal must be durable, or a restart could prefer the damaged files to the new ones.
	return errors.Join(r.removeUnusedFiles(), r.removeStagedFiles(), fs.SyncDirectory(r.store.config.Directory))
}

func (a *assembly) addSpan(ctx context.Context, selected selectedSpan) error {
	file := selected.file
	switch id := file.getID(); {
	case id.isLog():
		return a.useFile(file, func(log vfs.Reader) error { return a.buildFromLog(ctx, log, file, selected.Span) })
	case file.isVersion1:
		return a.useFile(file, func(source vfs.Reader) error {
			return a.buildFromVersion1(ctx, source, id, selected.Span, a.addBuiltFile)
		})
	case id.Span == selected.Span:
		if a.files = append(a.files, assembledFile{id, file.path}); id.isSlim() {
			a.dictionaries = append(a.dictionaries, assembledFile{id.getDictionaryFile(), selected.dictionary.path})
		}
		return nil
	case id.isSlim():
		dictionary, err := a.openSharedFileAt(selected.dictionary.path, id.getDictionaryFile())
		if err != nil {
			return err
		}
		defer dictionary.release()
		return a.useFile(file, func(source vfs.Reader) error { return a.cutSegment(ctx, source, id, dictionary, selected.Span) })
	default:
		return a.useFile(file, func(source vfs.Reader) error { return a.cutSegment(ctx, source, id, nil, selected.Span) })
	}
}

func (a *assembly) useFile(file *candidate, use func(vfs.Reader) error) error {
	opened, err := a.store.config.FS.Open(file.path)
	if err != nil {
		return err
	}
	defer opened.Close()
	return use(opened)
}

// cutSegment builds the segment of span from source, which holds the batches of id. dictionary is nil unless that is slim. The result is not.
func (a *assembly) cutSegment(ctx context.Context, source vfs.Reader, id FileID, dictionary *sharedFile, span snapshot.Span) error {
	config, access := newPageFileConfig(id, source), pagecache.NewBypassAccess()
	config.Owner = a.store.cache.NewOwner()
	defer config.Owner.Close()
	reader, err := pagefile.Open(config, access)
	if err != nil {
		return err
	}
	opened, err := segment.OpenWithDictionary(reader, access, dictionary.getLoader())
	if err != nil {
		return err
	}
	inputs := []segment.Slice{{Segment: opened.WithAccess(access), StartBatch: int(span.Start - id.Start), EndBatch: int(span.End - id.Start)}}
	options := a.getSegmentOptions()
	space, err := a.store.reserveWorkspace(ctx, memory.Merge, segment.EstimateMergeMemory(inputs, options))
	if err != nil {
		return err
	}
	defer space.release()
	return a.buildFile(ctx, span, func(ctx context.Context, writer *pagefile.Writer) error {
		return segment.Merge(ctx, writer, inputs, options)
	})
}

// buildFromLog builds segments of span, which file covers, each from as many batches as fit one build. It starts with the last.
func (a *assembly) buildFromLog(ctx context.Context, log vfs.Reader, file *candidate, span snapshot.Span) error {
	policy, logged := a.store.config.Policy, contents{records: file.records}
	var builds [][]logRecord
	for records := logged.findRecords(span); len(records) > 0; {
		count, _ := policy.countBuildRecords(records, policy.BuildBytes)
		builds, records = append(builds, records[:count]), records[count:]
	}
	for _, records := range slices.Backward(builds) {
		if err := a.buildFromRecords(ctx, log, file, records); err != nil {
			return err
		}
	}
	return nil
}

// maybeTruncateDownload frees the space of a downloaded log from the payload of first on, so that the disk
// need not hold both the log and its segments. A crash leaves a prefix, which the next attempt continues.
func (a *assembly) maybeTruncateDownload(file *candidate, first logRecord) error {
	if file.isLocal() {
		return nil
	}
	truncated, err := a.store.config.FS.OpenForAppend(file.path, first.Offset)
	if err != nil {
		return a.store.classifyWriteError(err)
	}
	return truncated.Close()
}

// buildFromPrebuilt moves the payload of record to memory if the disk may not fit both it and its segment.
func (a *assembly) buildFromPrebuilt(ctx context.Context, log vfs.Reader, file *candidate, record logRecord, span snapshot.Span) error {
	source := loggedFile{Reader: log, logID: a.getLogID(record.logStart), record: record}
	if !file.isLocal() && a.store.getFreeBytes() < 2*source.GetSize() {
		a.store.cache.lend(source.GetSize())
		defer a.store.cache.lend(-source.GetSize())
		payload, err := wal.ReadPayload(log, record.Record)
		if err == nil {
			err = a.maybeTruncateDownload(file, record)
		}
		if err != nil {
			return err
		}
		source.Reader, source.record.Offset = bufferedPayload{log, payload}, 0
	}
	if err := a.cutSegment(ctx, source, a.getSegmentID(span), nil, span); err != nil {
		return err
	}
	return a.maybeTruncateDownload(file, record)
}

// bufferedPayload reads payload instead of the file.
type bufferedPayload struct {
	vfs.Reader
	payload []byte
}

func (p bufferedPayload) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(p.payload).ReadAt(buffer, offset)
}

func (a *assembly) buildFromRecords(ctx context.Context, log vfs.Reader, file *candidate, records []logRecord) error {
	span := snapshot.Span{Start: records[0].getSequence(), End: records[len(records)-1].getSequence() + 1}
	if first := records[0]; first.isPrebuilt() {
		return a.buildFromPrebuilt(ctx, log, file, first, span)
	}
	decodedBytes := sumDecodedBytes(records)
	space, err := a.store.reserveWorkspace(ctx, memory.Merge, buildMemoryFactor*decodedBytes)
	if err != nil {
		return err
	}
	defer space.release()
	batches := make([]*batch.Batch, len(records))
	for index, record := range records {
		encoded, err := wal.ReadPayload(log, record.Record)
		if err == nil {
			batches[index], err = batch.Decode(encoded)
		}
		if err != nil {
			return err
		}
	}
	if err := a.maybeTruncateDownload(file, records[0]); err != nil {
		return err
	}
	space.growTo(decodedBytes + segment.EstimateBuildMemory(batches, a.getSegmentOptions()))
	return a.buildFile(ctx, span, func(ctx context.Context, writer *pagefile.Writer) error {
		return a.newBuildEncoder(ctx, batches)(writer)
	})
}

// buildFile stages the segment that encode writes, on the cores that queries leave idle.
func (a *assembly) buildFile(ctx context.Context, span snapshot.Span, encode func(context.Context, *pagefile.Writer) error) error {
	id := a.getSegmentID(span)
	return a.store.config.Resources.Cores.NewBackgroundJob().Run(ctx, func(ctx context.Context) error {
		name, err := a.store.stageFile(ctx, id, newPageFileWriter(id, func(writer *pagefile.Writer) error { return encode(ctx, writer) }))
		if err != nil {
			return err
		}
		return a.addBuiltFile(span, name)
	})
}

// addBuiltFile never fails. It has the signature that buildFromVersion1 calls.
func (a *assembly) addBuiltFile(span snapshot.Span, stagedName string) error {
	a.files, a.builtPaths = append(a.files, assembledFile{a.getSegmentID(span), stagedName}), append(a.builtPaths, stagedName)
	return nil
}

// publishFiles durably gives the files their names, and opens them. The caller releases the result, after an error too.
func (a *assembly) publishFiles(batchCount snapshot.Sequence) (assembled contents, err error) {
	assembled = contents{end: batchCount, committedEnd: batchCount}
	sharedIDs := a.listIntactSharedFiles()
	for index, dictionary := range a.dictionaries {
		if slices.Index(a.dictionaries, dictionary) < index {
			continue
		}
		if err := a.nameFile(dictionary); err != nil {
			return assembled, err
		}
		if !slices.Contains(sharedIDs, dictionary.FileID) {
			sharedIDs = append(sharedIDs, dictionary.FileID)
		}
	}
	assembled.sharedFiles, _ = a.openSharedFiles(sharedIDs) // A slim segment fails below without its dictionary, and the other files are built again.
	slices.SortStableFunc(a.files, func(x, y assembledFile) int { return cmp.Or(cmp.Compare(x.Start, y.Start), cmp.Compare(x.End, y.End)) })
	a.files = slices.CompactFunc(a.files, func(x, y assembledFile) bool { return x.Span == y.Span })
	for _, file := range a.files {
		if err := a.nameFile(file); err != nil {
			return assembled, err
		}
		p, err := a.openPart(file.FileID, assembled.sharedFiles)
		if err != nil {
			return assembled, err
		}
		assembled.parts = append(assembled.parts, p)
	}
	return assembled, nil
}

// nameFile makes the name of file durable before the next one gets its own. A start uses no two files that overlap,
// so one from the middle of the new files would hide the start of an old file, until the repair is finished.
func (a *assembly) nameFile(file assembledFile) (err error) {
	s := a.store
	if name := s.getPath(file.FileID); name != file.path {
		err = s.config.FS.Rename(file.path, name)
	}
	if err = cmp.Or(err, s.config.FS.SyncDirectory(s.config.Directory)); err != nil {
		return s.classifyWriteError(err)
	}
	return nil
}
