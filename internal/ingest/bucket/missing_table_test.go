package bucket

import (
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/storage/objectstore"
)

// failObjectsWithoutTable loads three objects twice while the table is missing, and then creates the table.
func (f *fixture) failObjectsWithoutTable() {
	f.runQuery("DROP TABLE %s")
	for index, name := range []string{"a/1", "b/1", "c/1"} {
		f.putObject(name, formatRecords(index+1, index+1))
	}
	for range 2 {
		f.checkLoadFails("CREATE TABLE")
	}
	f.runQuery("CREATE TABLE %s (id bigint)")
}

func checkObjectsThatLackedTheirTable(f *fixture) {
	f.failObjectsWithoutTable()
	for _, directory := range []string{"a/", "b/", "c/"} {
		poller := f.newPoller()
		var err error
		poller.Prefix, err = objectstore.OpenPrefix("s3://" + f.bucket + "/" + f.table + "/" + directory)
		require.NoError(f, err)
		require.NoError(f, poller.LoadOnce(f.Context()))
		require.Contains(f, f.checkUnfinishedStates(client.LoadIncomplete)[0].Name, "/a/1 to "+f.table+"/c/1")
	}
	f.loadObjects(enableQuarantine)
	f.checkIDs(f, 1, 3)
	f.checkUnfinishedStates()
}

func checkDeletedObjectThatLackedItsTable(f *fixture) {
	f.failObjectsWithoutTable()
	require.NoError(f, f.s3Client.RemoveObject(f.Context(), f.bucket, f.table+"/c/1", minio.RemoveObjectOptions{}))
	f.loadObjects()
	f.checkIDs(f, 1, 2)
	f.checkUnfinishedStates(client.LoadIncomplete)
}

func checkRerunAfterCreateTable(f *fixture) {
	f.failObjectsWithoutTable()
	f.loadObjects()
	f.checkIDs(f, 1, 3)
	f.checkUnfinishedStates()
}
