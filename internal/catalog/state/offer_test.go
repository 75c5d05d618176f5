package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func (f *fixture) offerCopies(extents ...snapshot.ExtentID) (obsolete []snapshot.ExtentID) {
	request := catalog.OfferRequest{Incarnation: f.workers[0]}
	for _, extent := range extents {
		request.Copies = append(request.Copies, snapshot.ExtentIdentity{Extent: extent})
	}
	for _, identity := range run[catalog.OfferReply](f, &OfferCopies{Request: request}).Obsolete {
		obsolete = append(obsolete, identity.Extent)
	}
	return obsolete
}

// deleteTable purges the test table, and deletes its extents.
func (f *fixture) deleteTable() {
	run[any](f, &DropTable{Name: testTable})
	f.now = f.now.Add(2 * catalog.UndoPeriod)
	f.enforceRetention()
	require.Empty(f.t, f.machine.extents)
}

func TestOfferDeletesOnlyExtentsThatCatalogHasIssued(t *testing.T) {
	f := newFixture(t, 2, nil)
	beforeRecovery := f.writeExtent(0)
	f.machine.StartGeneration(f.store, 1<<60)
	f.workers = []catalog.Incarnation{f.register(0), f.register(1)}
	afterRecovery := f.writeExtent(0)
	require.Empty(t, f.offerCopies(beforeRecovery, afterRecovery))
	f.deleteTable()
	require.Equal(t, []snapshot.ExtentID{beforeRecovery, afterRecovery}, f.offerCopies(beforeRecovery, beforeRecovery+1, afterRecovery, afterRecovery+1))
}

func TestExtentFromBeforeARecoveryOfAnEarlierReleaseIsObsoleteAfterItsPurge(t *testing.T) {
	f := newFixture(t, 2, nil)
	extents := []snapshot.ExtentID{f.writeExtent(0), f.writeExtent(1)}
	// A recovery of release 0.2.0 raises MinExtent without recording the issued IDs.
	f.machine.NextExtent, f.machine.MinExtent = 1<<60, 1<<60
	f.deleteTable()
	require.Equal(t, extents, f.offerCopies(extents[0], extents[1], extents[1]+1))
}

// Such an extent cannot be told from one that the recovery has lost, whose copies may be the last ones of acknowledged batches.
func TestExtentThatWasDeletedBeforeARecoveryOfAnEarlierReleaseIsKept(t *testing.T) {
	f := newFixture(t, 2, nil)
	extents := []snapshot.ExtentID{f.openExtent(0).Extent}
	// The seal of an empty extent deletes it from the catalog, as a purge does.
	run[[]snapshot.Sequence](f, &SealExtents{Extents: extents})
	require.Equal(t, extents, f.offerCopies(extents...))

	// A recovery of release 0.2.0 raises MinExtent without recording the issued IDs.
	f.machine.MinExtent = f.machine.NextExtent
	require.Empty(t, f.offerCopies(extents...))
}

func TestOfferIsDeferredWhileAHolderIsUnconfirmed(t *testing.T) {
	f := newFixture(t, 3, nil)
	extents := []snapshot.ExtentIdentity{{Extent: f.writeExtent(0)}}
	e := f.machine.extents[extents[0].Extent]
	request := catalog.OfferRequest{Incarnation: f.workers[3-e.Copies[0].Worker-e.Copies[1].Worker], Copies: extents}
	reply := run[catalog.OfferReply](f, &OfferCopies{Request: request, Unconfirmed: []snapshot.WorkerID{e.Copies[1].Worker}})
	require.Len(t, e.Copies, 2)
	require.Equal(t, catalog.OfferReply{Deferred: extents}, reply)
	require.Equal(t, reply, run[catalog.OfferReply](f, &OfferCopies{Request: request}), "the holders have not read their copies")
	f.verifyCopies(e.ID)
	require.Equal(t, reply, run[catalog.OfferReply](f, &OfferCopies{Request: request, Unconfirmed: []snapshot.WorkerID{e.Copies[1].Worker}}))
	require.Equal(t, catalog.OfferReply{Obsolete: extents}, run[catalog.OfferReply](f, &OfferCopies{Request: request}))
}
