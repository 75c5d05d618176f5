package loader

import (
	"io"
	"slices"
)

// shortFileError wraps errUnverifiable, and describes the file that has ended between two checkpoints.
type shortFileError struct {
	cause error
	// content summarizes the whole file.
	content *prefix
	// candidates are the longer loads. The next checkpoint of each lies after content.length.
	candidates []*candidate
	// verifiedBytes is the offset of the last checkpoint at which the file agrees with one of candidates.
	verifiedBytes uint64
}

func (e *shortFileError) Error() string { return e.cause.Error() }

func (e *shortFileError) Unwrap() error { return e.cause }

// isVerifiedBy reports whether the short file, followed by the bytes that longer has from its length on, has the hash of a
// candidate's next checkpoint. That proves it to be a prefix of the load, whatever else longer contains. A read error proves nothing.
func (e *shortFileError) isVerifiedBy(longer *input) bool {
	view, _, err := longer.getView()
	if err == nil {
		view.start, err = longer.findContentStart(view)
	}
	return err == nil && slices.ContainsFunc(e.candidates, func(candidate *candidate) bool {
		rest, err := longer.openText(view, e.content.length)
		if err != nil {
			return false
		}
		defer rest.Close()
		extended, err := e.content.clone()
		if err == nil {
			_, err = io.CopyN(extended.hash, rest, int64(candidate.getNextOffset()-e.content.length))
		}
		return err == nil && candidate.matchesNextCheckpoint(extended)
	})
}

// isVerifiedByOpenFile reports whether another of f.files proves file, which short describes, to be a prefix of its load.
func (f *follower) isVerifiedByOpenFile(file *fileLoad, short *shortFileError) bool {
	hash := file.head.distinctiveHash
	for _, other := range slices.Backward(f.files) {
		// A file has no head before its first attempt.
		mayBeVersion := other.head.distinctiveHash == hash || other.isLive || (other.description != nil && other.description.distinctiveHash == hash)
		if mayBeVersion && other.file != file.file && short.isVerifiedBy(other.file) {
			return true
		}
	}
	return false
}

// mayHaveLostTail reports whether a file that is shorter than its load may not be a prefix of it. Rotation makes no copy under the
// followed name, but a mirror replaces a verified file there with a longer one. A copy is trusted only if the log was seen intact.
func (f *follower) mayHaveLostTail(file *followedFile) bool {
	isCopyOfUnverifiedLog := file.shortErr != nil && slices.ContainsFunc(file.shortErr.candidates, func(candidate *candidate) bool {
		// A retracted load keeps its tag, but is not resumed.
		open := f.openLoads[candidate.load.ID]
		return slices.Contains(candidate.load.Tags, f.tag) && (open == nil || open.isTailUnverified)
	})
	return (file.wasLive || file.wasLiveBeforeStart || isCopyOfUnverifiedLog) && file.hasRow() && !file.isVerified
}

// updateTailStates follows an attempt on polled. If that is or was the live file, it records whether it has reached the end of its load.
func (f *follower) updateTailStates(polled *followedFile) {
	if !polled.wasLive || !polled.hasRow() {
		return
	}
	for id, load := range f.openLoads {
		if polled.isLive && polled.source != nil && polled.stored.ID == id {
			load.isTailUnverified = false
		} else if polled.shortErr != nil && !polled.isVerified && polled.sharesFirstRow(load.stored) {
			load.isTailUnverified = true
		}
	}
}

// recordLiveLoad sets f.previousLiveID. It invalidates the tail of the previous load if no poll has seen the log between two truncations.
func (f *follower) recordLiveLoad(liveID string) {
	if load := f.openLoads[f.previousLiveID]; load != nil && liveID != f.previousLiveID && f.watcher.mayHaveTwoTruncationsSince(f.previousPollTime) {
		load.isTailUnverified = true // The first truncation may have been a loss, and the second a rotation.
	}
	f.previousLiveID = liveID
}

// verifyShortFiles follows an attempt on polled. It sets isVerified for the rotated files that may have lost
// their end, and are now proved to be stored. It does not wait until they are finished, because polled may be closed by then.
func (f *follower) verifyShortFiles(polled *followedFile) {
	for _, file := range f.files {
		switch {
		case file.shortErr == nil || file.isLive || file.fingerprint != polled.fingerprint || !f.mayHaveLostTail(file):
		case file == polled:
			file.isVerified = f.isVerifiedByOpenFile(&file.fileLoad, file.shortErr)
		case !file.loadedView.isFinal:
			file.isVerified = file.shortErr.isVerifiedBy(polled.file)
		}
	}
}
