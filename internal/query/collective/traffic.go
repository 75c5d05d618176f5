package collective

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// maxDirectCollections is the number of workers that one node asks for their traffic. At 1,000 workers it is a row of the grid.
const maxDirectCollections = 32

// TrafficRequest asks for the ledgers' records of one account. It may be repeated.
type TrafficRequest struct {
	Account Account `cbor:"1,keyasint"`
	// Workers are to be asked, at Peers. If there are none, Recipient answers for itself.
	Workers   []snapshot.WorkerID `cbor:"2,keyasint,omitempty"`
	Peers     PeerList            `cbor:"3,keyasint,omitempty"`
	Recipient snapshot.WorkerID   `cbor:"5,keyasint,omitempty"`
	// Timeout is how long each worker may take.
	Timeout time.Duration `cbor:"4,keyasint,omitempty"`
	// QueryAge is set by CollectCallerTraffic only. A recipient that has restarted since then lacks records, and refuses the request.
	QueryAge time.Duration `cbor:"220,keyasint,omitempty"`
}

// Traffic sums the records of some workers.
type Traffic struct {
	// Called counts the calls that they made, and Served those that they received.
	Called callerTraffic `cbor:"1,keyasint,omitempty"`
	Served callerTraffic `cbor:"2,keyasint,omitempty"`
	// UnreportedBytes is the part of Called that none of their replies has reported.
	UnreportedBytes uint64 `cbor:"3,keyasint,omitempty"`
	// CollectionBytes is what workers have moved to collect the records of others, for earlier requests too.
	CollectionBytes uint64 `cbor:"4,keyasint,omitempty"`
	// SilentCount counts the workers that did not answer.
	SilentCount int `cbor:"5,keyasint,omitempty"`
	// MaxNodeBytes is the most that one of the workers has sent plus received.
	MaxNodeBytes uint64 `cbor:"6,keyasint,omitempty"`
	// TimedOutWorkers lists those of them that this node has asked itself, and that have used all of the timeout.
	TimedOutWorkers []snapshot.WorkerID `cbor:"-"`
}

func (t *Traffic) add(other *Traffic) {
	t.UnreportedBytes += other.UnreportedBytes
	t.MaxNodeBytes = max(t.MaxNodeBytes, other.MaxNodeBytes)
	t.SilentCount += other.SilentCount
	t.TimedOutWorkers = append(t.TimedOutWorkers, other.TimedOutWorkers...)
	t.CollectionBytes += other.CollectionBytes
	for _, entry := range other.Called {
		t.Called.addBytes(entry.Caller, entry.Bytes)
	}
	for _, entry := range other.Served {
		t.Served.addBytes(entry.Caller, entry.Bytes)
	}
}

// CountBytes counts the calls of each worker once, if t covers all workers that answer. The recipients' count
// is the larger one for a caller that is silent, has restarted, or has not yet received their replies.
func (t *Traffic) CountBytes() (total uint64) {
	byteCounts := map[snapshot.WorkerID]uint64{}
	for _, entry := range slices.Concat(t.Called, t.Served) {
		byteCounts[entry.Caller] = max(byteCounts[entry.Caller], entry.Bytes)
	}
	for _, byteCount := range byteCounts {
		total += byteCount
	}
	return total
}

var collectTraffic = rpc.Procedure[TrafficRequest, Traffic]{Method: methodCollectTraffic}

// CollectTraffic returns the sum of the records of those request.Workers that answer. Many workers are asked in groups, each through its first.
func CollectTraffic(ctx context.Context, transport rpc.Transport, request *TrafficRequest) *Traffic {
	groupSize := 1
	if len(request.Workers) > maxDirectCollections {
		groupSize = maxDirectCollections
	}
	return collectGroups(ctx, transport, request, groupSize)
}

// CollectCallerTraffic asks each of request.Workers directly. If those are all the callers of a query that started queryAge ago,
// and Traffic.SilentCount is 0, then Traffic.CountBytes lacks at most the answers to canceled calls that are still under way.
func CollectCallerTraffic(ctx context.Context, transport rpc.Transport, request TrafficRequest, queryAge time.Duration) *Traffic {
	request.QueryAge = queryAge
	return collectGroups(ctx, transport, &request, 1)
}

func collectGroups(ctx context.Context, transport rpc.Transport, request *TrafficRequest, groupSize int) *Traffic {
	var mu sync.Mutex
	var calls panics.WaitGroup
	total := new(Traffic)
	for start := 0; start < len(request.Workers); start += groupSize {
		group, end := *request, min(start+groupSize, len(request.Workers))
		group.Workers, group.Peers = request.Workers[start:end], request.Peers[start:end]
		calls.Go(func() {
			traffic := collectGroup(ctx, transport, &group)
			mu.Lock()
			defer mu.Unlock()
			total.add(traffic)
		})
	}
	calls.Wait()
	return total
}

func collectGroup(ctx context.Context, transport rpc.Transport, group *TrafficRequest) *Traffic {
	request, timeout := group, 2*group.Timeout
	if len(group.Workers) == 1 {
		request, timeout = &TrafficRequest{Account: group.Account, Recipient: group.Workers[0], QueryAge: group.QueryAge}, group.Timeout
	}
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	switch traffic, err := collectTraffic.Call(callContext, transport, group.Peers[0], request); {
	case err == nil:
		return traffic
	case len(group.Workers) == 1 && callContext.Err() != nil:
		return &Traffic{SilentCount: 1, TimedOutWorkers: group.Workers}
	case len(group.Workers) == 1:
		return &Traffic{SilentCount: 1}
	}
	return CollectTraffic(ctx, transport, group)
}

func (l *Ledger) serveTraffic(ctx context.Context, request *TrafficRequest) (*Traffic, error) {
	if len(request.Workers) != len(request.Peers) {
		return nil, fmt.Errorf("traffic request has %d workers and %d peers", len(request.Workers), len(request.Peers))
	}
	record := l.getRecord(request.Account)
	if len(request.Workers) > 0 {
		traffic := CollectTraffic(rpc.WithMeter(ctx, &record.collectionMeter), l.transport, request)
		traffic.CollectionBytes += record.collectionMeter.GetTotalBytes()
		return traffic, nil
	}
	if uptime := time.Since(l.startTime); uptime < request.QueryAge {
		return nil, fmt.Errorf("worker %s has an uptime of %s, less than QueryAge %s", l.self.Name, uptime, request.QueryAge)
	}
	linkBytes := record.countLinkBytes()
	record.mu.Lock()
	defer record.mu.Unlock()
	calledBytes := record.meter.GetTotalBytes()
	traffic := &Traffic{UnreportedBytes: record.countUnreportedBytesLocked(calledBytes), MaxNodeBytes: linkBytes}
	for _, entry := range record.served {
		traffic.Served = append(traffic.Served, callerBytes{Caller: entry.caller, Bytes: entry.meter.GetTotalBytes()})
	}
	if calledBytes > 0 {
		traffic.Called.addBytes(request.Recipient, calledBytes)
	}
	return traffic, nil
}
