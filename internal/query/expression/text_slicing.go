package expression

import (
	"encoding/binary"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/substring"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (l library) addTextSlicing() {
	text, integer := value.Text, value.Integer
	l.addTotalFunction("substr substring", signature{text, integer, text}, func(arguments []Datum) Datum {
		return newText(arguments[0].Text[findOffset(arguments[0].Text, arguments[1].Number-1):])
	})
	l.addFunction("substr substring", signature{text, integer, integer, text}, func(arguments []Datum) (Datum, error) {
		whole, start, length := arguments[0].Text, arguments[1].Number-1, arguments[2].Number
		if length < 0 {
			return Datum{}, newInvalidError("negative substring length %d is not allowed", length)
		}
		return newText(whole[findOffset(whole, start):findOffset(whole, start+length)]), nil
	})
	l.addTotalFunction("left", signature{text, integer, text}, func(arguments []Datum) Datum {
		whole, count := arguments[0].Text, arguments[1].Number
		if count < 0 {
			count += int64(countCharacters(whole))
		}
		return newText(whole[:findOffset(whole, count)])
	})
	l.addTotalFunction("right", signature{text, integer, text}, func(arguments []Datum) Datum {
		whole, skippedCount := arguments[0].Text, -arguments[1].Number
		if arguments[1].Number == math.MinInt32 { // Its negation overflows in PostgreSQL.
			skippedCount = 0
		} else if skippedCount <= 0 {
			skippedCount += int64(countCharacters(whole))
		}
		return newText(whole[findOffset(whole, skippedCount):])
	})
	l.addFunction("split_part", signature{text, text, integer, text}, findField)
	for _, types := range []signature{{text, integer, text}, {text, integer, text, text}} {
		l.addFactory("lpad rpad", types, 0, newPadder)
	}
	l.addFactory("string_to_array", signature{text, text, text.GetArrayType()}, neverFails|acceptsNull, newTotalFactory(splitText))
}

// splitText is string_to_array. A NULL delimiter separates all characters, and an empty one none.
func splitText(arguments []Datum) Datum {
	switch {
	case !arguments[0].Valid:
		return Datum{}
	case arguments[0].Text == "":
		return newTextArray(nil)
	case !arguments[1].Valid:
		return newTextArray(strings.Split(arguments[0].Text, ""))
	case arguments[1].Text == "":
		return newTextArray([]string{arguments[0].Text})
	}
	return newTextArray(splitAtDelimiter(arguments[0].Text, arguments[1].Text))
}

// cutText is strings.Cut in linear time, also for a long delimiter.
func cutText(text, delimiter string) (before, after string, found bool) {
	if offset := substring.FindIndex(viewBytes(text), viewBytes(delimiter)); offset >= 0 {
		return text[:offset], text[offset+len(delimiter):], true
	}
	return text, "", false
}

// splitAtDelimiter is strings.Split in linear time, for a delimiter that is not empty.
func splitAtDelimiter(text, delimiter string) (fields []string) {
	for hasMore := true; hasMore; {
		var field string
		field, text, hasMore = cutText(text, delimiter)
		fields = append(fields, field)
	}
	return fields
}

func newTextArray(texts []string) Datum {
	elements := make([]value.Value, len(texts))
	for index, text := range texts {
		elements[index] = value.NewText(text)
	}
	return newText(value.NewArrayKey(elements))
}

// skipASCIIWords returns the length of the leading words of text that have only ASCII characters.
func skipASCIIWords(text string) (length int) {
	const wordBytes, highBits = 8, 0x8080808080808080
	for rest := viewBytes(text); len(rest) >= wordBytes && binary.LittleEndian.Uint64(rest)&highBits == 0; rest = rest[wordBytes:] {
		length += wordBytes
	}
	return length
}

// countCharacters is utf8.RuneCountInString, which takes five times as long for a URL.
func countCharacters(text string) int {
	length := skipASCIIWords(text)
	return length + utf8.RuneCountInString(text[length:])
}

// findOffset returns the number of bytes in the first characterCount characters of text.
func findOffset(text string, characterCount int64) int {
	start := skipASCIIWords(text[:min(max(characterCount, 0), int64(len(text)))])
	characterCount -= int64(start)
	for offset := range text[start:] {
		if characterCount--; characterCount < 0 {
			return start + offset
		}
	}
	return len(text)
}

// findField is split_part. A negative position counts from the end.
func findField(arguments []Datum) (Datum, error) {
	rest, delimiter, position := arguments[0].Text, arguments[1].Text, arguments[2].Number
	switch {
	case position == 0:
		return Datum{}, newInvalidError("the field position of split_part must not be zero")
	case delimiter == "" && (position == 1 || position == -1):
		return arguments[0], nil
	case delimiter == "":
		return newText(""), nil
	case position < 0:
		position += int64(len(splitAtDelimiter(rest, delimiter))) + 1
	}
	field := ""
	for hasMore := true; position > 0; position-- {
		if !hasMore {
			return newText(""), nil
		}
		field, rest, hasMore = cutText(rest, delimiter)
	}
	return newText(field), nil
}

func newPadder(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		whole, length, fill := arguments[0].Text, arguments[1].Number, " "
		if len(arguments) == 3 {
			fill = arguments[2].Text
		}
		missingCount := length - int64(countCharacters(whole))
		if missingCount <= 0 || fill == "" {
			return newText(whole[:findOffset(whole, length)]), nil
		}
		repeated, err := repeatText(fill, missingCount/int64(countCharacters(fill))+1)
		padding := repeated.Text[:findOffset(repeated.Text, missingCount)]
		if site.Function == "lpad" {
			return newText(padding + whole), err
		}
		return newText(whole + padding), err
	}
}
