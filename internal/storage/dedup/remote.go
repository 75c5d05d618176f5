package dedup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	maxParallelReads = 8
	// maxLookupBytes closes a lookupRequest, in which each ID counts lookupBytesPerID beside its text.
	maxLookupBytes, lookupBytesPerID = 512 << 10, 64
	// hedgeDelay is the time after which the next copy is asked too. It is well below the leader's lease for a commit.
	hedgeDelay = 250 * time.Millisecond
)

type source = catalog.IDRange

// lookupRequest asks which of IDs a source has. The reply lists their indexes.
type lookupRequest struct {
	Source source   `cbor:"1,keyasint"`
	IDs    [][]byte `cbor:"2,keyasint"`
	// If TimeColumn is not 0, Times has an element per ID, and segments without such a time are not searched for that ID.
	TimeColumn schema.ColumnID `cbor:"3,keyasint,omitempty"`
	Times      []int64         `cbor:"4,keyasint,omitempty"`
}

// The procedures of a replica. The hashes are the results of hashID, in little-endian order.
var (
	listHashesProcedure = rpc.Procedure[source, []byte]{Method: 90, Lane: rpc.Bulk}
	findIDsProcedure    = rpc.Procedure[lookupRequest, []uint32]{Method: 91, Lane: rpc.Bulk}
)

func newSource(listing *catalog.IDListing, run catalog.IDRun) source {
	return run.GetIDRange(listing.Window.Column, listing.Sources[run.Extent].Token)
}

// findStoredIDs returns those of lookup.indexes whose IDs are in lookup.run, and not isSeen already.
func (x *Index) findStoredIDs(ctx context.Context, listing *catalog.IDListing, search *search, lookup lookup, isSeen []bool) (found []int, _ error) {
	var timeColumn schema.ColumnID
	if lookup.isArchived && !lookup.run.IsRejects { // The time column of a table of rejects has the time of the rejection.
		timeColumn = GetTimeColumn(search.table)
	}
	for remaining := lookup.indexes; ; {
		request := &lookupRequest{Source: newSource(listing, lookup.run), TimeColumn: timeColumn}
		var indexes []int
		for byteCount := 0; byteCount < maxLookupBytes && len(remaining) > 0; remaining = remaining[1:] {
			record := &search.records[remaining[0]]
			if isSeen[remaining[0]] || !lookup.mayRepeat(record) {
				continue
			}
			if indexes, request.IDs = append(indexes, remaining[0]), append(request.IDs, []byte(record.ID)); timeColumn != 0 {
				request.Times = append(request.Times, record.Time)
			}
			byteCount += len(record.ID) + lookupBytesPerID
		}
		if len(indexes) == 0 {
			return found, nil
		}
		reply, err := callReplicas(ctx, x, findIDsProcedure, listing.Sources[lookup.run.Extent].Replicas, request)
		if err != nil {
			// The request must be repeated, whatever the code of the replica's error.
			return nil, errcode.New(errcode.ShardUnavailable, "cannot read the record IDs in extent %d: %s", lookup.run.Extent, err.Error())
		}
		for _, index := range *reply {
			found = append(found, indexes[index])
		}
	}
}

// GetTimeColumn returns the column from which Record.Time comes, or 0 if table has none. A generated
// column does not qualify, because it is computed only for the records that turn out to be new.
func GetTimeColumn(table *schema.Table) schema.ColumnID {
	column, _ := table.OmitGeneratedColumns().FindTimeColumn()
	return column.ID
}

// callReplicas returns the first reply. It asks the worker's own copy first, and the next one after a failure or hedgeDelay.
func callReplicas[Request, Reply any](
	ctx context.Context, x *Index, procedure rpc.Procedure[Request, Reply], replicas []rpc.Peer, request *Request,
) (*Reply, error) {
	if index := slices.IndexFunc(replicas, func(peer rpc.Peer) bool { return peer.Name == x.config.Self.Name }); index > 0 {
		replicas = slices.Concat(replicas[index:index+1], replicas[:index], replicas[index+1:])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply *Reply
		err   error
	}
	outcomes := make(chan outcome, len(replicas))
	var failures []error
	for startedCount := 0; len(failures) < len(replicas); {
		var hedge <-chan time.Time
		if startedCount < len(replicas) {
			peer := replicas[startedCount]
			panics.Go(func(err error) { outcomes <- outcome{err: err} }, func() {
				reply, err := procedure.Call(ctx, x.config.Transport, peer, request)
				outcomes <- outcome{reply: reply, err: err}
			})
			startedCount, hedge = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case result := <-outcomes:
			if result.err == nil {
				return result.reply, nil
			}
			failures = append(failures, result.err)
		case <-hedge:
		}
	}
	return nil, errcode.New(errcode.ShardUnavailable, "none of %d copies answered: %w", len(replicas), errors.Join(failures...))
}
