package value

import (
	"math"
	"strings"
)

// In the key of an array, an element is nullElement, or validElement followed by
// its key and elementEnd. Zero bytes are escaped, so arrays sort element by element.
const (
	validElement = "\x01"
	nullElement  = "\x02"
	elementEnd   = "\x00\x01"
	escapedZero  = "\x00\x02"
)

// CountArrayKeyBytes returns the length of NewArrayKey(elements). It stops counting above maxBytes.
func CountArrayKeyBytes(elements []Value, maxBytes int) (byteCount int) {
	for _, element := range elements {
		if byteCount += len(nullElement); element.Valid && byteCount <= maxBytes {
			byteCount += len(element.Key) + strings.Count(string(element.Key), "\x00") + len(elementEnd)
		}
	}
	return byteCount
}

// NewArrayKey returns the key of an array.
func NewArrayKey(elements []Value) Key {
	var key strings.Builder
	key.Grow(CountArrayKeyBytes(elements, math.MaxInt))
	for _, element := range elements {
		if element.Valid {
			key.WriteString(validElement + strings.ReplaceAll(string(element.Key), "\x00", escapedZero) + elementEnd)
		} else {
			key.WriteString(nullElement)
		}
	}
	return Key(key.String())
}

// ListElements is the inverse of NewArrayKey.
func (k Key) ListElements() (elements []Value) {
	for rest := string(k); rest != ""; {
		var element Value
		isValid := rest[:1] == validElement
		if rest = rest[1:]; isValid {
			var escaped string
			escaped, rest, _ = strings.Cut(rest, elementEnd)
			element = NewText(strings.ReplaceAll(escaped, escapedZero, "\x00"))
		}
		elements = append(elements, element)
	}
	return elements
}

// CountValidElements returns the number of the elements of an array that are not NULL.
func (k Key) CountValidElements() int { return strings.Count(string(k), elementEnd) }

var elementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func formatArray(elements []Value, formatElement func(Key) string) string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		text := "NULL"
		if element.Valid {
			if text = formatElement(element.Key); text == "" || strings.EqualFold(text, "NULL") || strings.ContainsAny(text, "{},\"\\ \t\n\r\v\f") {
				text = `"` + elementEscaper.Replace(text) + `"`
			}
		}
		texts[index] = text
	}
	return "{" + strings.Join(texts, ",") + "}"
}
