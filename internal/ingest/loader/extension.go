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
// It begins with checkNoOtherVersion, which also applies to a file that has not grown.
func (f *fileLoad) checkExtension(ctx context.Context, view inputView) error {
	if err := f.checkNoOtherVersion(ctx); err != nil {
		return err
	}
	isExtension := f.stored.Offset > 0 && f.head.parser != nil && f.sample.length > f.stored.Offset
	if !isExtension || f.config.OnDifference == LoadAsNew || f.replacedID != "" {
		return nil
	}
	if view.start = f.head.start; f.isFollowed {
		return f.checkBacklog(ctx, view)
	}
	load, err := f.findAppendedLoad(ctx, view)
	if err == nil && load.ID == "" {
		load, err = f.findOverlappingLoad(ctx, view)
	}
	if err != nil || load.ID == "" {
		return err
	}
	return f.newExtensionError(load)
}

func (f *fileLoad) newExtensionError(load client.Load) error {
	return fmt.Errorf("%w %s (%s), after the %d bytes that load %s has stored of it. --replace does not resolve that. Compare the two files. "+
		"If their common records are different requests, load this file with --as-new. If they are the same requests and this file has "+
		"every record of the other, run retract --load %[2]s and load this file again; if it lacks some, save those first and load them afterwards",
		errDifferent, load.ID, load.Name, f.stored.Offset, f.stored.ID)
}

// mayOverlapExtension reports whether checkExtension compares the file with load.
func (f *fileLoad) mayOverlapExtension(load client.Load) bool {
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
	extension, err := f.sampleExtension(view)
	if err != nil {
		return client.Load{}, err
	}
	loads, err := f.findLoadsWithProbes(ctx, slices.Concat(extension.boundaries.listProbes(), extension.listProbes()))
	f.requireAbsentTags(slices.Concat(extension.boundaries.listProbes(), extension.listCommitProbes()), loads)
	for _, load := range loads {
		if f.mayOverlapExtension(load) && extension.sharesRecords(load) {
			return load, err
		}
	}
	return client.Load{}, err
}

// sampleExtension returns the sample of the records after the stored prefix.
func (f *fileLoad) sampleExtension(view inputView) (*sample, error) {
	extension := f.newSample(client.Load{})
	extension.length = f.stored.Offset
	return extension, f.readSample(extension, view)
}

// sharesRecords compares a result of sampleExtension with load.
func (s *sample) sharesRecords(load client.Load) bool {
	// A few appended records of little variety may equal any load's by chance.
	return s.overlapsBoundary(load) || hasAnyTag(load, s.listSumTags()) ||
		(s.hasVariety() && s.sharesWindows(load)) || (s.hasTimes && s.sharesMostRecords(load))
}

// hasTimeWithSeconds does not count dates or whole minutes, which many records of unrelated files share.
func (h *head) hasTimeWithSeconds(record []byte) bool {
	return h.getRecordTime(record)%time.Minute.Microseconds() != 0
}
