package loader

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// findFailedAttempt returns the one of loads without records that the file continues, or the zero Load.
func (f *fileLoad) findFailedAttempt(loads []client.Load) client.Load {
	for _, load := range loads {
		if load.Offset == 0 && f.coversAttempt(load) {
			return load
		}
	}
	return client.Load{}
}

// listCoveredAttempts returns the value of f.failedAttempts for a file that continues one of loads.
func (f *fileLoad) listCoveredAttempts(loads []client.Load) []client.Load {
	return slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool {
		isSimilar := f.sample.compareWith(load).isContained() || (load.State == client.LoadGap && !hasSample(load) && !f.isFollowed)
		return load.Offset > 0 || !isSimilar || !f.coversAttempt(load)
	})
}

// coversAttempt reports whether loading the file supplies the records that a similar load without records
// lists as missing. A part of that load's file does not, nor does another file with the same banner.
func (f *fileLoad) coversAttempt(load client.Load) bool {
	common := f.sample.compareWith(load)
	missingCount := common.countMissingHashes()
	switch {
	case !f.isFollowed && f.hasNameOf(load) && (common.isContained() || (load.State != client.LoadGap && hasAnyTag(load, f.anchors.probes))):
		return true
	case !f.suppliesMissingRecords(load):
		return false
	case load.State == client.LoadGap:
		return missingCount == 0 && (hasSample(load) || !f.isLive)
	}
	return missingCount <= 1 // The sample may include the bad record.
}

// suppliesMissingRecords reports whether the file has as many records as a load without records lists as missing, and all that it has sampled.
func (f *fileLoad) suppliesMissingRecords(load client.Load) bool {
	missing := decodeRecordSet(load.Sample)
	return f.sample.set.recordCount >= missing.recordCount && f.sample.set.compareWith(missing).missingCount == 0
}

// sampleValidRecords returns the records of a failed file that a corrected copy must have. It returns all if the bad ones are unknown.
func (f *fileLoad) sampleValidRecords(ctx context.Context, view inputView) *recordSet {
	config := f.config
	config.Options.Quarantine, config.Notify = true, nil
	validation := New(config).newFileLoad(f.file)
	validation.samplesValidRecords = true
	// Only the sample matters, which precedes any refusal of the file.
	if _ = validation.identify(ctx, view); validation.sample == nil || validation.sampleErr != nil {
		return f.sample.set
	}
	return validation.sample.set
}

// applyExpectedRecordCount returns the attributes to commit. The sample of an incomplete load has the number of records of the
// longest file that has tried to continue it. A file with fewer is an older copy, and does not complete the load without --replace.
// That number may include bad records, so a file that ends like the longest one is a corrected copy.
func (f *fileLoad) applyExpectedRecordCount(attributes client.LoadAttributes) client.LoadAttributes {
	recordCount := f.sample.set.recordCount
	switch isIncomplete := f.stored.Offset > 0 && f.stored.State == client.LoadIncomplete; {
	case attributes.Replaces != "":
	case isIncomplete && f.config.OnDifference != Replace && recordCount < decodeRecordSet(f.stored.Sample).recordCount && !f.sample.endsLike(f.stored):
		attributes.State, attributes.Sample = client.LoadIncomplete, f.stored.Sample
		// The boundaries must remain those of the longest file, or the older copy would end like the load in its next run.
		attributes.Tags = slices.Concat(slices.DeleteFunc(slices.Clone(attributes.Tags), isBoundaryTag),
			slices.DeleteFunc(slices.Clone(f.stored.Tags), func(tag string) bool { return !isBoundaryTag(tag) }))
	case attributes.State == client.LoadIncomplete && attributes.Sample != "" && attributes.Sample == f.encodeSample():
		attributes.Sample = f.sample.set.encode(recordCount)
	}
	return attributes
}

// getUnterminatedTag identifies a file that has no complete record, and so no fingerprint, by its base name and inode.
func (f *fileLoad) getUnterminatedTag() string {
	return f.hashWithSource(fmt.Appendln(nil, "unterminated", filepath.Base(f.file.name), f.file.inode))
}

// maybeListUnterminatedFile lists an incomplete load if the file's first record is left for the next run. Without a table there is no list.
func (f *fileLoad) maybeListUnterminatedFile(ctx context.Context) error {
	if !f.hasPartialRecord || f.isFollowed {
		return nil
	}
	return f.listUnterminatedFile(ctx)
}

func (f *fileLoad) listUnterminatedFile(ctx context.Context) error {
	return f.listLoadWithoutRecords(ctx, f.getUnterminatedTag(), f.getUnterminatedTag())
}

// listLoadWithoutRecords lists an incomplete load, unless one with hash in its ID is listed.
func (f *fileLoad) listLoadWithoutRecords(ctx context.Context, hash string, tags ...string) error {
	attributes := client.LoadAttributes{State: client.LoadIncomplete, Tags: tags}
	err := f.storeEmptyLoad(ctx, gap{fingerprint: hash + "-", path: f.file.name}, attributes, func(load client.Load) bool { return load.State == attributes.State })
	if isNotFound(err) {
		return nil
	}
	return err
}
