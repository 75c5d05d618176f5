package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/term"
)

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// replaceControls applies escape to each character that could move the cursor, start a terminal command or reorder text.
func replaceControls(text string, escape func(rune) string) string {
	isControl := func(character rune) bool {
		return unicode.IsControl(character) ||
			(character > unicode.MaxLatin1 && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp))
	}
	if !strings.ContainsFunc(text, isControl) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if isControl(character) {
			escaped.WriteString(escape(character))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// escapeText makes text safe for a terminal.
func escapeText(text string) string {
	return replaceControls(text, func(character rune) string { return strings.Trim(strconv.QuoteRuneToASCII(character), "'") })
}

// writeJSON also escapes the control characters that JSON allows and terminals interpret.
func writeJSON(output io.Writer, body any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, replaceControls(string(encoded), func(character rune) string { return fmt.Sprintf(`\u%04x`, character) }))
	return err
}
