package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// recoverReplicas rebuilds each replica from its files. It fails only for a file of an unknown version, or if a conversion cannot write.
func (s *Store) recoverReplicas() error {
	storedNames, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return err
	}
	for extent, nameTokens := range s.indexFiles(storedNames) {
		s.addRecoveredReplica(extent, nameTokens)
	}
	s.upgradeFileNames(storedNames)
	var replicas []*replica
	for _, r := range s.listReplicas() {
		if r.getToken() == snapshot.UnknownToken { // Nothing may read, convert or merge the files of several histories together.
			panics.RunLocked(&r.mu, func() { r.damaged, r.readOnly = true, true })
		} else {
			replicas = append(replicas, r)
		}
	}
	concurrency := min(maxParallelOpens, 2*s.config.Resources.CoreCount-1)
	if err := s.convertReplicas(replicas, concurrency); err != nil {
		return err
	}
	if err := runOnReplicas(replicas, concurrency, func(r *replica) error { return r.recoverFiles(r.listFiles()) }); err != nil {
		return err
	}
	return nil
}

// runOnReplicas calls run for up to concurrency replicas at a time. It starts no call after the first error, which it returns.
func runOnReplicas(replicas []*replica, concurrency int, run func(*replica) error) error {
	group, ctx := panics.NewErrorGroupWithContext(context.Background())
	group.SetLimit(concurrency)
	for _, r := range replicas {
		group.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			return run(r)
		})
	}
	return group.Wait()
}

// indexFiles fills the index of the directory, and removes temporary files. For each copy, it returns the tokens in the names
// of its files. A copy that has only a download or an assignment counts too, so that the catalog has it repaired or deleted.
func (s *Store) indexFiles(storedNames []string) map[snapshot.ExtentID][]snapshot.Token {
	nameTokens := map[snapshot.ExtentID][]snapshot.Token{}
	for _, storedName := range storedNames {
		if strings.HasSuffix(storedName, vfs.TemporarySuffix) {
			_ = s.storedFiles.FS.Remove(s.getNamePath(storedName)) // A leftover only wastes space.
			continue
		}
		name, token := parseStoredName(storedName)
		s.files.setPresence(name, true)
		extent, _, hasExtent := splitExtentName(name)
		if _, isDataFile := parseFileName(name); isDataFile || hasExtent && strings.HasSuffix(name, stagedSuffix) {
			nameTokens[extent] = appendToken(nameTokens[extent], token)
		} else if _, isAssignment := parseAssignmentName(name); isAssignment && nameTokens[extent] == nil {
			nameTokens[extent] = []snapshot.Token{}
		}
	}
	return nameTokens
}

// recoverFiles leaves it to Seal to notice a short log, because only the catalog knows whether its last batches were committed.
func (r *replica) recoverFiles(files []FileID) error {
	recovered, err := r.readContents(files)
	missingCount := panics.CallLocked(&r.mu, func() int {
		r.contents, r.readOnly, r.isRecovered = recovered, true, true
		r.hasUnusedFiles = len(files) > len(r.parts)+len(r.sharedFiles)
		r.updateBacklogLocked()
		return r.countMissing(snapshot.Span{End: r.committedEnd})
	})
	switch {
	case errors.Is(err, errUnsupportedVersion):
		return err
	case missingCount > 0:
		_ = r.markDamaged(errors.Join(fmt.Errorf("%d batches are in no valid file", missingCount), err))
	case err != nil:
		r.store.config.Logger.Warn("ignoring invalid files", "extent", r.extent, "error", err)
	}
	r.store.scheduleCompaction(r)
	return nil
}

// readContents returns all that files provide, together with the errors of those that it left out. The caller releases the result.
func (r *replica) readContents(files []FileID) (found contents, err error) {
	files = slices.SortedFunc(slices.Values(files), func(a, b FileID) int { return cmp.Compare(a.Start, b.Start) })
	found.sharedFiles, err = r.openSharedFiles(files)
	var candidates []*part
	for _, id := range files {
		if id.isLog() {
			records, logErr := r.store.scanLog(id)
			found.records, err = append(found.records, records...), errors.Join(err, logErr)
		}
		if !id.isSegment() {
			continue
		}
		found.committedEnd = max(found.committedEnd, id.End) // A segment file is written only for committed batches.
		if p, openErr := r.openPart(id, found.sharedFiles); openErr != nil {
			err = errors.Join(err, openErr)
		} else {
			candidates = append(candidates, p)
		}
	}
	slices.SortStableFunc(found.records, func(a, b logRecord) int { return cmp.Compare(a.Sequence, b.Sequence) })
	found.records = slices.CompactFunc(found.records, func(a, b logRecord) bool { return a.Sequence == b.Sequence })
	if found.end = found.committedEnd; len(found.records) > 0 {
		found.end = max(found.end, found.records[len(found.records)-1].getSequence()+1)
	}
	defer releaseParts(candidates)
	intact, verifyErr := found.verifyReplacements(candidates)
	chosen := found.chooseParts(intact)
	retainParts(chosen)
	for _, p := range chosen {
		found.putPart(p)
	}
	return found, errors.Join(err, verifyErr)
}

// openPart reads the metadata of a segment file. sharedFiles must include the dictionary of a slim one.
func (r *replica) openPart(id FileID, sharedFiles []*sharedFile) (*part, error) {
	var dictionary *sharedFile
	if id.isSlim() {
		if dictionary = findSharedFile(sharedFiles, id.getDictionaryFile()); dictionary == nil {
			return nil, fmt.Errorf("%s needs %s, which is missing or unreadable", id.formatName(), id.getDictionaryFile().formatName())
		}
	}
	file, _, err := r.store.openSegmentFile(id)
	if err != nil {
		return nil, err
	}
	return r.newPart(id.Span, file, dictionary)
}

// scanLog returns the intact records of a log, also those after a damaged one.
func (s *Store) scanLog(id FileID) (records []logRecord, err error) {
	file, err := s.config.FS.Open(s.getPath(id))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A scan holds one record at a time, which can be most of the file. No batch competes for the class during a start.
	space, err := s.reserveWorkspace(context.Background(), memory.Ingest, file.GetSize())
	if err != nil {
		return nil, err
	}
	defer space.release()
	return scanLogFile(file, id)
}

func scanLogFile(file vfs.Reader, id FileID) (records []logRecord, err error) {
	var version uint32
	header, err := wal.ReadHeader(file)
	if err == nil {
		version, err = checkHeader(header, id)
	}
	// Records of this version prove by themselves which file they belong to, so they outlive a damaged header.
	scan := wal.Scan(file, encodeHeader(id, formatVersion))
	if version == version1 {
		scan = wal.ScanVersion1(file, header, uint32(id.Start))
	}
	for record, encoded := range scan {
		summary, measureErr := summarizePayload(encoded)
		if err = cmp.Or(err, measureErr); measureErr == nil {
			records = append(records, logRecord{Record: record, logStart: id.Start, payloadSummary: summary})
		}
	}
	if err != nil {
		return records, fmt.Errorf("%s: %w", id.formatName(), err)
	}
	return records, nil
}
