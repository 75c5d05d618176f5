package httpapi

import (
	"maps"
	"net/url"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// routeInputs lists what a route reads beside its path and headers.
type routeInputs struct {
	urlParameters []string
	hasBody       bool
}

// inputsByPattern omits the routes that read neither.
var inputsByPattern = map[string]routeInputs{
	"GET /v1/status":                          {urlParameters: []string{"shards"}},
	"GET /v1/tables/{table}/loads":            {urlParameters: []string{"prefix", "tag", "retracted", "after", "limit", "file_id", "claim", "source", "log", "oldest", "newest"}},
	"GET /v1/tables/{table}/load-changes":     {urlParameters: []string{"feed", "after"}},
	"POST /v1/tables/{table}/claims":          {hasBody: true},
	"PUT /v1/tables/{table}/expired-time":     {hasBody: true},
	"PUT /v1/tables/{table}/load-times":       {hasBody: true},
	"POST /v1/query":                          {hasBody: true},
	"POST /v1/grants":                         {hasBody: true},
	exportPattern:                             {hasBody: true},
	"POST /v1/tables/{table}/retractions":     {hasBody: true},
	"PUT /v1/tables/{table}/retention":        {hasBody: true},
	"POST /v1/dropped-tables/{table}/undrop":  {hasBody: true},
	upgradeChoicePattern:                      {hasBody: true},
	chosenCopiesPattern:                       {hasBody: true},
	"POST /v1/backup":                         {hasBody: true},
	"POST /v1/restore":                        {hasBody: true},
	"PUT /v1/pins/{name}":                     {hasBody: true},
	"DELETE /v1/followers/{id}":               {hasBody: true},
	"PUT /v1/followers/{id}":                  {hasBody: true},
	"PUT /v1/tables/{table}/followers/{id}":   {hasBody: true},
	"PUT /v1/tables/{table}/accepted-rejects": {hasBody: true},
}

// refuseUnreadInputs makes serve fail on a URL parameter or a field that it would ignore, such as "dry_run" on a purge.
func (serve endpoint) refuseUnreadInputs(pattern string) endpoint {
	if pattern == batchesPattern { // The worker checks its parameters.
		return serve
	}
	inputs := inputsByPattern[pattern]
	return func(incoming *request) (any, error) {
		parameters, err := url.ParseQuery(incoming.URL.RawQuery)
		if err != nil {
			return nil, errcode.New(errcode.InvalidInput, "malformed URL parameters: %w", err)
		}
		for _, name := range slices.Sorted(maps.Keys(parameters)) {
			if !slices.Contains(inputs.urlParameters, name) {
				return nil, errcode.New(errcode.InvalidInput, "%s has no URL parameter %q", pattern, name)
			}
		}
		if !inputs.hasBody && incoming.ContentLength != 0 {
			if err := incoming.decodeJSON(new(struct{})); err != nil {
				return nil, err
			}
		}
		return serve(incoming)
	}
}
