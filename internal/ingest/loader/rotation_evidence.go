package loader

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
)

// Buffered workers can write equal runs of records before and after a rotation, so a short match proves a trim only if the log was not rotated.

// minRunRecordCountAfterRotation is the number of first records of a file that a rotated file must contain consecutively.
const minRunRecordCountAfterRotation = 512

// backupExtension marks a manual copy, which is no evidence of a rotation even if its name has a number or a date.
const backupExtension = ".bak"

// rotationEvidence has the files with a rotated name of the followed log that indicate a rotation of the file of a load.
type rotationEvidence struct {
	// matchingFiles begin like the load. They may be shorter than it, or unfinished archives.
	matchingFiles []nearbyFile
	// hasUnreadableFile is set if an unreadable file was written at or after the load's NewestRecordTime.
	hasUnreadableFile bool
}

func (f *follower) findRotationEvidence(ctx context.Context, load client.Load) (evidence rotationEvidence) {
	matchesOwnName := newOwnNameMatcher(filepath.Base(f.path))
	candidates := slices.DeleteFunc(listNearbyFiles(filepath.Dir(f.path)), func(nearby nearbyFile) bool {
		return !matchesOwnName(nearby.info.Name()) || filepath.Ext(trimCompressionExtension(nearby.info.Name())) == backupExtension
	})
	for _, nearby := range candidates[:min(len(candidates), maxSearchFiles)] {
		description, err := f.describeNearbyFile(ctx, nearby)
		switch {
		case err != nil: // An error of the cluster or of ctx is no evidence.
		case description != nil:
			if description.matchesLoad(load) {
				evidence.matchingFiles = append(evidence.matchingFiles, nearby)
			}
		case load.NewestRecordTime != nil && isWrittenSince(nearby, *load.NewestRecordTime):
			name := trimCompressionExtension(nearby.info.Name())
			hasRotatedName := f.hasUsualName(nearbyFile{name: name}) || (name != nearby.info.Name() && hasSuffixBeforeExtension(name, filepath.Base(f.path)))
			isOwn := hasRotatedName && (nearby.name == nearby.info.Name() || f.isInArchiveDirectory(nearby))
			// An empty archive is unfinished. An empty uncompressed file is not the copy of a load.
			if isOwn && (name != nearby.info.Name() || nearby.info.Size() > 0) {
				evidence.hasUnreadableFile = true
			}
		}
	}
	return evidence
}

// hasSuffixBeforeExtension reports whether name is logName with a usual suffix before its extension, as logrotate's extension and addextension directives produce.
func hasSuffixBeforeExtension(name, logName string) bool {
	suffix, hasStem := strings.CutPrefix(getStem(name), getStem(logName))
	return hasStem && filepath.Ext(name) == filepath.Ext(logName) && isUsualSuffix(suffix)
}

// isWrittenSince also checks the birth time, because logrotate gives an archive the modification time that the log had before the copy.
func isWrittenSince(nearby nearbyFile, minTime time.Time) bool {
	if !nearby.info.ModTime().Before(minTime) {
		return true
	}
	file, err := os.Open(nearby.path)
	if err != nil {
		return false
	}
	defer file.Close()
	return getBirthTime(file) >= minTime.UnixNano()
}

// isMatchExplainedByRotation reports whether load is of the file's own log and was rotated,
// and none of its rotated files contains the first minRunRecordCountAfterRotation records of the file.
func (f *fileLoad) isMatchExplainedByRotation(ctx context.Context, load client.Load) (bool, error) {
	if f.findRotationEvidence == nil || !f.isLoadOfOwnLog(load) {
		return false, nil
	}
	evidence := f.findRotationEvidence(ctx, load)
	if len(evidence.matchingFiles) == 0 {
		// After a later rotation, the unreadable file may be an archive of the trimmed file itself.
		return evidence.hasUnreadableFile && f.isAtFollowedPath(), nil
	}
	content := f.newSample(client.Load{})
	var firstHashes []uint64
	err := f.readRecords(f.sampledView, uint64(f.head.parser.GetHeaderLength()), func(_ uint64, record []byte) (isDone bool, err error) {
		if hash, isAdded := content.addSampledRecord(record); isAdded {
			firstHashes = append(firstHashes, hash)
		}
		return len(firstHashes) == minRunRecordCountAfterRotation, nil
	})
	if err != nil {
		return false, err
	}
	hasLongRun := len(firstHashes) == minRunRecordCountAfterRotation && slices.ContainsFunc(evidence.matchingFiles, func(nearby nearbyFile) bool {
		return checkNearbyFile(ctx, nearby, func(rotated *followedFile) bool {
			hasRun, _, _ := f.findRecordRun(ctx, rotated, firstHashes) // An unfinished archive counts up to its read error.
			return hasRun
		})
	})
	return !hasLongRun, ctx.Err()
}

func (f *fileLoad) isAtFollowedPath() bool {
	_, info, viewErr := f.file.getView()
	liveInfo, err := os.Stat(f.followedPath)
	return viewErr == nil && err == nil && os.SameFile(info, liveInfo)
}
