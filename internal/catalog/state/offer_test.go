package state

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestDeletedExtentIsObsoleteAfterARecoveryOfAnEarlierRelease(t *testing.T) {
	f := newFixture(t, 2, nil)
	extents := []snapshot.ExtentID{f.openExtent(0).Extent}
	// The seal of an empty extent deletes it from the catalog, as a purge does.
	run[[]snapshot.Sequence](f, &SealExtents{Extents: extents})
	offer := &OfferCopies{Request: catalog.OfferRequest{Incarnation: f.workers[0], Extents: extents}}
	require.Equal(t, extents, run[[]snapshot.ExtentID](f, offer))

	// A recovery of release 0.2.0 raises MinExtent without recording the issued IDs.
	f.machine.MinExtent = f.machine.NextExtent
	var err error
	if len(run[[]snapshot.ExtentID](f, offer)) == 0 {
		err = errors.New("the worker keeps the deleted extent")
	}
	knownbug.ExpectFailure(t, "keeps the deleted extent", err)
}
