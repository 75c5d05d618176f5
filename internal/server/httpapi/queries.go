package httpapi

import (
	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/activity"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func addActivityRoutes(r *router, registry *activity.Registry) {
	r.addEndpoint("GET /v1/queries", auth.Read, func(incoming *request) (any, error) {
		queries, unreachable := registry.ListQueries(incoming.Context(), activity.Caller{User: incoming.user, Role: incoming.role})
		return client.QueryList{Queries: convertAll(queries, convertQuery), UnreachableCoordinators: unreachable}, nil
	})
	r.addEndpoint("DELETE /v1/queries/{id}", auth.Read, func(incoming *request) (any, error) {
		return okBody, registry.CancelQuery(incoming.Context(), activity.Caller{User: incoming.user, Role: incoming.role}, incoming.PathValue("id"))
	})
}

func convertQuery(query activity.Query) client.ActiveQuery {
	return client.ActiveQuery{
		ID: query.ID, Coordinator: query.Coordinator, Token: query.User.Name,
		State: string(query.State), ElapsedMS: query.Elapsed.Milliseconds(), SQL: query.SQL,
	}
}
