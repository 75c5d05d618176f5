package bucket

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

func TestCopyOfAnObjectOfRelease040IsRefusedWithOtherLineTerminators(t *testing.T) {
	f := newFixture(t, s3test.Start(t), startCluster(t), "terminators")
	f.loadObjectWithoutContentTag("a", formatRecords(1, 10))
	f.putObject("b", strings.ReplaceAll(formatRecords(1, 10), "\n", "\r\n"))
	f.pollOnce(f.newPoller())
	var err error
	if recordCount := f.runQuery("SELECT count(*) FROM %s")[0]; recordCount != "10" {
		err = fmt.Errorf("%s records are stored, expected 10", recordCount)
	}
	knownbug.ExpectFailure(t, "20 records are stored", err)
}
