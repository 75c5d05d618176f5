package logformat

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math/bits"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// The tokens of RFC 8259. encoding/json is not used for them because it
// allocates per value, and silently replaces invalid text with U+FFFD.

// getByte returns data[offset], or 0 past the end.
func getByte(data []byte, offset int) byte {
	if offset < len(data) {
		return data[offset]
	}
	return 0
}

func isJSONSpace(character byte) bool {
	return character <= ' ' && (character == ' ' || character == '\t' || character == '\r' || character == '\n')
}

func skipSpace(data []byte, offset int) int {
	for offset < len(data) && isJSONSpace(data[offset]) {
		offset++
	}
	return offset
}

// findStringSpecial returns the offset of the first quote, backslash or control
// character at or after offset, or len(data). It tests eight bytes at a time.
func findStringSpecial(data []byte, offset int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; offset+8 <= len(data); offset += 8 {
		word := binary.LittleEndian.Uint64(data[offset:])
		borrows := (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)
		if matches := borrows &^ word & highBits; matches != 0 {
			return offset + bits.TrailingZeros64(matches)/8
		}
	}
	for offset < len(data) && data[offset] >= ' ' && data[offset] != '"' && data[offset] != '\\' {
		offset++
	}
	return min(offset, len(data))
}

// scanString returns the offset after the string that opens at offset, or -1.
func scanString(data []byte, offset int) (end int, hasEscape bool) {
	for offset++; ; offset += 2 {
		offset = findStringSpecial(data, offset)
		switch getByte(data, offset) {
		case '"':
			return offset + 1, hasEscape
		case '\\':
			hasEscape = true
		default:
			return -1, false
		}
	}
}

// scanLiteral returns the offset after the number, true, false or null at offset, or -1.
func scanLiteral(data []byte, offset int) int {
	if getByte(data, offset) > '9' {
		for _, word := range [...]string{"null", "true", "false"} {
			if bytes.HasPrefix(data[offset:], []byte(word)) {
				return offset + len(word)
			}
		}
		return -1
	}
	if getByte(data, offset) == '-' {
		offset++
	}
	digitCount := countDigits(data[offset:])
	if digitCount == 0 || (digitCount > 1 && data[offset] == '0') {
		return -1
	}
	if offset += digitCount; getByte(data, offset) == '.' {
		if digitCount = countDigits(data[offset+1:]); digitCount == 0 {
			return -1
		}
		offset += 1 + digitCount
	}
	if getByte(data, offset)|0x20 != 'e' {
		return offset
	}
	if offset++; getByte(data, offset) == '+' || getByte(data, offset) == '-' {
		offset++
	}
	if digitCount = countDigits(data[offset:]); digitCount == 0 {
		return -1
	}
	return offset + digitCount
}

// skipValue returns the offset after the value at offset, or -1 if data ends
// first. It only matches brackets and quotes, and does not validate.
func skipValue(data []byte, offset int) int {
	for depth := 0; offset < len(data); offset++ {
		switch data[offset] {
		case '"':
			for offset = findStringSpecial(data, offset+1); offset < len(data) && data[offset] != '"'; {
				if data[offset] == '\\' {
					offset++
				}
				offset = findStringSpecial(data, offset+1)
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth <= 0 {
				return offset + 1 + depth
			}
		case ',', '\n':
			if depth == 0 {
				return offset
			}
		}
	}
	return -1
}

// appendUnescaped appends the content of a string. A surrogate without its
// partner becomes three bytes that are not valid UTF-8, like any other invalid text.
func appendUnescaped(buffer, content []byte) (_ []byte, ok bool) {
	for {
		backslash := bytes.IndexByte(content, '\\')
		if backslash < 0 {
			return append(buffer, content...), true
		}
		buffer, content = append(buffer, content[:backslash]...), content[backslash:]
		if index := strings.IndexByte(`"\/bfnrt`, getByte(content, 1)); index >= 0 {
			buffer, content = append(buffer, "\"\\/\b\f\n\r\t"[index]), content[2:]
			continue
		}
		if hasByteEscape(content) {
			buffer, content = append(buffer, content[:byteEscapeLength]...), content[byteEscapeLength:]
			continue
		}
		character := parseUnicodeEscape(content)
		if character < 0 {
			return buffer, false
		}
		if content = content[unicodeEscapeLength:]; !utf16.IsSurrogate(character) {
			buffer = utf8.AppendRune(buffer, character)
		} else if pair := utf16.DecodeRune(character, parseUnicodeEscape(content)); pair != utf8.RuneError {
			buffer, content = utf8.AppendRune(buffer, pair), content[unicodeEscapeLength:]
		} else {
			buffer = append(buffer, 0xed, 0x80|byte(character>>6)&0x3f, 0x80|byte(character)&0x3f)
		}
	}
}

const (
	unicodeEscapeLength = len(`\u0000`)
	byteEscapeLength    = len(`\x00`)
)

// hasByteEscape reports whether text begins with \xNN. That is not JSON, but nginx writes it unless
// log_format has escape=json. It is stored as logged, so that it equals the value from a text log.
func hasByteEscape(text []byte) bool {
	if len(text) < byteEscapeLength || text[1] != 'x' {
		return false
	}
	_, err := hex.Decode(make([]byte, 1), text[2:byteEscapeLength])
	return err == nil
}

// isValidJSON is json.Valid, but also accepts the escapes of hasByteEscape.
func isValidJSON(text []byte) bool {
	// That turns each such escape into \u00NN. Any other occurrence stays as valid or invalid as it is.
	if bytes.Contains(text, []byte(`\x`)) {
		text = bytes.ReplaceAll(text, []byte(`\x`), []byte(`\u00`))
	}
	return json.Valid(text)
}

// parseUnicodeEscape returns the code unit of the \uXXXX at the start of text, or -1.
func parseUnicodeEscape(text []byte) rune {
	if len(text) < unicodeEscapeLength || text[0] != '\\' || text[1] != 'u' {
		return -1
	}
	var unit [2]byte
	if _, err := hex.Decode(unit[:], text[2:unicodeEscapeLength]); err != nil {
		return -1
	}
	return rune(binary.BigEndian.Uint16(unit[:]))
}
