package loader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
)

// minDistinctiveRecords is the length below which an unrelated run of records without a time may equal a whole load.
const minDistinctiveRecords = 32

// checkExtension refuses a file that continues its load with records of another, as a concatenation does. It compares only
// the records after the stored prefix, because those before it may have been accepted with --as-new. It sets f.absentTags.
// A follower compares only its backlog, because a search before each commit would overload the coordinators' links.
func (f *fileLoad) checkExtension(ctx context.Context, view inputView) error {
	isExtension := f.stored.Offset > 0 && f.head.parser != nil && f.sample.length > f.stored.Offset
	if !isExtension || (f.isFollowed && (f.followTag == "" || f.hasCaughtUp)) || f.config.OnDifference == LoadAsNew || f.replacedID != "" {
		return nil
	}
	view.start = f.head.start
	load, err := f.findAppendedLoad(ctx, view)
	if err == nil && load.ID == "" {
		load, err = f.findOverlappingLoad(ctx, view)
	}
	if err != nil || load.ID == "" {
		return err
	}
	return fmt.Errorf("%w %s (%s), after the %d bytes that load %s has stored of it. Remove the common records from the file, "+
		"run retract --load %[2]s first, or pass --as-new to count both", errDifferent, load.ID, load.Name, f.stored.Offset, f.stored.ID)
}

// mayOverlapExtension reports whether checkExtension compares the file with load. The logs of two sites may share records,
// so a follower needs records with times, equal --set values, and a load with a sum, which no follower stores.
func (f *fileLoad) mayOverlapExtension(load client.Load) bool {
	if f.isFollowed && (!f.sample.hasTimes || f.hasOtherConstants(load) || len(newSketch(sumTagPrefix, load.Tags).entries) == 0) {
		return false
	}
	return load.ID != f.stored.ID && load.Offset > 0 && load.Replaces == ""
}

// findAppendedLoad returns the load whose content, with or without its header, follows the stored prefix, or the zero Load.
// It compares digests, so it also finds a load whose records are too few or too repetitive for a sample.
func (f *fileLoad) findAppendedLoad(ctx context.Context, view inputView) (client.Load, error) {
	content, err := f.file.openText(view, f.stored.Offset)
	if err != nil {
		return client.Load{}, err
	}
	defer content.Close()
	data := make([]byte, headBytes)
	length, isAtEnd, err := readAvailable(content, data)
	if err != nil {
		return client.Load{}, err
	}
	header := f.head.data[:f.head.parser.GetHeaderLength()]
	records := bytes.TrimPrefix(bytes.TrimLeft(data[:length], "\r\n"), header)
	firstRecord := records[:f.head.parser.FindRecordEnd(records, isAtEnd)]
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, f.computeFingerprint(bytes.TrimRight(slices.Concat(header, firstRecord), "\r\n")))
	if err != nil {
		return client.Load{}, err
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool {
		return !f.mayOverlapExtension(load) || load.Records == 0 || (!f.sample.hasTimes && load.Records < minDistinctiveRecords)
	})
	found, err := matchLoads(io.MultiReader(bytes.NewReader(header), bytes.NewReader(records), content), loads, f.head.parser.CountLines)
	if found.stored == nil && (err == nil || errors.Is(err, errUnverifiable)) {
		return client.Load{}, nil // The file ends within the load, possibly after one record.
	}
	return found.load, err
}

// findOverlappingLoad returns another load that shares records with those after the stored prefix, or the zero Load.
func (f *fileLoad) findOverlappingLoad(ctx context.Context, view inputView) (client.Load, error) {
	extension := f.newSample(client.Load{})
	extension.length = f.stored.Offset
	if err := f.readSample(extension, view); err != nil {
		return client.Load{}, err
	}
	loads, err := f.findLoadsWithProbes(ctx, slices.Concat(extension.boundaries.listProbes(), extension.listProbes()))
	f.requireAbsentTags(slices.Concat(extension.boundaries.listProbes(), extension.listCommitProbes()), loads)
	// A few appended records of little variety may equal any load's by chance.
	hasVariety := len(extension.listSumTags()) > 0
	for _, load := range loads {
		if !f.mayOverlapExtension(load) {
			continue
		}
		if extension.overlapsBoundary(load) || hasAnyTag(load, extension.listSumTags()) ||
			(hasVariety && extension.sharesWindows(load)) || (extension.hasTimes && extension.sharesMostRecords(load)) {
			return load, err
		}
	}
	return client.Load{}, err
}

// hasRecordTimes does not count dates or whole minutes, which many records of unrelated files share.
func (h *head) hasRecordTimes() bool {
	return slices.ContainsFunc(h.validRecords, func(record []byte) bool { return h.getRecordTime(record)%time.Minute.Microseconds() != 0 })
}
