package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/rivo/uniseg"
	"golang.org/x/term"

	"github.com/shardstat/shardstat/client"
)

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// replaceControls applies escape to each character that could move the cursor, start a terminal command or reorder text.
func replaceControls(text string, escape func(rune) string) string {
	isControl := func(character rune) bool {
		return unicode.IsControl(character) || (character > unicode.MaxLatin1 && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp))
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

// textTable is a table for people. Its values are escaped, and numbers are aligned right.
type textTable struct {
	isNumeric []bool
	// rows begins with the header.
	rows [][]string
}

func newTextTable(names ...string) *textTable {
	table := &textTable{isNumeric: make([]bool, len(names))}
	header := make([]string, len(names))
	for index, name := range names {
		header[index] = escapeText(name)
	}
	table.rows = [][]string{header}
	return table
}

func newResultTable(columns []client.Column, rows [][]*string) *textTable {
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = column.Name
	}
	table := newTextTable(names...)
	for index, column := range columns {
		table.isNumeric[index] = column.Type != "text" && column.Type != "timestamptz"
	}
	for _, row := range rows {
		values := make([]any, len(row))
		for index, text := range row {
			if values[index] = "NULL"; text != nil {
				values[index] = *text
			}
		}
		table.addRow(values...)
	}
	return table
}

func (t *textTable) addRow(values ...any) {
	row := make([]string, len(values))
	for index, cell := range values {
		switch cell := cell.(type) {
		case int, uint64:
			row[index], t.isNumeric[index] = fmt.Sprint(cell), true
		case time.Time:
			row[index] = cell.UTC().Format(time.RFC3339)
		default:
			row[index] = escapeText(fmt.Sprint(cell))
		}
	}
	t.rows = append(t.rows, row)
}

func (t *textTable) write(output io.Writer) error {
	// One long value must not pad every row of a large result.
	const maxPaddedWidth = 120
	widths := make([]int, len(t.isNumeric))
	for _, row := range t.rows {
		for index, text := range row {
			widths[index] = min(max(widths[index], uniseg.StringWidth(text)), maxPaddedWidth)
		}
	}
	rule := make([]string, len(widths))
	for index, width := range widths {
		rule[index] = strings.Repeat("-", width)
	}
	writer := bufio.NewWriter(output)
	t.writeRow(writer, t.rows[0], widths)
	t.writeRow(writer, rule, widths)
	for _, row := range t.rows[1:] {
		t.writeRow(writer, row, widths)
	}
	return writer.Flush()
}

func (t *textTable) writeRow(writer io.Writer, row []string, widths []int) {
	for index, text := range row {
		padding := strings.Repeat(" ", max(0, widths[index]-uniseg.StringWidth(text)))
		isLast := index == len(row)-1
		switch {
		case t.isNumeric[index]:
			text = padding + text
		case !isLast:
			text += padding
		}
		if isLast {
			fmt.Fprintln(writer, text)
		} else {
			fmt.Fprint(writer, text, "  ")
		}
	}
}

// writeCSV writes NULL as an empty field and the empty text as "". Unless isRaw,
// a text that a spreadsheet would evaluate gets a leading apostrophe.
func writeCSV(output io.Writer, result *client.QueryResponse, isRaw bool) error {
	writer, isForTerminal := bufio.NewWriter(output), isTerminal(output)
	formatText := func(text string) string {
		if trimmed := strings.TrimLeft(text, " "); !isRaw && trimmed != "" && strings.ContainsAny(trimmed[:1], "=+-@\t\r\n") {
			text = "'" + text
		}
		if isForTerminal {
			text = escapeText(text)
		}
		// Spreadsheets also split at semicolons and tabs, depending on the locale.
		if text == "" || strings.ContainsAny(text, "\",;\t\r\n") {
			return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
		return text
	}
	fields := make([]string, len(result.Columns))
	for index, column := range result.Columns {
		fields[index] = formatText(column.Name)
	}
	fmt.Fprintln(writer, strings.Join(fields, ","))
	for _, row := range result.Rows {
		for index, text := range row {
			switch {
			case text == nil:
				fields[index] = ""
			case result.Columns[index].Type == "text":
				fields[index] = formatText(*text)
			default:
				fields[index] = *text
			}
		}
		fmt.Fprintln(writer, strings.Join(fields, ","))
	}
	return writer.Flush()
}
