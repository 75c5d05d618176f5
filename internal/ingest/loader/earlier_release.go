package loader

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// Releases 0.2.0 and 0.3.0 kept a follower's state in tags of its loads. The rest of the first two is logIdentity.legacyHash.
const (
	legacyOpenTagPrefix     = "follow-"
	legacyPreviousTagPrefix = "previous-"
	legacyClosedTagPrefix   = "closed-"
)

// legacyMarkFormat is that of the marks of release 0.3.0: a version, the modification time from which rotated files are loaded,
// and the inode, the birth time, the modification time, and the length and the hash of the first bytes of the live file.
const legacyMarkFormat = "1 %d %d %d %d %d %s"

func isLegacyFollowTag(tag string) bool {
	return strings.HasPrefix(tag, legacyOpenTagPrefix) || strings.HasPrefix(tag, legacyPreviousTagPrefix) || strings.HasPrefix(tag, legacyClosedTagPrefix)
}

func hasLegacyFollowTag(load client.Load) bool {
	return slices.ContainsFunc(load.Tags, isLegacyFollowTag)
}

func hasLegacyTagOf(load client.Load, log logIdentity) bool {
	return slices.Contains(load.Tags, legacyOpenTagPrefix+log.legacyHash) || slices.Contains(load.Tags, legacyPreviousTagPrefix+log.legacyHash)
}

// hasRelativePath reports whether load is an earlier release's whose name does not tell its log. Only a file with its content does.
func hasRelativePath(load client.Load) bool {
	return load.Log == "" && !hasLegacyFollowTag(load) && !filepath.IsAbs(getLoadedPath(load))
}

// decodeLegacyRecordCount returns the number of records that a load of release 0.3.0 expects, with which its sample begins.
func decodeLegacyRecordCount(load client.Load) uint64 {
	encoded, _ := base64.RawURLEncoding.DecodeString(load.Sample) // A load without a sample expects 0.
	recordCount, _ := binary.Uvarint(encoded)
	return recordCount
}

// listRevisedColumns is overlap.Input.ListRevisedColumns.
func (f *fileLoad) listRevisedColumns(load client.Load) []schema.ColumnID {
	if f.head.parser == nil || !mayHaveEarlierValues(load) {
		return nil
	}
	return f.head.parser.ListRevisedColumns(f.head.rowRecord)
}

// mayHaveEarlierValues reports whether a release before 0.4.0 has begun load. Those loaded only files.
func mayHaveEarlierValues(load client.Load) bool {
	isFileLoad := load.Feed == "" && load.Partition == nil
	return isFileLoad && (load.Log == "" || decodeOptionsDigest(load.Options).parser == "")
}

// compareEarlierTimes applies rule 2 to a new file with the times that such a release would have stored for its lines.
func (f *fileLoad) compareEarlierTimes(ctx context.Context, view inputView) error {
	isNewServerFile := f.log.start != nil && !f.isBacklog()
	if f.stored.Offset > 0 || isNewServerFile || f.head.parser == nil || !f.head.parser.HasRevisedTimes() {
		return nil
	}
	earlier := f.head.cloneWithFixedCutoff()
	earlier.table.options.HasEarlierTimes = true
	scan := f.newScan(f.file, view, earlier, scanRange{startOffset: f.file.released.prefix.length, skipsBadRecords: true, endsAtBadContent: true})
	err := f.compareSelectedLoads(ctx, view, mayHaveEarlierValues, scan)
	if conflict, isConflict := errors.AsType[*overlap.ConflictError](err); isConflict {
		return newRefusal("%w. An earlier release has stored that load without the zone or the fraction of its times. "+
			"If the file has all of its records, pass its ID to --replace-load; if they are different requests, pass --as-new", conflict)
	}
	return err
}

// checkEarlierReleases refuses a new file that an earlier release may have loaded or retracted in a form that cannot be compared.
func (f *fileLoad) checkEarlierReleases(ctx context.Context) error {
	if err := f.checkNoPaddedLoad(ctx); err != nil {
		return err
	}
	// Every file of a log may begin with one banner, or with one record without a time. Those identify only a file from before the upgrade.
	isIdentified := f.head.parser == nil || (!f.head.hasBanner && f.head.firstTime != 0) || f.isBacklog()
	if !f.isFollowed || !isIdentified {
		return nil
	}
	id, err := f.findLegacyRetraction(ctx, f.head.fingerprint)
	if id != "" {
		return newRefusal("the file begins like load %s, which an earlier release has retracted or replaced; to leave the file out, run loads --accept", id)
	}
	return err
}

// checkNoPaddedLoad handles a load that release 0.1.0 stored together with the file's leading NUL bytes.
// Its offsets and digests include those bytes, so it cannot be continued.
func (f *fileLoad) checkNoPaddedLoad(ctx context.Context) error {
	if f.head.paddingBytes == 0 || f.head.paddingBytes > headBytes || f.isAsNew() || f.replacedID != "" {
		return nil
	}
	fingerprint := f.computeFingerprint(append(make([]byte, f.head.paddingBytes), f.head.getIdentifyingText()...))
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, fingerprint)
	if err != nil || len(loads) == 0 {
		return err
	} else if f.config.OnConflict == Replace {
		f.replacedID = loads[0].ID
		return nil
	}
	return newRefusal("release 0.1.0 stored the file with its leading NUL bytes as load %s (%s), which cannot be continued; "+
		"load the file once with --replace and without --follow", loads[0].ID, loads[0].Name)
}

// findLegacyRetraction returns the ID of a load with fingerprint that release 0.1.0 or 0.2.0 has retracted, or "".
func (l *Loader) findLegacyRetraction(ctx context.Context, fingerprint string) (string, error) {
	// Any update of a mark builds the index of those retractions if it is missing, as after an upgrade or a restore. This one has no other effect.
	if err := l.config.Cluster.DeleteFollowerMark(ctx, computeHash([]byte(l.config.Table)), "none"); err != nil {
		return "", err
	}
	retracted, err := l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, fingerprint)
	for _, load := range retracted {
		id, isLegacy := strings.CutSuffix(load.ID, loadtag.LegacyRetractionSuffix)
		if isLegacy && !slices.ContainsFunc(retracted, func(reloaded client.Load) bool { return reloaded.ID == id }) {
			return id, nil
		}
	}
	return "", err
}

// legacyPosition is where a follower of an earlier release has stopped.
type legacyPosition struct {
	// files are those whose end it has not seen.
	files []*trackedFile
	// startTime is the modification time, in Unix nanoseconds, from which it loads rotated files, or 0 if its loads decide.
	startTime int64
}

// findLegacyPosition returns the zero value if no follower of an earlier release has run on the path.
func (f *follower) findLegacyPosition(ctx context.Context, nearby []nearbyFile) (position legacyPosition, err error) {
	openTag, nameTag := legacyOpenTagPrefix+f.log.legacyHash, loadtag.FormatNameTag(f.formatLoadName(f.path))
	followerID := computeHash([]byte(f.config.Table + " " + openTag))
	markIDs := []string{followerID}
	var loads []client.Load
	tableID, err := f.getTableID(ctx)
	if err == nil {
		markIDs = append(markIDs, fmt.Sprint(followerID, "-", tableID))
		loads, err = f.config.Cluster.FindLoads(ctx, f.config.Table, []string{openTag, nameTag})
	}
	if err != nil && !isNotFound(err) {
		return position, err
	}
	for _, load := range loads {
		if slices.Contains(load.Tags, openTag) && load.Offset > 0 {
			position.files = append(position.files, newTrackedLoad(load))
		}
	}
	if len(position.files) == 0 && len(loads) > 0 {
		position.files = append(position.files, f.findLastLoadOfRelease010(loads, nearby))
	}
	for _, markID := range markIDs {
		if err := f.addLegacyMark(ctx, markID, &position); err != nil {
			return position, err
		}
	}
	for _, tracked := range position.files {
		tracked.IsUnwatched = true
	}
	return position, nil
}

func (f *follower) addLegacyMark(ctx context.Context, markID string, position *legacyPosition) error {
	encoded, err := f.config.Cluster.GetFollowerMark(ctx, markID)
	if err != nil || encoded == "" {
		return err
	}
	var startTime, birthTime int64
	var inode uint64
	var marked trackedFile
	var text textPrefix
	if _, err := fmt.Sscanf(encoded, legacyMarkFormat, &startTime, &inode, &birthTime, &marked.ModifiedTime, &text.Length, &text.Hash); err != nil {
		return fmt.Errorf("the mark %q of an earlier follower is not of version 1: %w", encoded, err)
	}
	if position.startTime == 0 || startTime < position.startTime {
		position.startTime = startTime
	}
	if inode != 0 && len(position.files) == 0 {
		// The mark does not say whether its bytes include a row, so only the inode identifies the file.
		marked.FileID = formatFileID(inode, birthTime)
		position.files = append(position.files, &marked)
	}
	return nil
}

// findLastLoadOfRelease010 needs the files, because that release left no tag and no time. The newest file that begins like one of loads stands for its last.
func (f *follower) findLastLoadOfRelease010(loads []client.Load, nearby []nearbyFile) *trackedFile {
	for _, file := range slices.Concat([]nearbyFile{{path: f.path}}, nearby[:min(len(nearby), maxSearchFiles)]) {
		for _, load := range loads {
			tracked := newTrackedLoad(load)
			if checkFile(file.path, tracked.matchesFile) {
				return tracked
			}
		}
	}
	return newTrackedLoad(loads[0])
}

// newTrackedLoad identifies the file of load by its first row or, if the load has no tag for that, by one of its first checkpoints.
func newTrackedLoad(load client.Load) *trackedFile {
	tracked := &trackedFile{Fingerprint: getFingerprint(load.ID), FirstRow: findTextPrefix(load.Tags, firstRowTagPrefix)}
	if load.LastCommitTime != nil {
		tracked.ModifiedTime = load.LastCommitTime.UnixNano()
	}
	if tracked.FirstRow.Length == 0 {
		tracked.FirstRow = findCheckpoint(load, guardBytes)
	}
	return tracked
}
