package loader

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// The added column makes the first record valid, as a later parser can.
func TestObjectIsRefusedIfItsFileWasLoadedWithoutItsFirstRecord(t *testing.T) {
	t.Parallel()
	pipe := &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, startCluster(t))}}
	pipe.runLines("sql CREATE TABLE TABLE_NAME (response_bytes bigint)", `write a.csv "{\"response_bytes\":0,\"other\":1}\n{\"response_bytes\":1}\n"`,
		"load --format=ndjson --quarantine a.csv", "sql ALTER TABLE TABLE_NAME ADD COLUMN other bigint")
	config := Config{Format: "ndjson"}
	require.ErrorIs(t, pipe.loadObjectText(config, pipe.readText(pipe.getPath("a.csv"))), ErrCopiedObject)
	require.NoError(t, pipe.loadObjectText(config, "{\"response_bytes\":0,\"other\":1}\n{\"response_bytes\":2}\n"))
	pipe.runLine("rows 0..3")
}

// loadWithRejectedRecords loads a file of banner and four records, of which the first rejectedCount become valid only after the load.
func loadWithRejectedRecords(t *testing.T, nodes *testCluster, banner string, rejectedCount int) (pipe *releasingPipe, text string) {
	text = banner
	for number := range 4 {
		otherField := ""
		if number < rejectedCount {
			otherField = `,"other":1`
		}
		text += fmt.Sprintf("{\"response_bytes\":%d%s}\n", number, otherField)
	}
	pipe = &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, nodes)}}
	pipe.overwriteText(pipe.getPath("a.log"), text)
	pipe.runLines("sql CREATE TABLE TABLE_NAME (response_bytes bigint)", "load --format=ndjson --quarantine a.log",
		"sql ALTER TABLE TABLE_NAME ADD COLUMN other bigint")
	return pipe, text
}

var quarantiningConfig = Config{Format: logformat.NDJSON, Options: logformat.Options{Quarantine: true}}

func TestObjectThatHasEveryRowOfAFileIsRefusedInAnyEncoding(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for _, banner := range []string{"", "truncated\n"} {
		for rejectedCount := range 2 {
			pipe, text := loadWithRejectedRecords(t, nodes, banner, rejectedCount)
			text += "{\"response_bytes\":4}\n"
			for _, copied := range []string{text, byteOrderMark + text, strings.ReplaceAll(text, "\n", "\r\n"), strings.ReplaceAll(text, "\n", "\r")} {
				err := pipe.loadObjectText(quarantiningConfig, copied)
				require.True(t, IsRefusal(err), "expected a refusal of %q, got %v", copied, err)
			}
			pipe.runLines("accept", fmt.Sprintf("rows %d..4", rejectedCount))
		}
	}
}

func TestObjectIsRefusedIfItsFileWasLoadedWithoutItsFirstTwoRows(t *testing.T) {
	t.Parallel()
	pipe, text := loadWithRejectedRecords(t, startCluster(t), "truncated\n", 2)
	if err := pipe.loadObjectText(quarantiningConfig, text); !IsRefusal(err) {
		require.NoError(t, err)
	}
	pipe.runLine("accept")
	knownbug.ExpectFailure(t, "6 records are stored", pipe.checkRows(2))
}

func TestObjectIsRefusedIfItsFileEndsItsLinesWithCR(t *testing.T) {
	t.Parallel()
	pipe := &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, startCluster(t))}}
	const text = billHeader + "a,invalid\na,0\na,1\n" // After a bad record, only the tag of the first row finds the file.
	pipe.overwriteText(pipe.getPath("a.csv"), strings.ReplaceAll(text, "\n", "\r"))
	pipe.runLines(createBillTable, "load --quarantine a.csv")
	require.ErrorIs(t, pipe.loadObjectText(Config{Options: quarantiningConfig.Options}, text), ErrCopiedObject)
}
