package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// matcher finds the longest of loads that the file extends.
type matcher func(loads []client.Load) (match, error)

func (f *fileLoad) resetIdentity() {
	f.stored, f.fingerprint, f.paddedFingerprint, f.gapTags = client.Load{}, "", "", nil
	f.head, f.absentTags, f.replacedTags, f.failedAttempts, f.sampleErr = head{}, nil, nil, nil, nil
}

// identify finds the file's load, or allocates an ID for a new one, and sets f.source and f.stored.
func (f *fileLoad) identify(ctx context.Context, view inputView) error {
	if f.config.Format == logformat.Parquet || (f.config.Format == "" && f.file.getEncoding(view) == parquetEncoding) {
		f.resetIdentity()
		return f.identifyParquet(ctx, view)
	}
	head, err := f.readHead(ctx, f.file, view)
	// A file that waits for more records keeps its load, which would otherwise count as lost.
	if !logformat.IsProvisionalError(err) {
		f.resetIdentity()
	}
	if err != nil {
		return err
	}
	view.start, f.fingerprint, f.paddedFingerprint, f.anchors = head.start, head.fingerprint, head.paddedFingerprint, head.anchors
	firstRecord := newPrefix()
	firstRecord.extendWithRecords(head.data, []int{len(head.data)}, 1)
	f.head, f.table, f.anchors.derivedTag = head, head.table, loadtag.FormatContentTag(firstRecord.encodeDigest())
	sampleFile := func() error { return f.sampleText(view) }
	match, err := f.chooseLoad(ctx, sampleFile, func(loads []client.Load) (match, error) {
		if err := f.checkNotRetracted(ctx, view, loads); err != nil {
			return match{}, err
		}
		found, err := f.matchView(view, loads)
		if errors.Is(err, errUnverifiable) && f.followTag != "" {
			err = cmp.Or(f.checkNoNewerRecord(view, loads), err)
		}
		return found, err
	})
	if err != nil {
		return err
	}
	if match.stored == nil {
		return errNoRecords
	}
	if err := f.addTruncatedPipes(ctx, view); err != nil {
		return err
	}
	f.addRowTags()
	f.source = f.newTextSource(head, match.stored)
	return nil
}

// chooseLoad decides whether the file continues a load, starts one or replaces one, and sets f.stored and f.replacedID.
func (f *fileLoad) chooseLoad(ctx context.Context, sampleFile func() error, matchFile matcher) (match, error) {
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, f.fingerprint)
	if err != nil {
		return match{}, err
	}
	found, err := matchFile(slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool {
		return !f.canContinue(load) || f.isLoadOfOtherLog(load, loads)
	}))
	f.isKnownCopy = len(f.head.banner.firstRowTags) == 0 || slices.ContainsFunc(loads, f.head.banner.agreesWithLoad)
	// A file that is shorter than a load is an older copy, unless the user says that it is a correction. Rotation makes such copies.
	isOverruled := (errors.Is(err, errUnverifiable) && f.config.OnDifference != Refuse && !f.isFollowed) ||
		(err == nil && found.stored == nil && f.config.OnDifference == Replace)
	if isOverruled {
		found, err = match{stored: newPrefix()}, nil
	}
	if err != nil {
		return match{}, err
	}
	f.sample, f.sampledView = f.newSample(found.load), inputView{}
	if found.stored != nil {
		f.sampleErr = sampleFile()
	}
	if found.load.Offset == 0 {
		found.load = f.findFailedAttempt(loads)
	} else {
		f.failedAttempts = f.listCoveredAttempts(loads)
	}
	if f.replacedID = found.load.Replaces; found.load.Offset == 0 {
		if found.load.ID, err = f.prepareNewLoad(ctx, found, loads, matchFile); err != nil {
			return match{}, cmp.Or(f.sampleErr, err)
		}
	} else if found.load.Options != "" && !f.options.convertsLike(decodeOptionsDigest(found.load.Options)) {
		f.notify("%s: load %s was stored with other options; these apply to new records only, unless --replace is given", f.file.name, found.load.ID)
	}
	f.stored, f.summary.LoadID, f.loadRecordCount = found.load, found.load.ID, found.load.Records
	f.summary.PriorCount = found.load.Records - min(found.load.Records, f.summary.StoredCount)
	f.storedRejectsOffset, err = f.findStoredRejectsOffset(ctx, found.load)
	return found, err
}

// prepareNewLoad returns the ID for a file of which nothing is stored, unless the file is refused. It sets f.replacedID.
func (f *fileLoad) prepareNewLoad(ctx context.Context, found match, loads []client.Load, matchFile matcher) (id string, err error) {
	if id = found.load.ID; id == "" {
		if id, err = f.allocateLoadID(ctx, f.fingerprint, loads); err != nil {
			return "", err
		}
	}
	if found.commonBytes < f.head.distinctiveBytes {
		found.divergedID = ""
	}
	if f.replacedID, err = f.resolveDifference(ctx, id, found.divergedID, loads); err != nil {
		return "", err
	}
	if err := f.checkNoLegacyRetraction(ctx); err != nil {
		return "", err
	}
	if err := f.checkNoEqualRows(ctx, loads); err != nil {
		return "", err
	}
	if err := f.checkNotConcatenated(ctx, loads); err != nil {
		return "", err
	}
	if err := f.checkNoRepeatedPipeEnd(ctx); err != nil {
		return "", err
	}
	return id, f.checkOtherSources(ctx, matchFile)
}

// canContinue reports whether the file may continue load if the content agrees.
func (f *fileLoad) canContinue(load client.Load) bool {
	stored := decodeOptionsDigest(load.Options)
	switch {
	case load.Offset == 0:
		return false // It has no content to compare, so findFailedAttempt decides.
	case f.head.banner.differsInFirstRow(load):
		return false
	case f.config.OnDifference == Replace:
		// A load of an earlier release has unknown options, so it is replaced to be sure.
		return stored == f.getOptionsDigest() && load.ID != f.uncontinuableID
	case load.Replaces != "":
		return false
	}
	// A followed file is one stream of records, whose options may change on the way.
	return stored.constants == f.options.constants || load.Options == "" || f.isFollowed || hasFollowTag(load.Tags)
}

// findPaddedLoads returns the loads that release 0.1.0 stored from this file together with its leading NUL bytes. Their offsets
// and digests include those bytes, so they cannot be continued. A new load would count their records twice, so even a follower stops.
func (f *fileLoad) findPaddedLoads(ctx context.Context) ([]client.Load, error) {
	if f.paddedFingerprint == "" {
		return nil, nil
	}
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, f.paddedFingerprint)
	if len(loads) > 0 && f.config.OnDifference == Refuse {
		return nil, fmt.Errorf("release 0.1.0 stored the file with its leading NUL bytes as load %s (%s), which cannot be continued; "+
			"load the file once with --replace and without --follow", loads[0].ID, loads[0].Name)
	}
	return loads, err
}

// checkOtherSources refuses a new file whose content was loaded under another source, if this source is only the
// host name. The file may be a second machine's, but the host name also changes when a container is restarted.
func (f *fileLoad) checkOtherSources(ctx context.Context, matchFile matcher) error {
	if !f.config.IsSourceDefault || f.config.OnDifference == LoadAsNew || f.replacedID != "" {
		return nil
	}
	probes := f.listOtherSourceProbes()
	if len(probes) == 0 {
		return nil
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, probes)
	f.requireAbsentTags(probes[:1], loads)
	isStrict := !f.isFollowed || f.isFirstStart
	loads = slices.DeleteFunc(loads, func(load client.Load) bool {
		isOfOtherShard := !hasAnyTag(load, []string{f.anchors.contentTag, f.anchors.derivedTag}) // firstRowTags do not cover the shard.
		return load.Offset == 0 || isOfOtherShard || getSource(load) == formatLabel(f.config.Source) || (!isStrict && load.Records < minDistinctiveRecords)
	})
	if err != nil || len(loads) == 0 {
		return err
	}
	found, err := matchFile(loads)
	if short, isShort := errors.AsType[*shortFileError](err); isShort {
		return f.checkCommonPrefix(short.getBestLoad(), short.verifiedBytes, true)
	} else if err != nil || found.load.ID == "" {
		return err
	} else if isStrict {
		return f.newOtherSourceError(found.load)
	}
	return f.checkCommonPrefix(found.load, found.load.Offset, found.stored == nil)
}

// listOtherSourceProbes returns the tags of the loads that checkOtherSources compares, beginning with the one that a new load would have.
// All followers of a fleet get a new live file at the same time, so its search must not return every load with the fleet's banner or health checks.
func (f *fileLoad) listOtherSourceProbes() []string {
	probes := []string{f.anchors.contentTag, f.anchors.derivedTag}
	if !f.isLive || f.mayPrecedeFollower {
		return probes
	}
	if f.head.parser == nil {
		return nil
	}
	// The pass that stores the rows reports a read error, after it has stored those before it.
	if isVaried, _ := f.hasVariedPrefix(math.MaxUint64); !isVaried {
		return nil
	}
	if len(f.head.banner.records) > 0 {
		return f.head.banner.firstRowTags
	}
	return probes
}

// getSource also covers the loads of release 0.1.0, which have their source only in their name.
func getSource(load client.Load) string {
	source, _, _ := strings.Cut(load.Name, ":")
	return cmp.Or(load.Source, source)
}

// allocateLoadID returns the first ID with the given fingerprint that neither loads nor a retracted load has.
func (l *Loader) allocateLoadID(ctx context.Context, fingerprint string, loads []client.Load) (string, error) {
	retracted, err := l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, fingerprint)
	if err != nil {
		return "", err
	}
	loads = slices.Concat(loads, retracted)
	for variant := 0; ; variant++ {
		id := fingerprint + strconv.Itoa(variant)
		if !slices.ContainsFunc(loads, func(load client.Load) bool { return load.ID == id || load.Replaces == id }) {
			return id, nil
		}
	}
}

// findLoad returns the catalog's entry, which is at offset 0 and has no digest if there is none.
func (l *Loader) findLoad(ctx context.Context, table, id string) (client.Load, error) {
	loads, err := l.config.Cluster.ListLoads(ctx, table, id)
	if index := slices.IndexFunc(loads, func(load client.Load) bool { return load.ID == id }); index >= 0 {
		return loads[index], nil
	}
	return client.Load{ID: id}, err
}

// getLoadName returns the text that identifies the file to people.
func (f *fileLoad) getLoadName() string { return f.formatLoadName(f.file.name) }

func (l *Loader) formatLoadName(path string) string { return formatLabel(l.config.Source + ":" + path) }

// formatLabel returns the end of text in ASCII, to fit in a header.
func formatLabel(text string) string {
	const maxLength = 200
	label := strings.Trim(strconv.QuoteToASCII(text), `"`)
	return label[max(0, len(label)-maxLength):]
}
