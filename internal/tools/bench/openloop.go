package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

// OpenLoopReport describes the timed queries of a set with QueryConfig.Rate.
type OpenLoopReport struct {
	// OfferedPerSecond is the rate of the drawn schedule. GoodputPerSecond counts the answers that arrived before its end.
	OfferedPerSecond float64 `json:"offered_per_second"`
	GoodputPerSecond float64 `json:"goodput_per_second"`
	// RefusedCount counts the replies "overloaded", which are neither repeated nor among the set's errors.
	RefusedCount int `json:"refused_count"`
	// SendDelayMS is how long after its scheduled time a query was sent. It is part of the latency, and is high if this process lacks CPU time.
	SendDelayMS Distribution `json:"send_delay_ms"`
}

func (e *execution) isRefused() bool {
	return !e.scheduledAt.IsZero() && client.GetErrorCode(e.err) == string(errcode.Overloaded)
}

// executeOpenLoop starts each execution at its arrival time, however many earlier ones are still running.
func (s *session) executeOpenLoop(ctx context.Context, executions []*execution, fault *fault) *OpenLoopReport {
	var group sync.WaitGroup
	start, progress, faultIndex := time.Now(), s.newProgressCounter("queries", len(executions)), len(executions)/faultDelayDivisor
	for index, execution := range executions {
		maxDuration := s.config.Queries.MaxDuration
		if maxDuration > 0 && execution.arrival > maxDuration || clock.Sleep(ctx, time.Until(start.Add(execution.arrival))) != nil {
			executions = executions[:index]
			break
		}
		execution.scheduledAt = start.Add(execution.arrival)
		group.Go(func() {
			if index == faultIndex {
				fault.begin()
			}
			s.executeQuery(ctx, execution, s.cluster.openLoopClients[s.cluster.chooseCoordinatorIndex(index, len(s.cluster.openLoopClients))])
			progress.increment()
		})
	}
	group.Wait()
	return newOpenLoopReport(executions, start)
}

// newOpenLoopReport returns nil if there is no execution.
func newOpenLoopReport(executions []*execution, start time.Time) *OpenLoopReport {
	if len(executions) == 0 {
		return nil
	}
	end, answerCount := executions[len(executions)-1].scheduledAt, 0
	report := &OpenLoopReport{
		OfferedPerSecond: float64(len(executions)) / end.Sub(start).Seconds(),
		SendDelayMS:      summarizeSamples(executions, func(e *execution) float64 { return convertToMilliseconds(e.start.Sub(e.scheduledAt)) }),
	}
	for _, execution := range executions {
		if execution.isRefused() {
			report.RefusedCount++
		} else if execution.err == nil && !execution.end.After(end) {
			answerCount++
		}
	}
	report.GoodputPerSecond = float64(answerCount) / end.Sub(start).Seconds()
	return report
}

// startAnalysts starts the closed loops of QueryConfig.AnalystCount. stop waits for their queries in flight, and returns all.
func (s *session) startAnalysts(ctx context.Context) (stop func() []*execution) {
	config := &s.config.Queries
	executions := make([][]*execution, config.AnalystCount)
	running, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for analyst := range executions {
		group.Go(func() {
			for random := rand.New(rand.NewPCG(config.Seed, uint64(1+analyst))); running.Err() == nil; {
				execution := s.newExecution(s.dataset.DrawProductionQuery(random))
				s.executeQuery(ctx, execution, s.cluster.getCoordinator(analyst))
				executions[analyst] = append(executions[analyst], execution)
			}
		})
	}
	return func() []*execution {
		cancel()
		group.Wait()
		return slices.Concat(executions...)
	}
}

// connectOpenLoopClients adds one client per coordinator that repeats no request, because a retry would hide a refusal and raise the rate.
func (c *cluster) connectOpenLoopClients(config client.Config, token string) error {
	config.Token = cmp.Or(token, config.Token)
	for _, url := range config.Servers {
		coordinator, err := newNode(config, url, url)
		if err != nil {
			return err
		}
		c.openLoopClients = append(c.openLoopClients, coordinator.client)
	}
	return nil
}
