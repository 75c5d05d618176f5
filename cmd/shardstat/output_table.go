package main

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/rivo/uniseg"

	"github.com/shardstat/shardstat/client"
)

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
		table.isNumeric[index] = slices.Contains([]string{"smallint", "integer", "bigint", "numeric", "real", "double precision"}, column.Type)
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
