package weightbound

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test reads the workers' counts from the first table of the example, and computes the rows of the other tables.
func TestExampleOfTheManualHasTheBoundsOfList(t *testing.T) {
	const workerCount, keyCount, maxEntryCount = 3, 6, 3
	page, err := os.ReadFile("../../../docs/internals/top-k.md")
	require.NoError(t, err)
	requireRow := func(label string, numbers ...uint64) {
		row := "| " + label + " |"
		for _, number := range numbers {
			row += strings.Replace(fmt.Sprintf(" %d |", number), " 0 |", " |", 1)
		}
		require.Contains(t, string(page), row+"\n")
	}

	// The last element of a row is the residual.
	var merged, upperBounds, totals [keyCount + 1]uint64
	rows := regexp.MustCompile(`(?m)^\| (w\d) \|(.*)\|$`).FindAllStringSubmatch(string(page), workerCount)
	require.Len(t, rows, workerCount)
	for _, row := range rows {
		var list List[int]
		for keyIndex, cell := range strings.Split(row[2], "|") {
			count, err := strconv.ParseUint(strings.TrimSpace(cell), 10, 64)
			require.NoError(t, err)
			if totals[keyIndex] += count; count > 0 {
				list.Entries = append(list.Entries, Entry[int]{keyIndex, count})
			}
		}
		list.Shorten(0, maxEntryCount, new([]uint64))
		report := [keyCount + 1]uint64{keyCount: list.Residual}
		for _, entry := range list.Entries {
			report[entry.Item] = entry.Excess
		}
		requireRow(row[1], report[:]...)
		for index, number := range report {
			merged[index] += number
		}
	}
	for keyIndex := range keyCount {
		upperBounds[keyIndex] = Entry[int]{keyIndex, merged[keyIndex]}.GetUpperBound(merged[keyCount])
	}
	requireRow("Merged", merged[:]...)
	requireRow("Upper bound", upperBounds[:]...)
	requireRow("Total", totals[:3]...)
}
