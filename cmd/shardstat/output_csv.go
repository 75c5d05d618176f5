package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/model/value"
)

// writeCSV writes NULL as an empty field and the empty text as "". Unless isRaw,
// a text that a spreadsheet would evaluate gets a leading apostrophe.
func writeCSV(output io.Writer, result *client.QueryResponse, isRaw bool) error {
	writer, isForTerminal := bufio.NewWriter(output), isTerminal(output)
	formatField := func(text string, isGuarded bool) string {
		if text = string(tablefile.AppendCSVField(nil, text, isGuarded && !isRaw)); isForTerminal {
			return escapeText(text)
		}
		return text
	}
	fields := make([]string, len(result.Columns))
	for index, column := range result.Columns {
		fields[index] = formatField(column.Name, true)
	}
	fmt.Fprintln(writer, strings.Join(fields, ","))
	for _, row := range result.Rows {
		for index, text := range row {
			if fields[index] = ""; text != nil {
				columnType, _ := value.FindType(result.Columns[index].Type)
				fields[index] = formatField(*text, tablefile.IsGuardedType(columnType))
			}
		}
		fmt.Fprintln(writer, strings.Join(fields, ","))
	}
	return writer.Flush()
}
