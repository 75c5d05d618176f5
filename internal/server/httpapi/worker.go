package httpapi

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/worker"
)

const batchesPattern = "POST /v1/tables/{table}/batches"

var batchParameters = append([]string{"shard", "dedup", "id_column"}, logformat.OptionNames...)

// NewStartingHandler returns the HTTP API of a node that is alive, but answers every API request with cause.
func NewStartingHandler(config Config, cause error) http.Handler {
	r := newRouter(config, func() error { return cause })
	r.addFallback(func(*http.Request) error { return cause })
	return r
}

// NewWorkerHandler returns the HTTP API of a worker.
func NewWorkerHandler(config Config, node *worker.Worker) http.Handler {
	r := newRouter(config, node.GetCatalog().CheckLeaderContact)
	addTableRoutes(r, node.GetCatalog(), node.GetCatalog().FetchTable)
	r.addEndpoint(batchesPattern, auth.Ingest, func(incoming *request) (any, error) {
		response, err := writeBatch(incoming, node, config.Logger)
		if err != nil {
			incoming.discardBody()
			return nil, addParameterNames(err)
		}
		return response, nil
	})
	r.addEndpoint(exportPattern, auth.Read, func(incoming *request) (any, error) { return r.serveExport(incoming, node.GetExporter()) })
	r.addFallback(describeMissingRoute("worker"))
	return r
}

func writeBatch(incoming *request, node *worker.Worker, logger *slog.Logger) (*client.BatchResponse, error) {
	batchRequest, err := parseBatchRequest(incoming)
	if err != nil {
		return nil, err
	}
	result, err := node.WriteBatch(incoming.Context(), batchRequest)
	maybeAuditLoad(incoming.Context(), logger, batchRequest, err)
	if err != nil {
		return nil, err
	}
	return &client.BatchResponse{
		Batch: result.Batch.String(), Records: int(result.RecordCount), Duplicate: result.Duplicate, Rejected: result.RejectedCount,
		Duplicates: result.DuplicateCount,
	}, nil
}

func parseBatchRequest(incoming *request) (*worker.BatchRequest, error) {
	parameters, err := parseBatchParameters(incoming.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	batchRequest := &worker.BatchRequest{
		Table: incoming.PathValue("table"), Shard: parameters.Get("shard"), Definition: incoming.Header.Get(client.HeaderTableDefinition),
		Restriction: incoming.user.Restriction,
	}
	if batchRequest.Identity, err = parseIdentity(incoming.Header, parameters); err != nil {
		return nil, err
	}
	if err := incoming.role.Require(auth.Write); err != nil && batchRequest.Identity.Load != nil {
		return nil, fmt.Errorf("the batch is part of a load: %w", err)
	}
	if load, err := batchRequest.Identity.Load, incoming.role.Require(auth.Admin); load != nil && err != nil {
		if load.Attributes != nil && load.Attributes.Replaces != "" {
			return nil, fmt.Errorf("replacing a load retracts it: %w", err)
		}
		load.LacksAdminRole = true // Only the catalog knows whether the stored load is a replacement.
	}
	if batchRequest.Options, err = logformat.ParseOptions(parameters); err != nil {
		return nil, err
	}
	if contentType := incoming.Header.Get("Content-Type"); contentType != client.ContentTypeBatch {
		if batchRequest.Format, err = logformat.GetBodyFormat(contentType, &batchRequest.Options); err != nil {
			return nil, err
		}
	}
	batchRequest.Body, batchRequest.BodyBytes = incoming.newBodyReader(), max(0, incoming.ContentLength)
	switch encoding := strings.TrimPrefix(strings.ToLower(incoming.Header.Get("Content-Encoding")), "x-"); encoding {
	case "", "identity":
	case worker.GzipEncoding, worker.ZstdEncoding:
		batchRequest.Encoding = encoding
	default:
		return nil, errcode.New(errcode.Unsupported, "Content-Encoding is %q: %w", encoding, errUnsupportedEncoding)
	}
	return batchRequest, nil
}

var (
	errUnsupportedEncoding = errors.New("expected " + acceptedEncodings)
	flagPattern            = regexp.MustCompile(`--[a-z-]+`)
)

const acceptedEncodings = worker.GzipEncoding + ", " + worker.ZstdEncoding

// addParameterNames translates for an HTTP client the command-line flags that an error of package logformat names.
func addParameterNames(err error) error {
	flags := flagPattern.FindAllString(err.Error(), -1)
	for _, option := range logformat.OptionNames {
		if flag := logformat.GetFlagName(option); slices.Contains(flags, flag) {
			err = fmt.Errorf("%w; over HTTP, %s is the parameter %s", err, flag, option)
		}
	}
	return err
}

func parseBatchParameters(rawQuery string) (url.Values, error) {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, errcode.New(errcode.InvalidInput, "malformed query string: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(batchParameters, name) {
			return nil, errcode.New(errcode.InvalidInput, "parameter %q is not one of %s", name, strings.Join(batchParameters, ", "))
		}
	}
	return parameters, nil
}

func parseIdentity(header http.Header, parameters url.Values) (identity worker.Identity, err error) {
	dedup := parameters.Get("dedup")
	identity = worker.Identity{
		Key:        header.Get(client.HeaderIdempotencyKey),
		ProducerID: header.Get(client.HeaderProducerID),
		ByContent:  dedup == "content",
		IDColumn:   parameters.Get("id_column"),
	}
	if dedup != "" && dedup != "content" && dedup != "record" {
		return identity, errcode.New(errcode.InvalidInput, "parameter dedup is %q, expected record or content", dedup)
	}
	if (dedup == "record") != (identity.IDColumn != "") {
		return identity, errcode.New(errcode.InvalidInput, "parameter dedup is %q and id_column is %q; dedup=record and id_column require each other", dedup, identity.IDColumn)
	}
	if sequence := header.Get(client.HeaderProducerSequence); identity.ProducerID != "" || sequence != "" {
		if identity.ProducerSequence, err = strconv.ParseUint(sequence, 10, 63); err != nil || identity.ProducerID == "" {
			return identity, errcode.New(errcode.InvalidInput, "Producer-Id is %q and Producer-Sequence is %q; expected a name and a non-negative integer",
				identity.ProducerID, sequence)
		}
	}
	if encoded := header.Get(client.HeaderLoad); encoded != "" {
		identity.Load, err = parseLoadRange(encoded)
	}
	return identity, err
}
