package loader

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

const (
	maxBannerRecords = 200
	// comparedBytes is the length of the content after a banner that is kept to verify a checkpoint.
	comparedBytes = 64 << 10
	// firstRowTagFormat holds the offset at which the first row after a banner ends, and the hash of the content up to it.
	firstRowTagFormat = "row:%d:%s"
)

// banner is the comments and bad records before a file's first row. Every file of a log
// may have the same, so the fingerprint of a file with a banner does not identify it.
type banner struct {
	// records is empty if the first record gives a row. endOffset follows them and the header.
	records   [][]byte
	endOffset int
	// precedesRow is set if a row follows records, and isWholeFile if no complete record does.
	precedesRow, isWholeFile bool
	hasBadRecord             bool
	// content is the beginning of the file, up to comparedBytes after endOffset. It is nil if records is empty.
	content []byte
	// firstRowTags is empty unless a row follows records.
	firstRowTags []string
}

// parseBanner returns the banner of the file that begins with data. isAtEnd says that data is all of the file.
func parseBanner(parser *logformat.Parser, data []byte, isAtEnd, isFinal bool) banner {
	parsed := banner{endOffset: parser.GetHeaderLength()}
	for range maxBannerRecords {
		rest := data[parsed.endOffset:]
		record := rest[:parser.FindRecordEnd(rest, isFinal)]
		if len(record) == 0 {
			parsed.isWholeFile = isAtEnd
			break
		}
		result, err := parser.ParseChunk(record, 1)
		if parsed.precedesRow = err == nil && result.Batch.RowCount > 0; parsed.precedesRow {
			if prefix := bytes.TrimRight(data[:parsed.endOffset+len(record)], "\r\n"); len(parsed.records) > 0 {
				parsed.firstRowTags = []string{fmt.Sprintf(firstRowTagFormat, len(prefix), computeHash(prefix))}
			}
			break
		}
		parsed.hasBadRecord = parsed.hasBadRecord || err != nil || len(result.Rejects) > 0
		parsed.records, parsed.endOffset = append(parsed.records, slices.Clone(record)), parsed.endOffset+len(record)
	}
	if len(parsed.records) > 0 {
		parsed.content = slices.Clone(data[:min(len(data), parsed.endOffset+comparedBytes)])
	}
	return parsed
}

// listIgnoredRecords returns the records that anchors and samples omit. A file without a row has nothing else to be recognized by.
func (b *banner) listIgnoredRecords() [][]byte {
	if !b.precedesRow {
		return nil
	}
	return b.records
}

// differsInFirstRow reports whether the file is known to have another first row than load. The load's checkpoints may be too far apart to show that.
func (b *banner) differsInFirstRow(load client.Load) bool {
	return len(b.firstRowTags) > 0 && slices.ContainsFunc(load.Tags, func(tag string) bool {
		length, hash := 0, ""
		if _, err := fmt.Sscanf(tag, firstRowTagFormat, &length, &hash); err != nil || length < 0 {
			return false
		}
		if length > len(b.content) {
			return len(b.content) < b.endOffset+comparedBytes
		}
		return computeHash(b.content[:length]) != hash
	})
}

// agreesWithLoad reports whether the file agrees, beyond its banner, with a load that has its fingerprint.
func (b *banner) agreesWithLoad(load client.Load) bool {
	if len(b.records) == 0 {
		return true
	}
	checkpoints, err := decodeDigest(load.Digest, load.Offset)
	if err != nil || load.Offset == 0 {
		return hasFollowTag(load.Tags) // The follower has failed on the file before its first commit.
	}
	if hasTag := hasAnyTag(load, b.firstRowTags); hasTag || b.differsInFirstRow(load) {
		return hasTag
	}
	index := slices.IndexFunc(checkpoints, func(next checkpoint) bool { return next.offset > uint64(b.endOffset) || next.offset == load.Offset })
	if checkpoints[index].offset > uint64(len(b.content)) {
		return len(b.content) == b.endOffset+comparedBytes
	}
	sum := sha256.Sum256(b.content[:checkpoints[index].offset])
	return strings.HasPrefix(string(sum[:]), checkpoints[index].sum)
}

// getInodeTag identifies the file itself. The birth time tells it from a later file that reuses its inode.
func (f *fileLoad) getInodeTag() string {
	return f.hashWithSource(fmt.Appendln(nil, "inode", f.file.inode, getBirthTime(f.file.file)))
}

// listInodeTags returns the tag for the load of a file that may have no row yet, which its content does not identify.
func (f *fileLoad) listInodeTags() []string {
	if len(f.head.banner.records) == 0 || f.head.banner.precedesRow {
		return nil
	}
	return []string{f.getInodeTag()}
}

// maybeAddGapAfterBanner lists a gap if the file of a resumed load without a row is not
// among f.files. Every later file of the log extends that load, so its absence would go unnoticed.
func (f *follower) maybeAddGapAfterBanner(load client.Load) {
	isFileOfLoad := func(file *followedFile) bool { return slices.Contains(load.Tags, file.getInodeTag()) }
	if load.Offset > 0 && load.Records == 0 && !slices.ContainsFunc(f.files, isFileOfLoad) {
		f.addGap(f.newGapWithoutFingerprint(f.path, load.ID, load.Tags), "the previous file had no valid record (load %s), so its content "+
			"does not identify it; ingest it, and any files rotated after it, without --follow; then run loads --accept", load.ID)
	}
}

func hasOnlyComments(text []byte) bool {
	for line := range bytes.Lines(text) {
		if line[0] != '#' && len(bytes.TrimSpace(line)) > 0 {
			return false
		}
	}
	return true
}
