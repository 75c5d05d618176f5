package logformat

import (
	"bytes"
	"slices"
)

// CanonicalizeHost returns the spelling of host that the log formats store: ASCII letters in lower case, without
// a port and without trailing dots. An IPv6 address keeps its brackets, or its lack of them. It is idempotent.
func CanonicalizeHost(host string) string {
	return string(canonicalizeHost([]byte(host)))
}

// canonicalizeHost does not modify host, and allocates only if it has an upper-case letter.
func canonicalizeHost(host []byte) []byte {
	name := bytes.TrimRight(host, ".")
	colon := bytes.LastIndexByte(name, ':')
	if colon > 0 && countDigits(name[colon+1:]) == len(name)-colon-1 && (name[colon-1] == ']' || bytes.IndexByte(name, ':') == colon) {
		if withoutPort := bytes.TrimRight(name[:colon], "."); len(withoutPort) > 0 {
			name = withoutPort
		}
	}
	if len(name) == 0 {
		return host
	}
	if !slices.ContainsFunc(name, isUpperCase) {
		return name
	}
	name = slices.Clone(name)
	for index, character := range name {
		if isUpperCase(character) {
			name[index] = character | 0x20
		}
	}
	return name
}

func isUpperCase(character byte) bool { return character-'A' < 26 }
