//go:build !purego

package substring

import "golang.org/x/sys/cpu"

const (
	vectorBytes = 32
	// maxNeedleBytes bounds the time that each false candidate takes.
	maxNeedleBytes = 64
)

// maybeFindCandidate returns the first offset at which the first, the middle and the last byte of needle agree with text, or -1.
func maybeFindCandidate(text, needle []byte) (offset int, isSupported bool) {
	offsetCount := len(text) - len(needle) + 1
	if !cpu.X86.HasAVX2 || offsetCount < vectorBytes || len(needle) == 0 || len(needle) > maxNeedleBytes {
		return 0, false
	}
	return findCandidateAVX2(&text[0], offsetCount, &needle[0], len(needle)/2, len(needle)-1), true
}

//go:noescape
func findCandidateAVX2(text *byte, offsetCount int, needle *byte, middle, last int) int

// maybeCopyLowercase requires that target has the length of text.
func maybeCopyLowercase(target, text []byte) (isSupported bool) {
	if isSupported = cpu.X86.HasAVX2 && len(text) >= vectorBytes; isSupported {
		copyLowercaseAVX2(&target[0], &text[0], len(text))
	}
	return isSupported
}

//go:noescape
func copyLowercaseAVX2(target, text *byte, length int)
