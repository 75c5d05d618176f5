package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// A sealed copy is rewritten in three steps, each of which leaves files that a later attempt keeps:
//
//  1. The parts of its day file are fetched from another copy, or else built from its segments.
//  2. The parts that the manifest does not list are removed.
//  3. Each segment is replaced by a slim one. From the first of those on, the dictionary is primary data.

// SetRetractedBatches tells the store which ascending batches of an extent the catalog has retracted. The day file is rebuilt
// without them, so that queries need not subtract them. No answer depends on it, because a day file lists its batches.
func (s *Store) SetRetractedBatches(identity snapshot.ExtentIdentity, retracted []snapshot.Span) {
	r, err := s.findCopy(identity)
	if err != nil {
		return
	}
	if panics.CallLocked(&r.mu, func() bool {
		if slices.Equal(r.retracted, retracted) {
			return false
		}
		r.retracted, r.isDayFileSettled = retracted, false
		for _, t := range r.tasks {
			if t.kind == dayTask {
				t.cancel()
			}
		}
		return true
	}) {
		s.scheduleCompaction(r)
	}
}

// planDayFileLocked returns the batches that the day file should have, and its version; see getDayPartID.
func (r *replica) planDayFileLocked() (liveSpans []snapshot.Span, version snapshot.Span) {
	liveSpans, version = snapshot.AppendLiveSpans(nil, r.committedEnd, r.retracted), snapshot.Span{Start: r.committedEnd, End: r.committedEnd}
	for _, span := range liveSpans {
		version.Start -= span.End - span.Start
	}
	return liveSpans, version
}

// startDayTaskLocked starts to rewrite a sealed copy whose compaction has ended. It
// reports whether that is due, but must wait for DayFileDelay, a slot or disk space.
func (r *replica) startDayTaskLocked(now time.Time, space vfs.Space) (isBlocked bool) {
	liveSpans, version := r.planDayFileLocked()
	s, span, needsBuild := r.store, snapshot.Span{End: r.committedEnd}, findSharedFile(r.sharedFiles, r.getDayPartID(version, dayfile.ManifestPart)) == nil
	// A recovered copy is sealed soon after the worker is ready. Until then, its day file must count as pending work too.
	isDelayed := needsBuild && now.Before(s.dayFileStartTime)
	if !r.sealed && (!isDelayed || !r.readOnly) || r.damaged || r.isExclusive || len(r.tasks) > 0 || r.isDayFileSettled || liveSpans == nil {
		return false
	}
	var size partSize
	for _, p := range r.parts {
		size = size.add(p.size)
	}
	minRows := s.config.Policy.DayFileRows
	if minRows == 0 || size.rowCount < minRows || len(listGaps(r.parts, span)) > 0 || getPartsEnd(r.parts) != span.End ||
		slices.ContainsFunc(r.parts, func(p *part) bool { return !p.isDurable() }) {
		return false
	}
	finishedBytes, reservedBytes := r.sumDayPartBytesLocked(version), int64(0)
	if needsBuild {
		reservedBytes = max(r.estimateBuildBytesLocked(size.byteCount)-finishedBytes, 0)
	}
	if isDelayed || now.Before(r.dayRetryTime) || !s.hasIdleSlot(dayTask) || s.dayMemory.hasWaiter.Load() {
		return true
	}
	if needsBuild && !s.fitsDayFile(reservedBytes, space) {
		r.maybeLogMissingSpaceLocked(reservedBytes, space)
		return true
	}
	work := &dayJob{
		replica: r, liveSpans: liveSpans, version: version, parts: slices.Clone(r.parts), sources: r.dayFileSources,
		reservedBytes: reservedBytes, usage: diskUsage{byteCount: finishedBytes},
	}
	s.dayReservedBytes.Add(reservedBytes)
	retainParts(work.parts)
	s.dayMemory.hasWaiter.Store(true)
	r.maybeStartLocked(&task{kind: dayTask, span: span, run: work.run})
	return false
}

// dayJob is one attempt to rewrite a copy.
type dayJob struct {
	*replica
	task *task
	// liveSpans and version are the results of planDayFileLocked.
	liveSpans []snapshot.Span
	version   snapshot.Span
	// parts has a reference to each part of the copy that the job has not replaced yet.
	parts   []*part
	sources []Source
	space   *preemptibleWorkspace
	// reservedBytes is the job's share of Store.dayReservedBytes.
	reservedBytes int64
	usage         diskUsage
}

func (j *dayJob) run(t *task) (err error) {
	isFinished, startTime := false, time.Now()
	defer func() {
		j.store.dayReservedBytes.Add(-j.reservedBytes)
		// A build that fails or panics each time, after minutes, must not take a core for good.
		const delayFactor, maxDelay = 10, time.Hour
		if j.usage.bytesAtFullDisk > 0 { // fitsDayFile delays the next attempt.
			panics.RunLocked(&j.mu, func() { j.recordFullDiskLocked(j.usage.bytesAtFullDisk) })
		} else if !isFinished && t.ctx.Err() == nil {
			panics.RunLocked(&j.mu, func() { j.dayRetryTime = time.Now().Add(min(delayFactor*time.Since(startTime), maxDelay)) })
		}
	}()
	err = j.rewriteCopy(t)
	isFinished = err == nil
	return err
}

func (j *dayJob) rewriteCopy(t *task) error {
	j.task, j.space = t, j.store.newPreemptibleWorkspace(t.cancel)
	defer j.space.release()
	defer func() { releaseParts(j.parts) }()
	// Of the earlier versions, only the one that queries use is kept until the new one is complete.
	current := panics.CallLocked(&j.mu, func() *sharedFile { return findManifest(j.sharedFiles) })
	j.dropSharedFiles(func(shared *sharedFile) bool {
		return shared.id.isDayPart() && shared.id.Span != j.version && (current == nil || shared.id.Span != current.id.Span)
	})
	manifest, dictionary := j.checkManifest()
	if manifest == nil {
		j.fetchDayFile(t.ctx)
		manifest, dictionary = j.checkManifest()
	}
	if manifest == nil {
		if err := j.buildDayFile(t.ctx); errors.Is(err, errBuildTooLarge) {
			j.store.config.Logger.Warn("extent gets no day file, so queries read its segments", "extent", j.extent, "error", err)
			j.markSettled(nil)
			return nil
		} else if err != nil {
			return err
		}
		if manifest, dictionary = j.checkManifest(); manifest == nil {
			return errors.New("a part of the new day file is unusable")
		}
	}
	defer dictionary.release()
	if dictionary != nil && j.store.config.Policy.HasSlimSegments {
		if err := j.slimSegments(t.ctx, dictionary); err != nil {
			return err
		}
	}
	j.markSettled(manifest)
	return nil
}

// markSettled does nothing if the task was canceled, or the copy has lost manifest meanwhile. That may be nil.
func (j *dayJob) markSettled(manifest *sharedFile) {
	panics.RunLocked(&j.mu, func() {
		j.isDayFileSettled = j.task.ctx.Err() == nil && (manifest == nil || slices.Contains(j.sharedFiles, manifest))
	})
}

// checkManifest returns the manifest if the copy has all parts that it lists, and then drops the other shared files.
// If one of them is a dictionary, it returns that too, with a reference.
func (j *dayJob) checkManifest() (manifest, dictionary *sharedFile) {
	files := j.retainSharedFiles()
	defer releaseSharedFiles(files)
	if manifest = findSharedFile(files, j.getDayPartID(j.version, dayfile.ManifestPart)); manifest == nil {
		return nil, nil
	}
	opened, err := manifest.loadDayFile(files, nil)
	if err != nil {
		return nil, nil
	}
	if !slices.Equal(opened.Spans, j.liveSpans) { // The catalog was rolled back, and has as many other retractions.
		j.filterSharedFiles(func(shared *sharedFile) bool { return shared == manifest })
		return nil, nil
	}
	parts, err := manifest.listParts(files, opened.Manifest)
	if err != nil {
		return nil, nil
	}
	used, dictionary := slices.Collect(maps.Values(parts)), parts[dayfile.KeyDictionaryPart]
	if j.filterSharedFiles(func(shared *sharedFile) bool { return !slices.Contains(used, shared) }); dictionary != nil {
		dictionary.referenceCount.Add(1)
	}
	return manifest, dictionary
}

// fetchDayFile copies the day file of a source of the last repair, which takes seconds where a build takes minutes.
// It makes one attempt, unless ctx ends. The build keeps whichever parts have arrived.
func (j *dayJob) fetchDayFile(ctx context.Context) {
	for _, source := range j.sources {
		j.space.leaveQueue()
		err := j.fetchDayFileFrom(ctx, source)
		if err == nil {
			break
		}
		j.store.config.Logger.Debug("cannot fetch a day file", "extent", j.extent, "cause", err)
	}
	if ctx.Err() == nil {
		panics.RunLocked(&j.mu, func() { j.dayFileSources = nil })
	}
}

func (j *dayJob) fetchDayFileFrom(ctx context.Context, source Source) error {
	files, err := source.ListFiles(ctx, &FileListRequest{Identity: j.getIdentity(), IncludesDayParts: true})
	index := slices.IndexFunc(files, func(file FileSummary) bool { return file.Range == j.getDayPartID(j.version, dayfile.ManifestPart) })
	if index < 0 {
		return errors.Join(errors.New("the source has no complete day file"), err)
	}
	manifest := files[index]
	files = slices.DeleteFunc(files, func(file FileSummary) bool {
		id := file.Range
		if file == manifest || id.Extent != j.extent || !id.isDictionary() && (!id.isDayPart() || id.Span != j.version) {
			return true
		}
		local, err := j.store.summarizeFile(id)
		return err == nil && local == file && j.findSharedFile(id) != nil
	})
	for _, file := range append(files, manifest) {
		name, err := j.stageDownload(ctx, source.ReadChunk, file)
		if err == nil {
			err = j.publishSharedFile(name, file.Range)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
