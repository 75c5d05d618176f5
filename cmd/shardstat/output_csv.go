package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"github.com/shardstat/shardstat/client"
)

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
