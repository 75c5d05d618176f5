package httpapi

import (
	"context"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// isOpenToRestrictedTokens has the routes that apply the token's auth.Restriction themselves. The router refuses
// a restricted token on every other route, so a new one is closed until its author has considered what it reveals.
var isOpenToRestrictedTokens = map[string]bool{
	"POST /v1/query":          true,
	exportPattern:             true,
	"GET /v1/receipts/{id}":   true,
	"GET /v1/queries":         true,
	"DELETE /v1/queries/{id}": true,
	"GET /v1/tables":          true,
	"GET /v1/tables/{table}":  true,
	batchesPattern:            true,
}

func addGrantRoutes(r *router, node *coordinator.Coordinator) {
	r.addCatalogEndpoint("POST /v1/grants", auth.Read, func(ctx context.Context, incoming *request) (any, error) {
		var body client.GrantList
		if err := incoming.decodeJSON(&body); err != nil {
			return nil, err
		}
		bound, err := node.BindGrants(ctx, convertAll(body.Grants, func(grant client.TableGrant) auth.TableGrant {
			return auth.TableGrant{Name: grant.Table, Condition: grant.Where}
		}))
		return client.GrantList{Grants: convertAll(bound, func(grant auth.TableGrant) client.TableGrant {
			columns := convertAll(grant.Columns, func(id schema.ColumnID) uint16 { return uint16(id) })
			return client.TableGrant{Table: grant.Name, Where: grant.Condition, ID: uint32(grant.ID), Columns: columns}
		})}, err
	})
}
