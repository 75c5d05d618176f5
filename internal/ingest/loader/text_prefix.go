package loader

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// hashBytes is the length of the part of a SHA-256 that IDs and tags contain.
const hashBytes = 10

func computeHash(data []byte) string {
	sum := sha256.Sum256(data)
	return formatHash(sum[:])
}

func formatHash(sum []byte) string { return hex.EncodeToString(sum[:hashBytes]) }

// textPrefix identifies the first Length bytes of a file's text, under any name and in any encoding.
type textPrefix struct {
	Length uint64 `json:"length"`
	// Hash is the beginning of their SHA-256 in hexadecimal.
	Hash string `json:"hash"`
}

func newTextPrefix(text []byte) textPrefix {
	return textPrefix{Length: uint64(len(text)), Hash: computeHash(text)}
}

func (p textPrefix) formatTag(tagPrefix string) string {
	return fmt.Sprintf("%s%d:%s", tagPrefix, p.Length, p.Hash)
}

// findTextPrefix is the inverse of formatTag. It returns the zero value if no tag begins with tagPrefix.
func findTextPrefix(tags []string, tagPrefix string) (found textPrefix) {
	if _, err := fmt.Sscanf(findTag(tags, tagPrefix), tagPrefix+"%d:%s", &found.Length, &found.Hash); err != nil {
		return textPrefix{}
	}
	return found
}

// findTag returns the first of tags that begins with tagPrefix, or "".
func findTag(tags []string, tagPrefix string) string {
	if index := slices.IndexFunc(tags, func(tag string) bool { return strings.HasPrefix(tag, tagPrefix) }); index >= 0 {
		return tags[index]
	}
	return ""
}

// hashText returns the first maxLength bytes of the text of view, or all of a shorter one. After an error it returns those that were readable.
func (in *input) hashText(view inputView, maxLength uint64) (textPrefix, error) {
	return in.hashTextFrom(view, 0, maxLength)
}

// hashTextFrom is hashText for the text after offset.
func (in *input) hashTextFrom(view inputView, offset, maxLength uint64) (_ textPrefix, err error) {
	if view.start, err = in.findContentStart(view); err != nil {
		return newTextPrefix(nil), err
	}
	if offset == 0 && in.isReleased(maxLength) && maxLength >= in.released.prefix.length {
		tail, released, err := in.openTail(view)
		if err != nil {
			return newTextPrefix(nil), err
		}
		hashed, err := extendHash(released.hash, released.length, tail, maxLength)
		return hashed, errors.Join(err, tail.Close())
	}
	content, err := in.openText(view, offset)
	if err != nil {
		return newTextPrefix(nil), err
	}
	hashed, err := hashContent(content, maxLength)
	return hashed, errors.Join(err, content.Close())
}

func hashContent(content io.Reader, maxLength uint64) (textPrefix, error) {
	return extendHash(sha256.New(), 0, content, maxLength)
}

// extendHash appends content to the hashedBytes that state covers, up to a total of maxLength.
func extendHash(state hash.Hash, hashedBytes uint64, content io.Reader, maxLength uint64) (textPrefix, error) {
	length, err := io.Copy(state, io.LimitReader(content, int64(min(maxLength-hashedBytes, 1<<62))))
	return textPrefix{Length: hashedBytes + uint64(length), Hash: formatHash(state.Sum(nil))}, err
}

// beginsWith reports whether the text of view is known to begin with expected, which must not be zero.
func (in *input) beginsWith(view inputView, expected textPrefix) bool {
	actual, _ := in.hashText(view, expected.Length) // An error leaves actual too short.
	return expected.Hash != "" && actual.Length == expected.Length && strings.HasPrefix(actual.Hash, expected.Hash)
}

// findCheckpoint returns the last checkpoint of load up to maxOffset, or its first. For a malformed digest it returns the zero value.
func findCheckpoint(load client.Load, maxOffset uint64) (found textPrefix) {
	checkpoints, _ := decodeDigest(load.Digest, load.Offset)
	for index, next := range checkpoints {
		if index == 0 || next.offset <= maxOffset {
			found = next.getTextPrefix()
		}
	}
	return found
}

func (c checkpoint) getTextPrefix() textPrefix {
	return textPrefix{Length: c.offset, Hash: hex.EncodeToString([]byte(c.sum[:checkpointSumBytes]))}
}
