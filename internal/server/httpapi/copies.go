package httpapi

import (
	"context"
	"strconv"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const chosenCopiesPattern = "POST /v1/workers/{worker}/chosen-copies"

func (a adminAPI) chooseCopies(ctx context.Context, incoming *request) (any, error) {
	var body client.ChooseCopiesRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	extent, err := strconv.ParseUint(body.Extent, 10, 64)
	if body.Extent != "" && (err != nil || extent == 0) {
		return nil, errcode.New(errcode.InvalidInput, "extent is %q; expected the ID of an extent", body.Extent)
	}
	chosen, err := a.catalog.ChooseCopies(ctx, incoming.PathValue("worker"), snapshot.ExtentID(extent))
	formatID := func(id snapshot.ExtentID) string { return strconv.FormatUint(uint64(id), 10) }
	return client.ChosenCopies{Extents: convertAll(chosen, formatID)}, err
}
