package httpapi

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// listedLoadBytes bounds the memory of one load in a listing: decoded, converted and as JSON.
const listedLoadBytes = 15 << 10

// loadCatalog is the part of the catalog that every node serves to loaders.
type loadCatalog interface {
	ListLoads(ctx context.Context, table string, filter catalog.LoadFilter) ([]catalog.Load, error)
	ReadLoadFeed(ctx context.Context, request *catalog.LoadFeedRequest) (*catalog.LoadFeedPage, error)
	UpdateClaim(ctx context.Context, update *catalog.ClaimUpdate) (*catalog.ClaimResult, error)
	SetLoadTimes(ctx context.Context, update *catalog.LoadTimesUpdate) (*struct{}, error)
	UpdateFollowerMark(ctx context.Context, update *catalog.FollowerMarkUpdate) (*string, error)
	UpdateFollower(ctx context.Context, update *catalog.FollowerUpdate) (*struct{}, error)
	GetSourceStatus(ctx context.Context, request *catalog.SourceStatusRequest) (*catalog.Status, error)
	AcceptRejects(ctx context.Context, acceptance *catalog.RejectAcceptance) (*struct{}, error)
	ReportExpiredTime(ctx context.Context, report *catalog.ExpiredTimeReport) (*struct{}, error)
}

type loadAPI struct {
	catalog loadCatalog
	logger  *slog.Logger
}

func addLoadRoutes(r *router, loads loadCatalog) {
	api := loadAPI{catalog: loads, logger: r.config.Logger}
	r.addEndpoint("GET /v1/tables/{table}/loads", auth.Read, api.listLoads)
	r.addCatalogEndpoint("GET /v1/tables/{table}/load-changes", auth.Read, api.readLoadFeed)
	api.addClaimRoutes(r)
	api.addSourceRoutes(r)
	r.addCatalogEndpoint("GET /v1/followers/{id}", auth.Write, api.updateFollowerMark)
	r.addCatalogEndpoint("PUT /v1/followers/{id}", auth.Write, api.updateFollowerMark)
	r.addCatalogEndpoint("DELETE /v1/followers/{id}", auth.Write, api.updateFollowerMark)
}

func (a loadAPI) updateFollowerMark(ctx context.Context, incoming *request) (any, error) {
	var body client.FollowerMark
	isRead := incoming.Method != http.MethodPut && incoming.Method != http.MethodDelete
	if !isRead {
		if err := incoming.decodeJSON(&body); err != nil {
			return nil, err
		}
	}
	mark, err := a.catalog.UpdateFollowerMark(ctx, &catalog.FollowerMarkUpdate{
		FollowerID: incoming.PathValue("id"), Mark: body.Mark, Previous: body.Previous, IsDeletion: incoming.Method == http.MethodDelete, IsRead: isRead,
	})
	if err != nil {
		return nil, err
	}
	return client.FollowerMark{Mark: *mark}, nil
}

func (a loadAPI) readLoadFeed(ctx context.Context, incoming *request) (any, error) {
	parameters := incoming.URL.Query()
	afterNumber, err := strconv.ParseUint(parameters.Get("after"), 10, 64)
	if err != nil || parameters.Get("feed") == "" {
		return nil, errcode.New(errcode.InvalidInput, "parameters feed and after are %q and %q; expected a name and a non-negative integer",
			parameters.Get("feed"), parameters.Get("after"))
	}
	page, err := a.catalog.ReadLoadFeed(ctx, &catalog.LoadFeedRequest{Table: incoming.PathValue("table"), Feed: parameters.Get("feed"), AfterNumber: afterNumber})
	if err != nil {
		return nil, err
	}
	changes := convertAll(page.Changes, func(change catalog.LoadChange) client.LoadChange { return client.LoadChange(change) })
	return client.LoadFeedPage{Changes: changes, LastNumber: page.LastNumber}, nil
}

func parseLoadFilter(parameters url.Values) (catalog.LoadFilter, error) {
	filter := catalog.LoadFilter{
		IDPrefix: parameters.Get("prefix"), Tags: parameters["tag"], IsRetracted: parameters.Has("retracted"),
		AfterID: parameters.Get("after"), Limit: catalog.MaxListedLoads,
	}
	if err := parseLoadSelector(parameters, &filter); err != nil {
		return filter, err
	}
	if parameters.Has("limit") {
		var err error
		if filter.Limit, err = strconv.Atoi(parameters.Get("limit")); err != nil || filter.Limit < 1 || filter.Limit > catalog.MaxListedLoads {
			return filter, errcode.New(errcode.InvalidInput, "parameter limit is %q; expected 1 to %d", parameters.Get("limit"), catalog.MaxListedLoads)
		}
	}
	return filter, nil
}

// parseLoadSelector sets the fields of filter that choose an index, of which a request can use only one.
func parseLoadSelector(parameters url.Values, filter *catalog.LoadFilter) (err error) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(parameters)), func(name string) bool { return name == "prefix" || name == "after" || name == "limit" })
	switch source := parameters.Get("source"); strings.Join(names, " ") {
	case "", "tag":
	case "retracted", "retracted tag":
		if text := parameters.Get("retracted"); text != "true" {
			return errcode.New(errcode.InvalidInput, "parameter retracted is %q; expected true", text)
		}
	case "file_id":
		filter.Tags = []string{catalog.FormatFileTag(parameters.Get("file_id"))}
	case "log source":
		filter.Tags = []string{catalog.FormatLogTag(source, parameters.Get("log"))}
	case "claim":
		filter.Claim, err = parseClaimID(parameters.Get("claim"))
	case "newest oldest source":
		oldest, oldestErr := strconv.ParseInt(parameters.Get("oldest"), 10, 64)
		newest, newestErr := strconv.ParseInt(parameters.Get("newest"), 10, 64)
		if oldestErr != nil || newestErr != nil || oldest > newest {
			return errcode.New(errcode.InvalidInput, "parameters oldest and newest are %q and %q; expected ascending Unix microseconds",
				parameters.Get("oldest"), parameters.Get("newest"))
		}
		filter.Source, filter.Times = source, &catalog.TimeRange{Oldest: oldest, Newest: newest}
	default:
		return errcode.New(errcode.InvalidInput, "the request has the parameters %q; expected only one of: tag; retracted; file_id; claim; "+
			"source and log; source, oldest and newest", names)
	}
	return err
}

func (a loadAPI) listLoads(incoming *request) (any, error) {
	parameters := incoming.URL.Query()
	filter, err := parseLoadFilter(parameters)
	if err != nil {
		return nil, err
	}
	page, err := a.readPage(incoming, filter)
	if err != nil {
		return nil, err
	}
	if len(page) == catalog.MaxListedLoads {
		if err := incoming.resultMemory.Grow(incoming.Context(), catalog.MaxListedLoads*listedLoadBytes); err != nil {
			return nil, err
		}
	}
	if parameters.Has("limit") || len(page) < filter.Limit {
		return client.LoadList{Loads: page}, nil
	}
	if a.streamLoads(incoming, filter, page) != nil {
		panic(http.ErrAbortHandler) // The status has been sent, so only a broken connection can tell the client.
	}
	return streamed{}, nil
}

func (a loadAPI) readPage(incoming *request, filter catalog.LoadFilter) ([]client.Load, error) {
	ctx, cancel := context.WithTimeout(incoming.Context(), catalogTimeout)
	defer cancel()
	loads, err := a.catalog.ListLoads(ctx, incoming.PathValue("table"), filter)
	return convertAll(loads, convertLoad), err
}

// streamLoads sends page and all later ones as one client.LoadList, and holds one page at a time.
func (a loadAPI) streamLoads(incoming *request, filter catalog.LoadFilter, page []client.Load) error {
	incoming.writer.Header().Set("Content-Type", client.ContentTypeJSON)
	incoming.writer.Header().Set("Cache-Control", "no-store")
	for separator := `{"loads":[`; len(page) > 0; separator = "," {
		array, err := json.Marshal(page)
		if err != nil {
			return err
		}
		// This call fails only if the client is gone, which the write reports.
		_ = http.NewResponseController(incoming.writer).SetWriteDeadline(time.Now().Add(responseTimeout))
		if _, err := incoming.writer.Write(append([]byte(separator), array[1:len(array)-1]...)); err != nil {
			return err
		}
		filter.AfterID = page[len(page)-1].ID
		if page, err = a.readPage(incoming, filter); err != nil {
			return err
		}
	}
	_, err := incoming.writer.Write([]byte("]}\n"))
	return err
}
