//go:build !amd64 || purego

package substring

func maybeFindCandidate(_, _ []byte) (offset int, isSupported bool) { return 0, false }

func maybeCopyLowercase(_, _ []byte) (isSupported bool) { return false }
