package store

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// sharedFile is a page file that describes all batches of a copy: a dictionary, or another part of the day file. It is
// reference-counted like a part. A dictionary is primary data while a slim segment refers to it. All else is derived, and
// whatever is wrong with it is answered by building it again.
type sharedFile struct {
	id      FileID
	replica *replica
	file    vfs.Reader
	// buildID is the ID of the page file.
	buildID uint64
	owner   *pagecache.Owner
	reader  pagecache.Slot[*pagefile.Reader]
	// Only a dictionary fills dictionary, and only a manifest dayFile.
	dictionary     pagecache.Slot[*segment.DictionaryFile]
	dayFile        pagecache.Slot[*dayfile.File]
	referenceCount atomic.Int32
	// isDamaged is set once a read has failed. Reads of other pages may still succeed.
	isDamaged atomic.Bool
}

// openSharedFileAt verifies the directory of the file name, which should be that of id, and returns it with one reference.
func (r *replica) openSharedFileAt(name string, id FileID) (*sharedFile, error) {
	file, err := r.store.config.FS.Open(name)
	if err != nil {
		return nil, err
	}
	reader, err := pagefile.Open(newPageFileConfig(id, file), nil)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := &sharedFile{id: id, replica: r, file: file, buildID: reader.GetID(), owner: r.store.cache.NewOwner()}
	opened.referenceCount.Store(1)
	r.store.storedBytes.Add(file.GetSize())
	return opened, nil
}

// openSharedFiles returns the readable shared files among ids, together with the errors of the others.
func (r *replica) openSharedFiles(ids []FileID) (opened []*sharedFile, err error) {
	for _, id := range ids {
		if id.isDictionary() || id.isDayPart() {
			shared, openErr := r.openSharedFileAt(r.store.getPath(id), id)
			if err = errors.Join(err, openErr); openErr == nil {
				opened = append(opened, shared)
			}
		}
	}
	return opened, err
}

// findSharedFile returns nil if files lacks id.
func findSharedFile(files []*sharedFile, id FileID) *sharedFile {
	if index := slices.IndexFunc(files, func(shared *sharedFile) bool { return shared.id == id }); index >= 0 {
		return files[index]
	}
	return nil
}

// findSharedFile adds no reference to its result.
func (r *replica) findSharedFile(id FileID) *sharedFile {
	r.mu.Lock()
	defer r.mu.Unlock()
	return findSharedFile(r.sharedFiles, id)
}

func (r *replica) retainSharedFiles() []*sharedFile {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, shared := range r.sharedFiles {
		shared.referenceCount.Add(1)
	}
	return r.sharedFiles
}

func (r *replica) listIntactSharedFiles() (ids []FileID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, shared := range r.sharedFiles {
		if !shared.isDamaged.Load() {
			ids = append(ids, shared.id)
		}
	}
	return ids
}

// publishSharedFile durably gives a verified file the name of id, and adds it to the copy in place of an earlier one.
func (r *replica) publishSharedFile(stagedName string, id FileID) error {
	r.nameLock.Lock()
	defer r.nameLock.Unlock()
	if id.isDictionary() && r.findSharedFile(id) != nil { // The name stands for the same bytes.
		return r.store.config.FS.Remove(stagedName)
	}
	r.dropSharedFiles(func(shared *sharedFile) bool { return shared.id == id })
	if err := r.renameStagedFile(stagedName, id); err != nil {
		return err
	}
	added, err := r.openSharedFileAt(r.store.getPath(id), id)
	if err == nil {
		panics.RunLocked(&r.mu, func() { r.sharedFiles = append(slices.Clip(r.sharedFiles), added) })
	}
	return err
}

// dropSharedFiles leaves the derived files that isSelected accepts to the cleanup. If a manifest may list one of
// them, it goes too, so the day file is incomplete until it is built again. isSelected runs under the mutex of r.
func (r *replica) dropSharedFiles(isSelected func(*sharedFile) bool) {
	r.filterSharedFiles(func(shared *sharedFile) bool {
		return isSelected(shared) || shared.isManifest() && slices.ContainsFunc(r.sharedFiles, func(other *sharedFile) bool {
			return isSelected(other) && (other.id.isDictionary() || other.id.Span == shared.id.Span)
		})
	})
}

// filterSharedFiles is dropSharedFiles, but keeps the manifest unless isSelected accepts it.
func (r *replica) filterSharedFiles(isSelected func(*sharedFile) bool) (droppedBytes int64) {
	var kept, dropped []*sharedFile
	panics.RunLocked(&r.mu, func() {
		for _, shared := range r.sharedFiles {
			if isSelected(shared) && !r.isPrimaryLocked(shared) {
				dropped, droppedBytes = append(dropped, shared), droppedBytes+shared.file.GetSize()
			} else {
				kept = append(kept, shared)
			}
		}
		if dropped != nil {
			r.sharedFiles, r.hasUnusedFiles, r.isDayFileSettled = kept, true, false
		}
	})
	if releaseSharedFiles(dropped); dropped != nil {
		r.store.scheduleCompaction(r)
	}
	return droppedBytes
}

func (r *replica) isPrimaryLocked(shared *sharedFile) bool {
	return slices.ContainsFunc(r.parts, func(p *part) bool { return p.dictionary == shared })
}

func (f *sharedFile) isManifest() bool { return f.id.DayPartNumber == dayfile.ManifestPart+1 }

// reportDamage has a primary file repaired, and a derived one built again. It ignores nil, and a file that is no longer part of its copy.
func (f *sharedFile) reportDamage(cause error) {
	if f == nil || !isDamage(cause) {
		return
	}
	r := f.replica
	var isCurrent, isPrimary bool
	panics.RunLocked(&r.mu, func() {
		f.isDamaged.Store(true) // No segment becomes slim after this.
		isCurrent, isPrimary = slices.Contains(r.sharedFiles, f), r.isPrimaryLocked(f)
	})
	switch {
	case isPrimary:
		r.markDamagedIf(cause, func() bool { return r.isPrimaryLocked(f) })
	case isCurrent:
		r.store.config.Logger.Warn("part of a day file is unusable and will be rebuilt", "extent", r.extent, "error", cause)
		r.dropSharedFiles(func(shared *sharedFile) bool { return shared == f })
	}
}

// loadReader returns the file, with its pages in the cache of queries. The caller holds a reference.
func (f *sharedFile) loadReader(access *pagecache.Access) (*pagefile.Reader, error) {
	return f.reader.Load(f.owner, access, func() (*pagefile.Reader, int, error) {
		config := newPageFileConfig(f.id, f.file)
		config.Owner, config.OnError, config.DirectBuffers = f.owner, f.reportDamage, f.replica.store.config.Resources.DirectBuffers
		reader, err := pagefile.Open(config, access)
		if err != nil {
			return nil, 0, err
		}
		return reader, openedSectionBytes * reader.CountSections(), nil
	})
}

// getLoader returns nil for nil. The loader is valid while its caller holds a reference.
func (f *sharedFile) getLoader() segment.DictionaryLoader {
	if f == nil {
		return nil
	}
	return func(access *pagecache.Access) (*segment.DictionaryFile, error) {
		return f.dictionary.Load(f.owner, access, func() (*segment.DictionaryFile, int, error) {
			reader, err := f.loadReader(access)
			if err != nil {
				return nil, 0, err
			}
			opened, err := segment.OpenDictionaryFile(reader, access)
			return opened, openedSectionBytes * reader.CountSections(), err
		})
	}
}

func releaseSharedFiles(files []*sharedFile) {
	for _, shared := range files {
		shared.release()
	}
}

// release ignores nil.
func (f *sharedFile) release() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		f.owner.Close()
		f.replica.store.storedBytes.Add(-f.file.GetSize())
		_ = f.file.Close() // It was only read.
	}
}
