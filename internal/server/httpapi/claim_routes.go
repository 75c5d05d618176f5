package httpapi

import (
	"context"
	"net/http"
	"strconv"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func (a loadAPI) addClaimRoutes(r *router) {
	r.addCatalogEndpoint("POST /v1/tables/{table}/claims", auth.Write, a.requestClaim)
	r.addCatalogEndpoint("PUT /v1/tables/{table}/claims/{id}", auth.Write, a.renewOrReleaseClaim)
	r.addCatalogEndpoint("DELETE /v1/tables/{table}/claims/{id}", auth.Write, a.renewOrReleaseClaim)
	r.addCatalogEndpoint("PUT /v1/tables/{table}/load-times", auth.Write, a.setLoadTimes)
}

func parseClaimID(text string) (catalog.ClaimID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, errcode.New(errcode.InvalidInput, "claim is %.64q; expected a positive integer", text)
	}
	return catalog.ClaimID(id), nil
}

func (a loadAPI) requestClaim(ctx context.Context, incoming *request) (any, error) {
	var body client.ClaimRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	return a.updateClaim(ctx, &catalog.ClaimUpdate{
		Table:     incoming.PathValue("table"),
		Requested: &catalog.Claim{LoadID: body.LoadID, Attributes: *parseLoadAttributes(&body.Attributes), Times: *parseTimeRange(&body.Times)},
	})
}

func (a loadAPI) renewOrReleaseClaim(ctx context.Context, incoming *request) (any, error) {
	id, err := parseClaimID(incoming.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return a.updateClaim(ctx, &catalog.ClaimUpdate{Table: incoming.PathValue("table"), ID: id, IsRelease: incoming.Method == http.MethodDelete})
}

func (a loadAPI) updateClaim(ctx context.Context, update *catalog.ClaimUpdate) (any, error) {
	result, err := a.catalog.UpdateClaim(ctx, update)
	if err != nil {
		return nil, err
	}
	response := client.ClaimResponse{BlockingLoad: result.BlockingLoad}
	if result.ID != 0 {
		response.Claim = strconv.FormatUint(uint64(result.ID), 10)
	}
	return response, nil
}

func (a loadAPI) setLoadTimes(ctx context.Context, incoming *request) (any, error) {
	var body client.LoadTimesRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	return a.catalog.SetLoadTimes(ctx, &catalog.LoadTimesUpdate{
		Table: incoming.PathValue("table"), LoadID: body.LoadID, Offset: body.Offset, Times: parseTimeRange(body.Times),
	})
}
