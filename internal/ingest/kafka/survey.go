package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// A broker that has lost its link to the controller goes on answering with its last metadata, and
// a deposed leader with its last log. So no single answer is trusted: a survey asks all brokers.

const (
	// lateAnswerTimeout is how long a survey waits for the other brokers after an answer, unless one of them is in surveyor.slowAddresses.
	lateAnswerTimeout = 2 * time.Second
	// metadataTimeout ends a request. It may outlast its survey, so that a slow connection is ready for the next one.
	metadataTimeout = 20 * time.Second
)

// topicSurvey is what the brokers have said about the topic since startTime.
type topicSurvey struct {
	topicIdentity
	// isIdentityConfirmed is set if each broker that is listed as alive has reported topicIdentity.
	isIdentityConfirmed bool
	leaders             map[int32]partitionLeader
	errorByAddress      map[string]error
	// silentAddresses has the brokers that are listed as alive, and have not answered.
	silentAddresses []string
	startTime       time.Time
}

// getLeaderError returns the reason why partition has no leader, or why the request to its leader has failed.
func (s *topicSurvey) getLeaderError(partition int32) error {
	address := s.leaders[partition].address
	if address == "" {
		return kerr.LeaderNotAvailable
	}
	return s.errorByAddress[address]
}

// getSilenceError returns nil if all live brokers have answered.
func (s *topicSurvey) getSilenceError() error {
	if len(s.silentAddresses) == 0 {
		return nil
	}
	return fmt.Errorf("no metadata from the live brokers %v, so no partition with a replica there counts as caught up", s.silentAddresses)
}

// partitionLeader is the leader with the highest epoch that any broker has reported.
type partitionLeader struct {
	// address is empty if the partition has no leader.
	address string
	epoch   int32
	// isConfirmed is set if each replica that is listed as alive has answered, and none has another leader in this epoch.
	isConfirmed bool
}

// surveyor runs one survey at a time. It is safe for concurrent use.
type surveyor struct {
	topic     string
	seeds     []string
	newClient func(addresses []string, options ...kgo.Opt) (*kgo.Client, error)
	latest    atomic.Pointer[topicSurvey]
	surveys   *sharedCall[*topicSurvey]
	// slowAddresses has the brokers whose last request has succeeded after lateAnswerTimeout. No survey that leaves one out could confirm a leader.
	slowAddresses sync.Map
	// clientByAddress belongs to the survey that is running.
	clientByAddress map[string]*kgo.Client
}

func (c *Consumer) newSurveyor() *surveyor {
	s := &surveyor{topic: c.Topic, seeds: c.Connection.Brokers, newClient: c.newKafkaClient, clientByAddress: map[string]*kgo.Client{}}
	s.surveys = newSharedCall(s.runSurvey)
	return s
}

// closeClients must not be called during a survey.
func (s *surveyor) closeClients() {
	for _, connection := range s.clientByAddress {
		connection.Close()
	}
}

// surveyTopic returns a survey that has begun after the call. Concurrent calls share one.
func (s *surveyor) surveyTopic(ctx context.Context) (*topicSurvey, error) {
	return s.surveys.fetchResult(ctx)
}

func (s *surveyor) runSurvey(ctx context.Context) (*topicSurvey, error) {
	startTime := time.Now()
	errorByAddress := map[string]error{}
	answers, err := s.collectAnswers(ctx, errorByAddress)
	if err != nil {
		return nil, err
	}
	s.closeUnlistedClients(answers)
	survey := answers.summarize(startTime)
	survey.errorByAddress = errorByAddress
	s.latest.Store(survey)
	return survey, nil
}

// brokerReply is the result of one metadata request.
type brokerReply struct {
	address  string
	metadata *topicMetadata
	err      error
}

// collectAnswers asks the seeds, the brokers of the last survey, and each broker that an answer lists. It fills errorByAddress, and fails if none answers.
func (s *surveyor) collectAnswers(ctx context.Context, errorByAddress map[string]error) (brokerAnswers, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, isAsked, replies := brokerAnswers{}, map[string]bool{}, make(chan brokerReply)
	askBrokers := func(addresses []string) {
		for _, address := range addresses {
			if !isAsked[address] {
				isAsked[address] = true
				if err := s.startRequest(ctx, address, replies); err != nil {
					errorByAddress[address] = err
				}
			}
		}
	}
	askBrokers(slices.Concat(s.seeds, slices.Collect(maps.Keys(s.clientByAddress))))
	isSlowAndPending := func(address string) bool {
		_, isSlow := s.slowAddresses.Load(address)
		return isSlow && answers[address] == nil && errorByAddress[address] == nil
	}
	var timeout <-chan time.Time
	for len(answers)+len(errorByAddress) < len(isAsked) {
		select {
		case reply := <-replies:
			if reply.err != nil {
				errorByAddress[reply.address] = reply.err
				continue
			}
			answers[reply.address], timeout = reply.metadata, time.After(lateAnswerTimeout)
			askBrokers(slices.Collect(maps.Values(reply.metadata.addressByBroker)))
		case <-timeout:
			if !slices.ContainsFunc(slices.Collect(maps.Keys(isAsked)), isSlowAndPending) {
				return answers, nil
			}
			timeout = time.After(lateAnswerTimeout)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if len(answers) == 0 {
		return nil, s.joinSeedErrors(errorByAddress)
	}
	return answers, nil
}

// joinSeedErrors omits repeated messages.
func (s *surveyor) joinSeedErrors(errorByAddress map[string]error) error {
	var failures []error
	for _, address := range s.seeds {
		err := errorByAddress[address]
		if !slices.ContainsFunc(failures, func(other error) bool { return other.Error() == err.Error() }) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// startRequest sends one element to replies, unless it fails or ctx ends first.
func (s *surveyor) startRequest(ctx context.Context, address string, replies chan<- brokerReply) error {
	if s.clientByAddress[address] == nil {
		connection, err := s.newClient([]string{address})
		if err != nil {
			return err
		}
		s.clientByAddress[address] = connection
	}
	broker := s.clientByAddress[address].SeedBrokers()[0]
	sendReply := func(metadata *topicMetadata, err error) {
		select {
		case replies <- brokerReply{address: address, metadata: metadata, err: err}:
		case <-ctx.Done():
		}
	}
	panics.Go(func(err error) { sendReply(nil, err) }, func() {
		requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), metadataTimeout)
		defer cancel()
		startTime := time.Now()
		metadata, err := describeTopic(requestContext, broker, s.topic)
		if err == nil && time.Since(startTime) >= lateAnswerTimeout {
			s.slowAddresses.Store(address, true)
		} else {
			s.slowAddresses.Delete(address)
		}
		sendReply(metadata, err)
	})
	return nil
}

func (s *surveyor) closeUnlistedClients(answers brokerAnswers) {
	isListed := map[string]bool{}
	for _, answer := range answers {
		for _, address := range answer.addressByBroker {
			isListed[address] = true
		}
	}
	for address, connection := range s.clientByAddress {
		if !isListed[address] && !slices.Contains(s.seeds, address) {
			connection.Close()
			delete(s.clientByAddress, address)
		}
	}
}

// brokerAnswers has the metadata of each broker that has answered, by its address.
type brokerAnswers map[string]*topicMetadata

// summarize requires at least one answer.
func (a brokerAnswers) summarize(startTime time.Time) *topicSurvey {
	var ordered []*topicMetadata
	for _, address := range slices.Sorted(maps.Keys(a)) {
		ordered = append(ordered, a[address])
	}
	// Topic IDs have no order, so the most frequent one counts.
	chosen := slices.MaxFunc(ordered, func(first, second *topicMetadata) int {
		return cmp.Or(
			cmp.Compare(a.countTopic(first), a.countTopic(second)),
			cmp.Compare(a.countDissenters(second), a.countDissenters(first)),
			slices.Compare(first.id[:], second.id[:]))
	})
	survey := &topicSurvey{
		topicIdentity: chosen.topicIdentity, isIdentityConfirmed: a.countDissenters(chosen) == 0,
		leaders: map[int32]partitionLeader{}, startTime: startTime,
	}
	survey.silentAddresses = slices.DeleteFunc(slices.Sorted(maps.Values(chosen.addressByBroker)), func(address string) bool { return a[address] != nil })
	ordered = slices.DeleteFunc(ordered, func(answer *topicMetadata) bool { return !answer.isSameTopic(chosen.topicIdentity) })
	for _, answer := range ordered {
		for partition := range answer.partitions {
			if _, isChosen := survey.leaders[partition]; !isChosen {
				survey.leaders[partition] = a.chooseLeader(ordered, partition)
			}
		}
	}
	return survey
}

// countTopic returns the number of brokers that have reported the topic of answer.
func (a brokerAnswers) countTopic(answer *topicMetadata) (brokerCount int) {
	for _, other := range a {
		if other.isSameTopic(answer.topicIdentity) {
			brokerCount++
		}
	}
	return brokerCount
}

// countDissenters returns the number of brokers that answer lists as alive, and that have not reported its topic.
func (a brokerAnswers) countDissenters(answer *topicMetadata) (brokerCount int) {
	for _, address := range answer.addressByBroker {
		if a[address] == nil || !a[address].isSameTopic(answer.topicIdentity) {
			brokerCount++
		}
	}
	return brokerCount
}

// chooseLeader takes the answers about one topic, of which at least one has partition. Without epochs, the most frequent leader counts.
func (a brokerAnswers) chooseLeader(answers []*topicMetadata, partition int32) partitionLeader {
	var newest *topicMetadata
	var chosen partitionMetadata
	voteCounts := map[[2]int32]int{}
	for _, answer := range answers {
		listed, isListed := answer.partitions[partition]
		if !isListed {
			continue
		}
		vote := [2]int32{listed.leaderEpoch, listed.leader}
		voteCounts[vote]++
		order := cmp.Or(cmp.Compare(listed.leaderEpoch, chosen.leaderEpoch), cmp.Compare(voteCounts[vote], voteCounts[[2]int32{chosen.leaderEpoch, chosen.leader}]))
		if newest == nil || order > 0 {
			newest, chosen = answer, listed
		}
	}
	isDisputedBy := func(replica int32) bool {
		address, isAlive := newest.addressByBroker[replica]
		if !isAlive {
			return false
		}
		if a[address] == nil || !a[address].isSameTopic(newest.topicIdentity) {
			return true
		}
		listed, isListed := a[address].partitions[partition]
		return isListed && listed.leaderEpoch == chosen.leaderEpoch && listed.leader != chosen.leader
	}
	return partitionLeader{address: newest.addressByBroker[chosen.leader], epoch: chosen.leaderEpoch, isConfirmed: !slices.ContainsFunc(chosen.replicas, isDisputedBy)}
}
