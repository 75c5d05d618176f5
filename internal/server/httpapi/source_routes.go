package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func (a loadAPI) addSourceRoutes(r *router) {
	r.addCatalogEndpoint("GET /v1/tables/{table}/sources", auth.Read, a.getSourceReport)
	r.addCatalogEndpoint("PUT /v1/tables/{table}/followers/{id}", auth.Write, a.updateFollower)
	r.addCatalogEndpoint("DELETE /v1/tables/{table}/followers/{id}", auth.Write, a.updateFollower)
	r.addCatalogEndpoint("PUT /v1/tables/{table}/accepted-rejects", auth.Write, a.acceptRejects)
	r.addCatalogEndpoint("PUT /v1/tables/{table}/expired-time", auth.Write, a.reportExpiredTime)
}

func (a loadAPI) getSourceReport(ctx context.Context, incoming *request) (any, error) {
	status, err := a.catalog.GetSourceStatus(ctx, &catalog.SourceStatusRequest{Table: incoming.PathValue("table")})
	if err != nil {
		return nil, err
	}
	return client.SourceReport{
		Time:            status.Time.UTC(),
		Sources:         convertAll(listActiveSources(status), convertSource),
		Followers:       convertAll(status.Followers, convertFollower),
		IncompleteLoads: convertAll(status.IncompleteLoads, convertIncompleteLoad),
	}, nil
}

func convertFollower(follower catalog.Follower) client.FollowerStatus {
	return client.FollowerStatus{
		Table: follower.Table, ID: follower.ID, Source: follower.Source, Name: follower.Name, HeartbeatTime: time.UnixMicro(follower.HeartbeatTime).UTC(),
		IsStarting: follower.IsStarting, IsRestored: follower.IsRestored,
	}
}

func (a loadAPI) updateFollower(ctx context.Context, incoming *request) (any, error) {
	var body client.Heartbeat
	isDeletion := incoming.Method == http.MethodDelete
	if !isDeletion {
		if err := incoming.decodeJSON(&body); err != nil {
			return nil, err
		}
	}
	follower := catalog.Follower{Table: incoming.PathValue("table"), ID: incoming.PathValue("id"), Source: body.Source, Name: body.Name}
	update := &catalog.FollowerUpdate{Follower: follower, IsStart: body.IsStart, IsDeletion: isDeletion, Epoch: catalog.Revision(body.Epoch)}
	reply, err := a.catalog.UpdateFollower(ctx, update)
	if isDeletion {
		service.WriteAuditLine(ctx, a.logger, err, "accept follower", "table", follower.Table, "follower", follower.ID)
	}
	return reply, err
}

func (a loadAPI) acceptRejects(ctx context.Context, incoming *request) (any, error) {
	var body client.RejectAcceptance
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	table := incoming.PathValue("table")
	acceptance, attributes := &catalog.RejectAcceptance{Table: table, CountByLoad: body.CountByLoad}, []any{"table", table, "load_count", len(body.CountByLoad)}
	if body.ExpiredBefore != nil {
		acceptance.ExpiredBefore, attributes = new(body.ExpiredBefore.UnixMicro()), append(attributes, "expired_before", *body.ExpiredBefore)
	}
	reply, err := a.catalog.AcceptRejects(ctx, acceptance)
	service.WriteAuditLine(ctx, a.logger, err, "accept rejects", attributes...)
	return reply, err
}

func (a loadAPI) reportExpiredTime(ctx context.Context, incoming *request) (any, error) {
	var body client.ExpiredTimeReport
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	if body.Time == nil {
		return nil, errcode.New(errcode.InvalidInput, "the body has no field time; expected Unix microseconds")
	}
	return a.catalog.ReportExpiredTime(ctx, &catalog.ExpiredTimeReport{
		Table: incoming.PathValue("table"), Time: *body.Time, IsQuarantined: body.IsQuarantined, Load: body.Load,
	})
}
