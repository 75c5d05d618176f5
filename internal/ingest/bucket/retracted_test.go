package bucket

import (
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

const retractedNotice = "the object has the content of the retracted load"

func checkRetractedObjectAfterRename(f *fixture) {
	f.putObject("a", formatRecords(1, 10))
	f.loadObjects()
	f.retractLoad(f.listLoads()[0])
	f.putObject("b", formatRecords(1, 10))
	require.NoError(f, f.s3Client.RemoveObject(f.Context(), f.bucket, f.table+"/a", minio.RemoveObjectOptions{}))
	for range 2 {
		f.checkLoadFails(retractedNotice)
		f.checkUnfinishedStates(client.LoadIncomplete)
		require.Equal(f, []string{"0"}, f.runQuery("SELECT count(*) FROM %s"))
	}
	f.loadObjects(enableRereading)
	f.checkIDs(f, 1, 10)
	f.checkUnfinishedStates()
}

// loadObjectWithoutContentTag returns a load like those of release 0.4.0. The table must have no other.
func (f *fixture) loadObjectWithoutContentTag(name, content string) client.Load {
	f.putObject(name, content)
	f.loadObjects()
	load := f.listLoads()[0]
	load.Tags = slices.DeleteFunc(load.Tags, loadtag.IsObjectContentTag)
	require.NoError(f, loader.SetAttributes(f.Context(), f.api, f.table, load, load.LoadAttributes))
	return load
}

func checkCopyOfRetractedObjectOfEarlierRelease(f *fixture) {
	f.retractLoad(f.loadObjectWithoutContentTag("a", formatRecords(1, 10)))
	f.putObject("b", formatRecords(1, 10))
	f.putObject("c", formatRecords(11, 20))
	f.checkLoadFails(retractedNotice)
	f.acceptIncompleteLoad()
	f.loadObjects()
	f.checkIDs(f, 11, 20)
}

func checkRereadingOfAcceptedCopy(f *fixture) {
	f.putObject("a", formatRecords(1, 10))
	f.loadObjects()
	f.retractLoad(f.listLoads()[0])
	f.putObject("b", formatRecords(1, 10))
	require.NoError(f, f.s3Client.RemoveObject(f.Context(), f.bucket, f.table+"/a", minio.RemoveObjectOptions{}))
	f.checkLoadFails("only after retract --load of the accepted load")
	f.acceptIncompleteLoad()
	f.retractLoad(f.listLoads()[0])
	f.loadObjects(enableRereading)
	f.checkIDs(f, 1, 10)
	f.checkUnfinishedStates()
}

// The first version was replaced, and only its replacement was retracted.
func checkCopyOfVersionBeforeRetractedOne(f *fixture) {
	for _, firstID := range []int{1, 11} {
		f.putObject("a", formatRecords(firstID, firstID+9))
		f.loadObjects(enableReplace)
	}
	f.retractLoad(f.listLoads()[0])
	f.putObject("b", formatRecords(1, 10))
	f.loadObjects()
	f.checkIDs(f, 1, 10)
}

func checkCopyWithOtherLineTerminators(f *fixture) {
	text := formatRecords(1, 300)
	f.putObject("a", text)
	f.loadObjects()
	for _, copied := range []string{"\ufeff" + text, strings.ReplaceAll(text, "\n", "\r\n"), strings.TrimSpace(text), strings.ReplaceAll(text, "\n", "\n\n")} {
		f.putObject("b", copied)
		f.checkLoadFails(copyNotice)
		f.checkIDs(f, 1, 300)
	}
}

func checkCopyOfFileWithOtherLineTerminators(f *fixture) {
	text := "id\n1\n2\n3\n"
	require.NoError(f, f.loadFile("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")))
	f.putObject("a", text)
	f.checkLoadFails(copyNotice)
	f.checkIDs(f, 1, 3)
}
