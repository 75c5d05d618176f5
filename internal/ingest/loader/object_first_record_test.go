package loader

import (
	"testing"

	"github.com/stretchr/testify/require"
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
