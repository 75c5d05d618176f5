package value

import (
	"bytes"
	"unicode/utf8"
)

// IsValidText reports whether PostgreSQL clients and JSON can represent text unchanged: it is UTF-8 without a NUL.
func IsValidText(text []byte) bool { return utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 }
