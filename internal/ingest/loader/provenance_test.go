package loader

import (
	"fmt"
	"testing"
	"time"
)

// A script cannot set birth times, so the last line is of a second that is about to begin, and the new file is created after it.
func TestLiveFileThatIsRebuiltFromAnArchiveOfAnEarlierSecondIsAGap(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLine("write access.log 0..10")
	runner.runLine("follow access.log")
	runner.runLine("stop")
	lastSecond := time.Now().Truncate(time.Second).Add(time.Second)
	modifier := fmt.Sprint(":at=", lastSecond.Unix()-firstRequestTime.Unix())
	runner.runLine("append access.log 10..15" + modifier)
	runner.runLine("mv access.log access.log.1")
	runner.runLine("compress access.log.1 .gz")
	runner.runLine("age access.log.1.gz 1m")
	const fileClockLag = 100 * time.Millisecond
	time.Sleep(time.Until(lastSecond.Add(time.Second + fileClockLag)))
	runner.runLine("write access.log 14..15" + modifier + " 15..20:ago=-1h")
	runner.runLine("follow access.log")
	runner.runLine("expect 0..15 gap")
}
