package loader

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const createBillTable = "sql CREATE TABLE TABLE_NAME (customer text, response_bytes bigint)"

func TestTextOfACSVFieldWithAStrayQuoteGivesNoRowInAnyChunk(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLine(createBillTable)
	for _, terminator := range []string{"\n", ""} {
		text := billHeader + "a,1\n\"a \"b\"\ntext,2\ntext,3\nc\",4" + terminator
		runner.overwriteText(runner.getPath("a.csv"), text)
		for chunkBytes := 1; chunkBytes < len(text); chunkBytes += 3 {
			runner.runLine(fmt.Sprintf("load --quarantine --chunk=%d --source=%d%q a.csv ! line 3: a field has text after", chunkBytes, chunkBytes, terminator))
		}
	}
	require.Subset(t, []int{1}, runner.listNumbers(runner.table, "response_bytes"))
}

// The lookahead of some chunks ends within one of the long fields, which begin like the end of a field.
func TestStrayQuoteInOneLineOfCSVCostsOnlyThatLineInAnyChunk(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for _, chunkBytes := range []int{1, 10 << 10, 0} {
		runner := &scriptRunner{fixture: newFixture(t, nodes)}
		terms := `header "a,0\n" "\"5\" disk\",99\n"`
		for number := 1; number < 24; number++ {
			terms += fmt.Sprintf(` "\"," "%s"*600 "\",%d\n"`, strings.Repeat("a", 99)+`\n`, number)
		}
		runner.runLines(createBillTable, "write a.csv "+terms, fmt.Sprintf("load --quarantine --chunk=%d a.csv", chunkBytes), "rows 0..24", "rejects 3")
	}
}
