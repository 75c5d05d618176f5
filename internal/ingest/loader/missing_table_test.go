package loader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestObjectThatLackedItsTableIsListed(t *testing.T) {
	t.Parallel()
	pipe := &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, startCluster(t))}}
	require.ErrorContains(t, pipe.loadObjectText(Config{}, billHeader+"a,1\n"), "CREATE TABLE")
	pipe.runLines(createBillTable, "write a.csv header 10..20:bill", "load a.csv")
	require.Equal(t, []string{client.LoadIncomplete}, pipe.listOpenStates())
}

func TestFileThatLackedItsTableIsClearedByAFollowedPipeOrAnObject(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	failFile := func(records string) *releasingPipe {
		pipe := &releasingPipe{scriptRunner: &scriptRunner{fixture: newFixture(t, nodes)}}
		pipe.runLines("write a.csv header "+records, "load a.csv ! CREATE TABLE", createBillTable)
		return pipe
	}
	for _, policy := range []ConflictPolicy{Refuse, LoadAsNew} {
		pipe := failFile("0..10:bill")
		require.NoError(t, pipe.loadObjectText(Config{OnConflict: policy}, pipe.readText(pipe.getPath("a.csv"))))
		pipe.runLine("rows 0..10")
	}
	pipe := failFile("0..2000:bill")
	pipe.runLine("write b.csv header 0..1999:bill")
	require.NoError(t, pipe.loadObjectText(Config{}, pipe.readText(pipe.getPath("b.csv"))))
	pipe.runLine("rows 0..1999 incomplete")

	failFile("0..10:bill").runLines("pipe --follow header 0..5:bill | 5..10:bill", "rows 0..10")
	failFile("0..10:bill").runLines("pipe --follow header 0..5:bill | 5..20:bill", "rows 0..20")
	failFile("0..2000:bill").runLines("pipe --follow --source=other header 0..5:bill | 5..1500:bill | 1500..2100:bill", "rows 0..2100")
	failFile("0..2000:bill").runLines("pipe --follow header 0..1500:bill | 1501..2100:bill", "rows 0..1500 1501..2100 incomplete")
}
