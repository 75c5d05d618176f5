package loader

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
)

const (
	// anchorWindowRecords is the number of consecutive records that one anchor covers.
	anchorWindowRecords = 8
	// anchorRecordCount is the number of records that computeAnchors reads.
	anchorRecordCount = 2 + anchorWindowRecords
	// minDistinctiveBytes is the size below which unrelated files may well share records.
	minDistinctiveBytes = 64
)

// anchors recognize a loaded file whose fingerprint has changed, because its header, its line
// terminators or its first record were edited. Each is a hash of some of the first records.
type anchors struct {
	// tags are stored with the load: the first record, and the window after it.
	tags []string
	// probes are the tags that the original would have if this file is an edited copy.
	probes []string
	// contentTag is stored with the load too. It is the only tag that does not depend on the source.
	contentTag string
}

func (l *Loader) computeAnchors(fileName string, records [][]byte) anchors {
	hashWindow := func(start, count int) []string {
		if start >= len(records) {
			return nil
		}
		window := bytes.Join(records[start:min(start+count, len(records))], []byte("\n"))
		if len(window) < minDistinctiveBytes {
			window = append(window, "\n"+filepath.Base(fileName)...)
		}
		return []string{l.hashWithSource(window)}
	}
	tags := slices.Concat(hashWindow(0, 1), hashWindow(1, anchorWindowRecords))
	// The window moves back if the first record was deleted, and forward if one was inserted.
	probes := slices.Concat(tags, hashWindow(0, anchorWindowRecords), hashWindow(2, anchorWindowRecords))
	return anchors{tags: tags, probes: probes, contentTag: computeHash(fmt.Appendf(nil, "%q %s", l.config.Shard, records[:min(1, len(records))]))}
}
