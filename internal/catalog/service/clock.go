package service

import (
	"cmp"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	clockReadInterval = time.Second
	// clockReadTimeout bounds the error of a reading well below timesource.Tolerance.
	clockReadTimeout = timesource.Tolerance / 4
	// minWitnessCount is the least number of clocks that can outvote a wrong one.
	// A cluster with fewer coordinators adds workers, up to maxWitnessCount clocks in all.
	minWitnessCount = 3
	maxWitnessCount = 5
	// timeRecordInterval bounds the time that an idle cluster loses if it restarts without an agreeing majority.
	timeRecordInterval = time.Minute
)

// GetTime returns the catalog time as this coordinator knows it, without blocking. Before the
// coordinator has reached any other node it returns the wall clock, so nothing durable may depend on it.
func (s *Service) GetTime() time.Time {
	return time.UnixMicro(cmp.Or(s.getCatalogTime(), s.config.ReadWallClock().UnixMicro()))
}

// getCatalogTime returns the catalog time in microseconds since the Unix epoch, or 0 if it is unknown.
// If a majority of the clocks is behind the committed time, it stays there until they reach it.
func (s *Service) getCatalogTime() int64 {
	committedTime := s.machine.GetTime()
	return max(s.timeSource.GetEstimate(committedTime), committedTime)
}

// ResetTime moves the catalog time back to the time on which a majority of the clocks agrees, and returns that.
func (s *Service) ResetTime(ctx context.Context) (time.Time, error) {
	majorityTime, isFound := s.timeSource.AddReadings(s.readClocks(ctx))
	if !isFound {
		_, err := settleRequest[any](ctx, s, errcode.New(errcode.Conflict, "no majority of the clocks agrees within %s", timesource.Tolerance))
		s.LogAction(ctx, err, "reset time")
		return s.GetTime(), err
	}
	previousTime := s.GetTime()
	var err error
	if previousTime.UnixMicro()-majorityTime > timesource.Tolerance.Microseconds() {
		err = s.execute(ctx, &state.ResetTime{MajorityTime: majorityTime})
		s.LogAction(ctx, err, "reset time", "previous_time", previousTime.UTC(), "time", s.GetTime().UTC())
	} else {
		_, err = settleRequest[any](ctx, s, nil)
	}
	return s.GetTime(), err
}

// GetClockSkew returns this coordinator's wall clock minus the catalog time.
func (s *Service) GetClockSkew() time.Duration { return s.config.ReadWallClock().Sub(s.GetTime()) }

func (s *Service) readOwnClocks(context.Context, *struct{}) (*timesource.Reading, error) {
	return &timesource.Reading{WallTime: s.config.ReadWallClock().UnixMicro(), CatalogTime: s.getCatalogTime()}, nil
}

func (s *Service) runClockReader(ctx context.Context) {
	for ctx.Err() == nil {
		interval := clockReadInterval
		s.timeSource.AddReadings(s.readClocks(ctx))
		// While the coordinators start, this confirms the time before they elect a leader.
		if s.node.GetStatus().Leader.Name == "" && !s.timeSource.IsConfirmed() {
			interval = 2 * retryDelay
		}
		_ = clock.Sleep(ctx, interval) // The loop checks ctx.
	}
}

// maybeConfirmTime lets a worker that has just registered vote at once, before queries can reach it.
func (s *Service) maybeConfirmTime(ctx context.Context) {
	if len(s.config.Consensus.Members) < minWitnessCount && !s.timeSource.IsConfirmed() {
		s.timeSource.AddReadings(s.readClocks(ctx))
	}
}

// listWitnesses returns the nodes whose wall clocks vote on the catalog time.
func (s *Service) listWitnesses() []rpc.Peer {
	witnesses := s.node.ListMembers()
	if len(witnesses) >= minWitnessCount {
		return witnesses
	}
	for _, worker := range s.GetRoster().Workers {
		if !worker.Down && len(witnesses) < maxWitnessCount {
			witnesses = append(witnesses, worker.Peer)
		}
	}
	return witnesses
}

// readClocks returns the readings of the witnesses that answer in time, adjusted to the instant of its return.
func (s *Service) readClocks(ctx context.Context) (readings []timesource.Reading, witnessCount int) {
	ctx, cancel := context.WithTimeout(ctx, clockReadTimeout)
	defer cancel()
	type timedReading struct {
		*timesource.Reading
		receivedAt time.Time
		roundTrip  time.Duration
	}
	witnesses, start := s.listWitnesses(), time.Now()
	replies := make([]timedReading, len(witnesses))
	var calls panics.WaitGroup
	for index, witness := range witnesses {
		calls.Go(func() {
			// A witness that fails has no vote in this round.
			reading, _ := timesource.ReadProcedure.Call(ctx, s.config.Consensus.Transport, witness, &struct{}{})
			replies[index] = timedReading{Reading: reading, receivedAt: time.Now(), roundTrip: time.Since(start)}
		})
	}
	calls.Wait()
	for _, reply := range replies {
		// The timeout does not bound roundTrip if this process was paused.
		if reply.Reading == nil || reply.roundTrip > clockReadTimeout {
			continue
		}
		age := time.Since(reply.receivedAt)
		reply.WallTime += (age + reply.roundTrip/2).Microseconds()
		if reply.CatalogTime != 0 {
			// Coordinators adopt each other's catalog times, so an overestimate would accumulate.
			reply.CatalogTime += age.Microseconds()
		}
		readings = append(readings, *reply.Reading)
	}
	return readings, len(witnesses)
}

// recordTime stops or resumes expiry as the clocks disagree or agree, and keeps the committed time recent.
func (s *Service) recordTime(ctx context.Context) error {
	wasConfirmed, err := readLocal(s, func(kv.Reader) (bool, error) { return s.machine.IsTimeConfirmed(), nil })
	isConfirmed := s.timeSource.IsConfirmed()
	isRecent := s.getCatalogTime()-s.machine.GetTime() < timeRecordInterval.Microseconds()
	// A coordinator that has just started may not have reached the witnesses yet.
	if err != nil || (isConfirmed == wasConfirmed && isRecent) || (!isConfirmed && time.Since(s.startedAt) < witnessWait) {
		return err
	}
	if wasConfirmed && !isConfirmed {
		s.logger.Warn("expiry stops, because no majority of the clocks agrees", "tolerance", timesource.Tolerance)
	} else if isConfirmed && !wasConfirmed {
		s.logger.Info("a majority of the clocks confirms the catalog time", "time", s.GetTime().UTC())
	}
	return s.executeOnce(ctx, &state.RecordTime{IsConfirmed: isConfirmed})
}
