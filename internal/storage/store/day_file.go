package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// getDayPartID returns the ID of a part other than the dictionary. version is the Span of that ID, which all parts of one day file share.
func (r *replica) getDayPartID(version snapshot.Span, index int) FileID {
	return FileID{Extent: r.extent, Span: version, DayPartNumber: uint8(index + 1)}
}

// findManifest returns the newest manifest among files, or nil. It is written last, so with it a day file is complete.
func findManifest(files []*sharedFile) *sharedFile {
	for _, shared := range slices.Backward(files) {
		if shared.isManifest() {
			return shared
		}
	}
	return nil
}

// findListedPart returns the part among files that the manifest f lists.
func (f *sharedFile) findListedPart(files []*sharedFile, reference dayfile.PartReference) (*sharedFile, error) {
	id := f.replica.getDayPartID(f.id.Span, reference.Index)
	if reference.Index == dayfile.KeyDictionaryPart {
		id = FileID{Extent: id.Extent, Dictionary: DictionaryID(reference.ID)}
	}
	if listed := findSharedFile(files, id); listed != nil && listed.buildID == reference.ID {
		return listed, nil
	}
	return nil, fmt.Errorf("%s is missing, or is not the build %016x that the manifest lists", id.formatName(), reference.ID)
}

// listParts returns the files that manifest lists, by their indexes. f holds the manifest.
func (f *sharedFile) listParts(files []*sharedFile, manifest *dayfile.Manifest) (parts map[int]*sharedFile, err error) {
	parts = map[int]*sharedFile{dayfile.ManifestPart: f}
	for _, reference := range manifest.Parts {
		if parts[reference.Index], err = f.findListedPart(files, reference); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// loadDayFile returns the day file whose manifest is f, if files has all its parts. The caller holds references to files.
// A later caller may hold another list, but that has the same parts: a copy that drops one also drops the manifest.
func (f *sharedFile) loadDayFile(files []*sharedFile, access *pagecache.Access) (*dayfile.File, error) {
	opened, err := f.dayFile.Load(f.owner, access, func() (*dayfile.File, int, error) {
		parts := map[int]*sharedFile{dayfile.ManifestPart: f}
		opened, err := dayfile.Open(func(index int) (*pagefile.Reader, error) { return parts[index].loadReader(nil) }, access)
		if err == nil {
			parts, err = f.listParts(files, opened.Manifest)
		}
		// The decoded manifest and the directories of the parts that it keeps open take a few times its size.
		const sizeFactor = 8
		return opened, sizeFactor * int(f.file.GetSize()), err
	})
	if err != nil {
		f.reportDamage(err)
		return nil, err
	}
	return opened.WithAccess(access), nil
}

// AcquireDayFiles returns, for each range, the day file of its extent or nil, whichever batches the two have. The ranges of
// one extent get the same file. The files stay readable until release is called, and their reads belong to pagecache.GetAccess(ctx).
//
// A read of a damaged part fails with a *pagefile.ReadError, and later calls then return nil until the file is whole again.
func (s *Store) AcquireDayFiles(ctx context.Context, ranges []snapshot.BatchRange) (files []*dayfile.File, release func()) {
	access, files, retained := pagecache.GetAccess(ctx), make([]*dayfile.File, len(ranges)), make([][]*sharedFile, len(ranges))
	load := func(index int) error {
		files[index], _ = findManifest(retained[index]).loadDayFile(retained[index], access) // After an error, the query reads segments.
		return nil
	}
	s.lastQueryTime.Store(time.Now().UnixNano())
	firstIndexes := map[snapshot.ExtentIdentity]int{}
	var coldIndexes []int
	// An extent with many retractions has thousands of consecutive ranges.
	continuesExtent := func(index int) bool { return index > 0 && ranges[index].GetIdentity() == ranges[index-1].GetIdentity() }
	for index, batches := range ranges {
		if continuesExtent(index) {
			continue
		}
		if _, isKnown := firstIndexes[batches.GetIdentity()]; isKnown {
			continue
		}
		firstIndexes[batches.GetIdentity()] = index
		if r, err := s.findCopy(batches.GetIdentity()); err == nil {
			retained[index] = r.retainSharedFiles()
		}
		manifest := findManifest(retained[index])
		if manifest == nil || slices.ContainsFunc(retained[index], func(shared *sharedFile) bool { return shared.isDamaged.Load() }) {
			continue
		}
		if opened, isCached := manifest.dayFile.Find(access); isCached {
			files[index] = opened.WithAccess(access)
		} else {
			coldIndexes = append(coldIndexes, index)
		}
	}
	_ = openConcurrently(ctx, coldIndexes, load) // load never fails.
	for index, batches := range ranges {
		if continuesExtent(index) {
			files[index] = files[index-1]
		} else {
			files[index] = files[firstIndexes[batches.GetIdentity()]]
		}
	}
	return files, func() {
		for _, shared := range retained {
			releaseSharedFiles(shared)
		}
	}
}
