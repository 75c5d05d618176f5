package loader

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// A pipe that ends before its first complete record has no fingerprint, and all pipes share a name and an inode. Its incomplete
// load has the length and the hash of its text, the fragment. A later pipe removes it if it begins with a fragment that identifies it.

// fragmentTagFormat holds the length and the hash of a fragment.
const fragmentTagFormat = "fragment:%d:%s"

// getTruncatedPipeTag returns the tag that all such loads of the source have.
func (l *Loader) getTruncatedPipeTag() string { return l.hashWithSource([]byte("truncated pipe")) }

// readTextPrefix returns as many of the first length bytes of the text of view as can be read.
func (in *input) readTextPrefix(view inputView, length int) []byte {
	content, err := in.openText(view, 0)
	if err != nil {
		return nil
	}
	defer content.Close()
	text := make([]byte, length)
	length, _, _ = readAvailable(content, text)
	return text[:length]
}

func (f *fileLoad) listTruncatedPipe(ctx context.Context, view inputView) (err error) {
	if view.start, err = f.file.findContentStart(view); err != nil {
		return err
	}
	// Half of a UTF-16 character is decoded as U+FFFD.
	fragment := bytes.TrimRight(f.file.readTextPrefix(view, headBytes), "\r\n\ufffd")
	return f.listLoadWithoutRecords(ctx, f.hashWithSource(slices.Concat([]byte("fragment "), fragment)),
		f.getTruncatedPipeTag(), fmt.Sprintf(fragmentTagFormat, len(fragment), computeHash(fragment)))
}

// addTruncatedPipes follows chooseLoad, and appends the loads of the earlier attempts at this pipe to f.failedAttempts.
func (f *fileLoad) addTruncatedPipes(ctx context.Context, view inputView) error {
	if f.file.copyDone == nil {
		return nil
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.getTruncatedPipeTag()})
	for _, load := range loads {
		if load.State == client.LoadIncomplete && slices.ContainsFunc(load.Tags, func(tag string) bool {
			length, hash := 0, ""
			_, err := fmt.Sscanf(tag, fragmentTagFormat, &length, &hash)
			return err == nil && length <= headBytes && f.head.isIdentifiedByPrefix(length) && computeHash(f.file.readTextPrefix(view, length)) == hash
		}) {
			f.failedAttempts = append(f.failedAttempts, load)
		}
	}
	return err
}

// isIdentifiedByPrefix reports whether the first length bytes have the whole first row, or minDistinctiveBytes
// of it that include its time and differ from the next rows. Unrelated files share a header, a banner and constant fields.
func (h *head) isIdentifiedByPrefix(length int) bool {
	if !h.banner.precedesRow || len(h.validRecords) == 0 {
		return false
	}
	row, rowBytes := h.validRecords[0], length-h.banner.endOffset
	if rowBytes >= len(bytes.TrimRight(row, "\r\n")) {
		return true
	}
	hasEqualPrefix := func(other []byte) bool { return bytes.HasPrefix(other, row[:rowBytes]) }
	if rowBytes < minDistinctiveBytes || len(h.validRecords) < 2 || slices.ContainsFunc(h.validRecords[1:], hasEqualPrefix) {
		return false
	}
	// The time is within rowBytes if it does not depend on the later digits.
	changed := slices.Clone(row)
	for index, character := range changed[rowBytes:] {
		if character == '1' {
			changed[rowBytes+index] = '2'
		} else if '0' <= character && character <= '9' {
			changed[rowBytes+index] = '1'
		}
	}
	return h.getRecordTime(row) != 0 && h.getRecordTime(changed) == h.getRecordTime(row)
}
