package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestSnapshotKeepsItsTableAfterAnUndropOfAnEarlierRelease(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[*catalog.Table](f, &CreateTable{Name: "staging", Columns: testColumns})
	taken := f.takeSnapshot()
	expected := f.readTables(taken)[testTable].id
	for _, command := range []Command{&DropTable{Name: testTable}, &DropTable{Name: "staging"}, &RestoreTable{Name: "staging", NewName: testTable}} {
		require.NoError(t, f.applyVersion2(0, command).err)
	}
	var err error
	if actual, isReadable := f.readTables(taken)[testTable]; isReadable && actual.id != expected {
		err = fmt.Errorf("the snapshot reads table %d instead of %d", actual.id, expected)
	}
	knownbug.ExpectFailure(t, "the snapshot reads table", err)
}
