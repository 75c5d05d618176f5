package substring

import "slices"

// AppendLowercase appends text with its ASCII letters in lowercase, for a search that ignores their case.
func AppendLowercase(buffer, text []byte) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, len(text))[:start+len(text)]
	if target := buffer[start:]; !maybeCopyLowercase(target, text) {
		for index, character := range text {
			if target[index] = character; character-'A' < 26 {
				target[index] += 'a' - 'A'
			}
		}
	}
	return buffer
}
