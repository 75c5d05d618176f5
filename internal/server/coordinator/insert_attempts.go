package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/worker"
)

const insertionRetryDelay = 50 * time.Millisecond

// insertionHedgeDelays has the time after which another worker gets the batch too, by the number of earlier attempts that are running.
// Pings would not find a worker that reaches no other worker, or no leader. The delay grows, because the attempts share one link.
var insertionHedgeDelays = [...]time.Duration{time.Second, time.Second, 3 * time.Second, 5 * time.Second}

type insertionAttempt struct {
	worker snapshot.WorkerID
	// batch and err are set when the attempt has ended.
	batch *catalog.BatchID
	err   error
}

// sendInsertion returns the first reply that stores or refuses insertion. A late attempt keeps running beside the next one.
func (c *Coordinator) sendInsertion(ctx context.Context, table schema.TableID, insertion *worker.Insertion) (catalog.BatchID, error) {
	var calls panics.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running []*insertionAttempt
	ended, attemptCounts := make(chan *insertionAttempt), map[snapshot.WorkerID]int{}
	lastErr := errcode.New(errcode.Timeout, "no worker has replied")
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return catalog.BatchID{}, errcode.New(errcode.Timeout, "no worker has confirmed the rows in time: %s", lastErr.Error())
		case <-timer.C:
			target, peer, err := c.chooseInsertionWorker(table, attemptCounts)
			if err != nil {
				lastErr = err
				timer.Reset(insertionRetryDelay)
				continue
			}
			attempt := &insertionAttempt{worker: target}
			attemptCounts[target]++
			timer.Reset(insertionHedgeDelays[min(len(running), len(insertionHedgeDelays)-1)])
			running = append(running, attempt)
			calls.Go(func() {
				attempt.batch, attempt.err = c.tryInsertion(ctx, peer, insertion)
				select {
				case ended <- attempt:
				case <-ctx.Done():
				}
			})
		case attempt := <-ended:
			index := slices.Index(running, attempt)
			if attempt.err == nil {
				c.reportOvertaken(running[:index], attempt.worker)
				return *attempt.batch, nil
			}
			if isInsertionRefusal(attempt.err) {
				return catalog.BatchID{}, attempt.err
			}
			running, lastErr = slices.Delete(running, index, index+1), attempt.err
			timer.Reset(insertionRetryDelay)
		}
	}
}

func isInsertionRefusal(err error) bool {
	return slices.Contains([]errcode.Code{errcode.InvalidInput, errcode.TooLarge, errcode.Conflict, errcode.NotFound, errcode.Expired}, errcode.Get(err))
}

func (c *Coordinator) tryInsertion(ctx context.Context, peer rpc.Peer, insertion *worker.Insertion) (_ *catalog.BatchID, err error) {
	defer panics.Recover(&err)
	ctx, cancel := context.WithTimeout(ctx, worker.WriteTimeout)
	defer cancel()
	return worker.InsertProcedure.Call(ctx, c.transport, peer, insertion)
}

func (c *Coordinator) reportOvertaken(earlier []*insertionAttempt, winner snapshot.WorkerID) {
	for _, attempt := range earlier {
		if attempt.worker != winner {
			c.dispatcher.ReportLateWorker(attempt.worker)
		}
	}
}

// chooseInsertionWorker returns a worker that is up and has the lowest of attemptCounts, and prefers one that is not slow.
// The same worker takes all rows of a table, so that they share few extents. The next one
// is half the cluster away, because the workers of one machine tend to have adjacent IDs and fail together.
func (c *Coordinator) chooseInsertionWorker(table schema.TableID, attemptCounts map[snapshot.WorkerID]int) (snapshot.WorkerID, rpc.Peer, error) {
	var up []snapshot.WorkerID
	roster := c.catalog.GetRoster()
	for index := 0; roster != nil && index < len(roster.Workers); index++ {
		if !roster.Workers[index].Down {
			up = append(up, snapshot.WorkerID(index))
		}
	}
	if len(up) == 0 {
		return 0, rpc.Peer{}, errcode.New(errcode.ShardUnavailable, "no worker is up")
	}
	slow := c.dispatcher.ListSlowWorkers()
	var preferred, avoided []snapshot.WorkerID
	for step := range up {
		offset := step%2*((len(up)+1)/2) + step/2
		candidate := up[(int(table)+offset)%len(up)]
		if slices.Contains(slow, candidate) {
			avoided = append(avoided, candidate)
		} else {
			preferred = append(preferred, candidate)
		}
	}
	chosen := slices.MinFunc(append(preferred, avoided...), func(a, b snapshot.WorkerID) int { return attemptCounts[a] - attemptCounts[b] })
	return chosen, roster.Workers[chosen].Peer, nil
}
