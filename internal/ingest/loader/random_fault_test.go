package loader

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestFollowStoresEachRecordOnceThroughOutagesWithUnfamiliarNames(t *testing.T) {
	// With the seeds 86 and 96, a follower starts during an outage and its first file is then truncated.
	for _, seed := range append(listRange(0, 18), 86, 96) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				cluster, random, directory := &unavailableCluster{fakeCluster: newFakeCluster()}, rand.New(rand.NewPCG(uint64(seed), 1)), t.TempDir()
				require.NoError(t, os.Mkdir(filepath.Join(directory, "old"), 0o700))
				log := &rotatingLog{
					t: t, random: random, path: filepath.Join(directory, "access.log"), isFollowed: func() bool { return false },
					rotatedPrefix: filepath.Join(directory, []string{"old/access.log", "access", "access.log"}[seed%3]),
				}
				log.writeRecords(log.path)
				stop := startFollowerWithConfig(t, Config{Cluster: cluster}, log.path)
				log.interleave = func() {
					switch choice := random.IntN(12); {
					case choice < 4:
						waitForPolls(1 + choice)
					case choice == 4:
						cluster.isDown.Store(!cluster.isDown.Load())
					case choice == 5 && stop != nil:
						stop()
						stop = nil
					case choice == 6 && stop == nil:
						stop = startFollowerWithConfig(t, Config{Cluster: cluster}, log.path)
					}
				}
				for range 6 {
					log.writeRecords(log.path)
					log.interleave()
					log.rotate()
				}
				if cluster.isDown.Store(false); stop == nil {
					stop = startFollowerWithConfig(t, Config{Cluster: cluster}, log.path)
				}
				waitForPolls(10)
				stop()
				require.Equal(t, listRange(0, log.recordCount), cluster.listNumbers("requests"), "states %q", cluster.listOpenStates())
				require.Empty(t, cluster.listOpenStates())
			})
		})
	}
}
