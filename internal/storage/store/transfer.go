package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

// Repair durably completes the store's copy of a sealed extent. It keeps the local files that are intact, and
// takes the other batches from whichever files of sources hold them, so it succeeds if every batch is in some intact
// segment or log record, or in a local segment whose damaged pages are intact in a source's. After an error
// or a crash, the copy holds at least what it did, and the next call continues the downloads.
//
// batches starts at 0. A local copy with another token is quarantined, and only sources with the token of batches are used.
func (s *Store) Repair(ctx context.Context, batches snapshot.BatchRange, sources []Source) error {
	return s.repairCopy(ctx, batches, sources, false)
}

func (s *Store) repairCopy(ctx context.Context, batches snapshot.BatchRange, sources []Source, hasFillLimit bool) error {
	if err := s.maybeQuarantineCopy(ctx, batches.GetIdentity()); err != nil {
		return err
	}
	return s.changeCopy(ctx, batches.GetIdentity(), func(r *replica) error {
		if err := r.checkHungReads(); err != nil {
			return err
		}
		_ = r.seal(batches.End)                                               // It stops appends. Whether the copy is complete is decided below.
		if err := s.config.FS.MakeDirectory(s.config.Directory); err != nil { // It may have been deleted with the files.
			return s.classifyWriteError(err)
		}
		if err := r.maybeCompleteAssignment(); err != nil {
			return err
		}
		if err := r.reinstateFiles(); err != nil {
			return err
		}
		work := &repairJob{replica: r, batchCount: batches.End, sources: slices.Concat([]Source{s}, sources), candidates: map[candidateKey]*candidate{}}
		work.hasFillLimit = hasFillLimit
		defer work.releaseSpace()
		defer work.removeStagedLogs()
		defer work.removeReconstructedFiles()
		selections, err := work.gatherFiles(ctx)
		if err == nil {
			err = r.assembleCopy(ctx, selections, batches.End)
		}
		r.repairProgress.endAttempt(err == nil)
		panics.RunLocked(&r.mu, func() { r.dayFileSources = sources })
		return err
	})
}

// repairJob is the search of one Repair for intact files.
type repairJob struct {
	*replica
	batchCount snapshot.Sequence
	// sources[0] is the store itself.
	sources    []Source
	candidates map[candidateKey]*candidate
	// lastErr explains why the last file, and the sources since then, were given up.
	lastErr error
	// coveredEnd is the first batch that the last plan found in no intact file.
	coveredEnd snapshot.Sequence
	// reconstructedPaths holds the temporary names of the results of reconstructFile.
	reconstructedPaths []string
	hasFillLimit       bool
	// reservedBytes is this job's part of Store.repairReservedBytes.
	reservedBytes int64
}

type candidateKey struct {
	FileSummary
	sourceIndex int
}

func (k candidateKey) isLocal() bool { return k.sourceIndex == 0 }

// candidate is a file that may supply batches.
type candidate struct {
	candidateKey
	// path is where the file is on this worker, or will be.
	path string
	// spans holds the batches that the file is believed to have, or is known to have intact once isChecked is set.
	// A dictionary has the keys of all batches, or of none.
	spans     []snapshot.Span
	isChecked bool
	// err is set if the check did not confirm all of spans.
	err error
	// isResumed means that an earlier attempt began the download.
	isResumed bool
	// isVersion1 is valid for a checked segment, and records for a checked log.
	isVersion1 bool
	records    []logRecord
}

// selectedSpan is batches to take from one file.
type selectedSpan struct {
	snapshot.Span
	file *candidate
	// dictionary is nil unless file is a slim segment.
	dictionary *candidate
}

// listSelectedFiles returns each file that selections need once.
func listSelectedFiles(selections []selectedSpan) (files []*candidate) {
	for _, selected := range selections {
		for _, file := range []*candidate{selected.dictionary, selected.file} {
			if file != nil && !slices.Contains(files, file) {
				files = append(files, file)
			}
		}
	}
	return files
}

// gatherFiles returns adjacent spans of all batches, in files that are on this worker and verified.
// It checks the files of the cheapest cover, and plans again whenever one of them turns out to hold less.
func (w *repairJob) gatherFiles(ctx context.Context) ([]selectedSpan, error) {
	w.reconstructDamagedDictionaries(ctx)
	for {
		selections, err := w.planWithFewestSources(ctx)
		if err != nil && ctx.Err() == nil && w.reconstructSegment(ctx, w.coveredEnd) {
			continue
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
		if err := w.maybeReserveSpace(listSelectedFiles(selections)); err != nil {
			return nil, err
		}
		unchecked := slices.DeleteFunc(listSelectedFiles(selections), func(file *candidate) bool { return file.isChecked })
		if err := w.checkFiles(ctx, unchecked); err != nil {
			return nil, err
		}
		failedIndex := slices.IndexFunc(unchecked, func(file *candidate) bool { return file.err != nil })
		if failedIndex < 0 {
			return selections, nil
		}
		w.lastErr = unchecked[failedIndex].err
	}
}

// planWithFewestSources asks a source only if the better ones do not suffice, since the last are workers that are down.
func (w *repairJob) planWithFewestSources(ctx context.Context) (selections []selectedSpan, err error) {
	var listed []*candidate
	for sourceIndex := range w.sources {
		listed = append(listed, w.listCandidates(ctx, sourceIndex)...)
		if selections, err = w.planCover(listed); err == nil {
			break
		}
	}
	return selections, err
}

// listCandidates asks a source anew, because it may have merged its files. That also tells it which of them have failed here.
func (w *repairJob) listCandidates(ctx context.Context, sourceIndex int) []*candidate {
	listed, request := w.listChecked(sourceIndex), &FileListRequest{Identity: w.getIdentity()}
	for _, file := range listed {
		if file.err != nil {
			request.Suspects, file.err = append(request.Suspects, file.Range), nil
		}
	}
	maps.DeleteFunc(w.candidates, func(_ candidateKey, file *candidate) bool { return file.sourceIndex == sourceIndex && !file.isChecked })
	files, err := w.sources[sourceIndex].ListFiles(ctx, request)
	w.lastErr = errors.Join(w.lastErr, err)
	for index, file := range files {
		key := candidateKey{file, sourceIndex}
		if file.Range.Extent == w.extent && w.candidates[key] == nil {
			w.candidates[key] = w.newCandidate(key, files[index+1:])
			listed = append(listed, w.candidates[key])
		}
	}
	return listed
}

// listChecked returns the checked files of one source, in a deterministic order.
func (w *repairJob) listChecked(sourceIndex int) (checked []*candidate) {
	for _, file := range w.candidates {
		if file.isChecked && file.sourceIndex == sourceIndex {
			checked = append(checked, file)
		}
	}
	slices.SortFunc(checked, func(a, b *candidate) int { return cmp.Compare(a.path, b.path) })
	return checked
}

// newCandidate expects a log to reach the next one among laterFiles, or else the end of the extent.
func (w *repairJob) newCandidate(key candidateKey, laterFiles []FileSummary) *candidate {
	id := key.getID()
	file, span := &candidate{candidateKey: key, path: w.store.getPath(id)}, id.Span
	if !key.isLocal() {
		file.path = path.Join(w.store.config.Directory, formatStagedName(key.FileSummary, key.sourceIndex))
	}
	if span.Start == span.End {
		span.End = w.batchCount
	}
	if id.isLog() {
		if index := slices.IndexFunc(laterFiles, func(later FileSummary) bool { return later.getID().isLog() }); index >= 0 {
			span.End = min(span.End, laterFiles[index].Range.Start)
		}
	}
	if span.Start < span.End {
		file.spans = []snapshot.Span{span}
	}
	return file
}

// getFetchBytes returns how much of file has yet to be downloaded.
func (w *repairJob) getFetchBytes(file *candidate) int64 {
	if file.isLocal() || file.isChecked {
		return 0
	}
	return file.Size - w.store.measureFile(file.path)
}

// findCheapestDictionary returns the file among files that can serve the slim segment id, or nil. It prefers a checked one.
func (w *repairJob) findCheapestDictionary(files []*candidate, id FileID) (cheapest *candidate) {
	for _, file := range files {
		if file.getID() != id.getDictionaryFile() || file.spans == nil {
			continue
		}
		if file.isChecked {
			return file
		}
		if cheapest == nil || w.getFetchBytes(file) < w.getFetchBytes(cheapest) {
			cheapest = file
		}
	}
	return cheapest
}

func (w *repairJob) planCover(files []*candidate) (selections []selectedSpan, err error) {
	var pieces []transfer.Piece
	var owners []selectedSpan
	for _, file := range files {
		id, owner := file.getID(), selectedSpan{file: file}
		piece := transfer.Piece{ByteCount: file.Size / int64(max(1, len(file.spans))), FetchCost: w.getFetchBytes(file), IsSegment: id.isSegment()}
		if id.isSlim() {
			if owner.dictionary = w.findCheapestDictionary(files, id); owner.dictionary == nil {
				continue
			}
			// The slim segments of a copy share the download of their dictionary.
			piece.FetchCost += w.getFetchBytes(owner.dictionary) * int64(countBatches(id.Span)) / int64(max(1, w.batchCount))
		} else if id.isDictionary() {
			continue
		}
		for _, piece.Span = range file.spans {
			pieces, owners = append(pieces, piece), append(owners, owner)
		}
	}
	steps, isComplete := transfer.FindCheapestCover(pieces, w.batchCount)
	w.coveredEnd = 0
	for _, step := range steps {
		selected := owners[step.PieceIndex]
		selected.Span = step.Span
		selections, w.coveredEnd = append(selections, selected), step.End
	}
	if !isComplete {
		return nil, errcode.New(errcode.ShardUnavailable, "%w",
			errors.Join(fmt.Errorf("no reachable copy of extent %d has batch %d intact", w.extent, w.coveredEnd), w.lastErr))
	}
	return selections, nil
}
