package httpapi

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/exporter"
)

const exportPattern = "POST /v1/export"

var exportContentTypes = map[string]string{"csv": "text/csv; charset=utf-8", "parquet": "application/vnd.apache.parquet"}

// streamed is the result of an endpoint that has written its own response.
type streamed struct{}

func redirectExport(incoming *request, node *coordinator.Coordinator) (any, error) {
	if err := node.CheckReady(); err != nil {
		return nil, err
	}
	// Any worker that is up can export, also one whose disk is full.
	var workerURLs []string
	for _, candidate := range node.GetCatalog().ListWorkers() {
		if !candidate.IsDown {
			workerURLs = append(workerURLs, candidate.HTTPURL)
		}
	}
	if workerURLs == nil {
		return nil, errcode.New(errcode.ShardUnavailable, "no worker is up")
	}
	if index := slices.Index(workerURLs, incoming.Header.Get(client.HeaderAvoidWorker)); index >= 0 && len(workerURLs) > 1 {
		workerURLs = slices.Delete(workerURLs, index, index+1)
	}
	return redirect{Location: workerURLs[rand.IntN(len(workerURLs))] + incoming.URL.RequestURI()}, nil
}

func (r *router) serveExport(incoming *request, exports *exporter.Exporter) (any, error) {
	if !incoming.ProtoAtLeast(1, 1) {
		return nil, errcode.New(errcode.InvalidInput, "an export needs HTTP/1.1 or later, because in %s a failed one would look complete; "+
			"in nginx, set proxy_http_version 1.1", incoming.Proto)
	}
	var body client.ExportRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	switch body.Format = cmp.Or(body.Format, "csv"); {
	case exportContentTypes[body.Format] == "":
		return nil, errcode.New(errcode.InvalidInput, "format %q is not csv or parquet", body.Format)
	case len(body.SQL) > sql.MaxTextBytes:
		return nil, errcode.New(errcode.TooLarge, "the SQL text has %d bytes; the limit is %d", len(body.SQL), sql.MaxTextBytes)
	}
	if err := checkSQLText(body.SQL); err != nil {
		return nil, err
	}
	timeout, err := parseTimeout(body.TimeoutMS)
	if err != nil {
		return nil, err
	}
	export, err := bindExport(incoming, exports, body.Scope, exporter.Statement{
		SQL: body.SQL, TimeZone: body.TimeZone, Snapshot: body.Snapshot, Timeout: cmp.Or(timeout, coordinator.DefaultTimeout), User: incoming.user,
	})
	if err != nil {
		return nil, err
	}
	output := &exportOutput{writer: incoming.writer, export: export, format: body.Format, checkToken: func() error {
		_, user, err := r.authorize(incoming.Request, auth.Read)
		if err == nil && !user.Restriction.Includes(incoming.user.Restriction) {
			return errcode.New(errcode.Forbidden, "the token's tables or row conditions have changed during the export")
		}
		return err
	}}
	rowCount, err := export.Write(incoming.Context(), output, body.Format, body.Raw)
	err = incoming.user.Restriction.RedactNodeError(err)
	switch header := incoming.writer.Header(); {
	case err == nil:
		header.Set(client.TrailerRows, strconv.Itoa(rowCount))
	case !output.hasStarted:
		return nil, err
	case strings.Contains(incoming.Header.Get("TE"), "trailers"):
		encoded, _ := json.Marshal(client.Error{Code: string(errcode.Get(err).GetPublicCode()), Message: fmt.Sprintf("%.1000s", err)}) // Texts always encode.
		header.Set(client.TrailerError, string(encoded))
	default:
		// A client that ignores trailers would take a response that ends normally for the whole file.
		panic(http.ErrAbortHandler)
	}
	return streamed{}, nil
}

// bindExport binds statement, and restricts it to scope unless that is nil.
func bindExport(incoming *request, exports *exporter.Exporter, scope *client.LoadScope, statement exporter.Statement) (*exporter.Export, error) {
	const hashBytes = 8
	if scope == nil {
		return exports.Bind(incoming.Context(), statement)
	}
	if err := incoming.role.Require(auth.Write); err != nil {
		return nil, fmt.Errorf("a scope includes records that no query shows: %w", err)
	}
	if len(scope.Loads) == 0 || len(scope.LineHashes)%hashBytes != 0 {
		return nil, errcode.New(errcode.InvalidInput, "the scope has %d loads and %d bytes of line_hashes; expected at least one load and a multiple of %d bytes",
			len(scope.Loads), len(scope.LineHashes), hashBytes)
	}
	statement.LoadIDs = scope.Loads
	export, err := exports.Bind(incoming.Context(), statement)
	if err != nil {
		return nil, err
	}
	var hashes []int64
	for encoded := range slices.Chunk(scope.LineHashes, hashBytes) {
		hashes = append(hashes, int64(binary.LittleEndian.Uint64(encoded)))
	}
	if len(hashes) > 0 {
		export.SelectLineHashes(hashes)
	}
	if scope.IsUnhashed {
		export.SelectUnhashedRecords()
	}
	return export, nil
}

// exportOutput sends the headers with the first bytes, so that an earlier error is an ordinary response.
type exportOutput struct {
	writer     http.ResponseWriter
	export     *exporter.Export
	format     string
	hasStarted bool
	// checkToken precedes each write, because an export can outlast its token by hours.
	checkToken func() error
}

// exportWriteTimeout ends an export whose client has stopped reading. It allows for a pager or a slow pipeline.
const exportWriteTimeout = 10 * time.Minute

func (o *exportOutput) Write(data []byte) (int, error) {
	if err := o.checkToken(); err != nil {
		return 0, err
	}
	if header := o.writer.Header(); !o.hasStarted {
		o.hasStarted = true
		header.Set("Content-Type", exportContentTypes[o.format])
		header.Set("Cache-Control", "no-store")
		header.Set("Trailer", client.TrailerRows+", "+client.TrailerError)
		if manifest := o.export.Manifest; manifest != nil {
			header.Set(client.HeaderSnapshot, strconv.FormatUint(uint64(manifest.Snapshot), 10))
		}
		if since := o.export.RetainedSince; since != nil {
			header.Set(client.HeaderRetainedSince, time.UnixMicro(*since).UTC().Format(time.RFC3339Nano))
		}
	}
	_ = http.NewResponseController(o.writer).SetWriteDeadline(time.Now().Add(exportWriteTimeout)) // It fails only if the client is gone.
	return o.writer.Write(data)
}
