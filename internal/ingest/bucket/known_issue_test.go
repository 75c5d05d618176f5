package bucket

import (
	"fmt"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

func TestRetractedObjectStaysOutAfterARename(t *testing.T) {
	f := newFixture(t, s3test.Start(t), startCluster(t), "renamed")
	f.putObject("a", formatRecords(1, 10))
	f.loadObjects()
	f.retractLoad(f.listLoads()[0])
	f.putObject("b", formatRecords(1, 10))
	require.NoError(t, f.s3Client.RemoveObject(t.Context(), f.bucket, "renamed/a", minio.RemoveObjectOptions{}))
	f.pollOnce(f.newPoller())
	var err error
	if recordCount := f.runQuery("SELECT count(*) FROM %s")[0]; recordCount != "0" {
		err = fmt.Errorf("%s retracted records are stored again", recordCount)
	}
	knownbug.ExpectFailure(t, "10 retracted records are stored again", err)
}
