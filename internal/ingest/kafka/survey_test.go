package kafka

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/shardstat/shardstat/internal/tools/kafkatest"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func newTestSurveyor(t *testing.T, seeds []string) *surveyor {
	consumer, err := New(Config{Connection: Connection{Brokers: seeds}, Topic: kafkatest.Topic})
	require.NoError(t, err)
	brokers := consumer.newSurveyor()
	t.Cleanup(brokers.closeClients)
	return brokers
}

func TestSurveyNeedsOnlyOneWorkingSeed(t *testing.T) {
	working, closing := kafkatest.Start(t, 1, []kfake.Opt{kfake.NumBrokers(1)}), kafkatest.Start(t, 1, []kfake.Opt{kfake.NumBrokers(1)})
	closing.Control(func(kmsg.Request) (kmsg.Response, error, bool) {
		closing.KeepControl()
		return nil, errors.New("the connection is closed"), true
	})
	ports := clustertest.ReservePorts(t, 2)
	failingSeeds := append(closing.ListenAddrs(), fmt.Sprint("127.0.0.1:", ports[0]), fmt.Sprint("127.0.0.1:", ports[1]))
	for index := range len(failingSeeds) + 1 {
		seeds := slices.Insert(slices.Clone(failingSeeds), index, working.ListenAddrs()[0])
		survey, err := newTestSurveyor(t, seeds).surveyTopic(t.Context())
		require.NoError(t, err)
		require.Equal(t, working.ListenAddrs()[0], survey.leaders[0].address)
	}
}

func TestLeaderEpochCountsOnlyFromKafka24(t *testing.T) {
	for expectedEpoch, versions := range map[int32]*kversion.Versions{unknownEpoch: kversion.V2_3_0(), 1: kversion.V2_4_0()} {
		broker := kafkatest.Start(t, 1, []kfake.Opt{kfake.NumBrokers(1), kfake.MaxVersions(versions)})
		broker.ShufflePartitionLeaders()
		survey, err := newTestSurveyor(t, broker.ListenAddrs()).surveyTopic(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedEpoch, survey.leaders[0].epoch)
	}
}

func TestReplicaThatAlwaysAnswersLateConfirmsItsLeader(t *testing.T) {
	t.Parallel()
	broker := kafkatest.Start(t, 1, []kfake.Opt{kfake.NumBrokers(2)})
	broker.ControlKey(kmsg.Metadata.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		broker.KeepControl()
		if broker.CurrentNode() == 1 {
			broker.SleepControl(func() { time.Sleep(lateAnswerTimeout + time.Second) })
		}
		return nil, nil, false
	})
	brokers := newTestSurveyor(t, broker.ListenAddrs()[:1])
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		survey, err := brokers.surveyTopic(t.Context())
		require.NoError(collect, err)
		require.True(collect, survey.isIdentityConfirmed && survey.leaders[0].isConfirmed)
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
}

func TestSurveyNamesTheLiveBrokersThatAreSilent(t *testing.T) {
	answer := newAnswer(1, 0, 0, 0, 1)
	require.ErrorContains(t, brokerAnswers{"0": answer}.summarize(time.Time{}).getSilenceError(), "brokers [1]")
	require.NoError(t, brokerAnswers{"0": answer, "1": answer}.summarize(time.Time{}).getSilenceError())
}
