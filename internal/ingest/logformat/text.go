package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

var errInvalidText = errors.New("is not valid UTF-8, or contains NUL; convert the input to UTF-8")

// isValidText reports whether PostgreSQL clients and JSON can represent text unchanged.
func isValidText(text []byte) bool { return value.IsValidText(text) }

// appendEscapedText appends text with NUL and each byte that is not UTF-8 written as \xNN, as nginx does.
func appendEscapedText(buffer, text []byte) []byte {
	for len(text) > 0 {
		character, length := utf8.DecodeRune(text)
		if character == 0 || (character == utf8.RuneError && length == 1) {
			buffer = fmt.Appendf(buffer, `\x%02X`, text[0])
		} else {
			buffer = append(buffer, text[:length]...)
		}
		text = text[length:]
	}
	return buffer
}

// makeStorable escapes text and truncates it to the limit of a text value.
func makeStorable(text []byte) string {
	if len(text) <= batch.MaxTextBytes && isValidText(text) {
		return string(text)
	}
	escaped := appendEscapedText(nil, text[:min(len(text), batch.MaxTextBytes)])
	return strings.ToValidUTF8(string(escaped[:min(len(escaped), batch.MaxTextBytes)]), "")
}

// quoteExcerpt quotes the start of text for an error message.
func quoteExcerpt[Text string | []byte](text Text) string {
	const maxExcerptBytes = 100
	if len(text) > maxExcerptBytes {
		return strconv.Quote(string(text[:maxExcerptBytes])) + "..."
	}
	return strconv.Quote(string(text))
}

// findLine is findRecord for the formats whose records are the lines that are not blank.
func findLine(data []byte, newline byte, isFinal bool) (start, end int) {
	for start < len(data) {
		length := bytes.IndexByte(data[start:], newline) + 1
		if length == 0 {
			if !isFinal {
				break
			}
			length = len(data) - start
		}
		if line := data[start : start+length]; line[0] > ' ' || len(bytes.Trim(line, " \r\n")) > 0 {
			return start, start + length
		}
		start += length
	}
	return 0, 0
}

func trimTerminator(line []byte) []byte {
	for len(line) > 0 && (line[len(line)-1] == '\n' || line[len(line)-1] == '\r') {
		line = line[:len(line)-1]
	}
	return line
}
