package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"unicode/utf8"
)

// Query runs one SQL statement.
func (c *Client) Query(ctx context.Context, query QueryRequest) (*QueryResponse, error) {
	if err := checkEncoding(query.SQL); err != nil {
		return nil, err
	}
	return callJSON[QueryResponse](ctx, c, http.MethodPost, "/v1/query", query)
}

// checkEncoding refuses a statement whose invalid bytes JSON would replace, which would change its meaning.
func checkEncoding(sql string) error {
	if !utf8.ValidString(sql) {
		return &Error{Code: "invalid_input", Message: "the SQL text is not valid UTF-8"}
	}
	return nil
}

// GetStatus returns the state of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return callJSON[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// GetMetrics returns one server's metrics in the Prometheus text format.
func (c *Client) GetMetrics(ctx context.Context) ([]byte, error) {
	var metrics []byte
	err := c.call(ctx, http.MethodGet, "/metrics", nil, &metrics)
	return metrics, err
}

// ListTables returns the definition of every table.
func (c *Client) ListTables(ctx context.Context) ([]Table, error) {
	var list TableList
	err := c.call(ctx, http.MethodGet, "/v1/tables", nil, &list)
	return list.Tables, err
}

// GetTable returns the definition of table.
func (c *Client) GetTable(ctx context.Context, table string) (*Table, error) {
	return callJSON[Table](ctx, c, http.MethodGet, getTablePath(table), nil)
}

// ListLoads returns the loads of table whose IDs begin with idPrefix.
func (c *Client) ListLoads(ctx context.Context, table, idPrefix string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"prefix": {idPrefix}})
}

// Retract removes a batch or a load from later snapshots. Earlier snapshots are unchanged.
func (c *Client) Retract(ctx context.Context, table string, retraction RetractRequest) (*RetractResponse, error) {
	return callJSON[RetractResponse](ctx, c, http.MethodPost, getTablePath(table)+"/retractions", retraction)
}

// GetReceipt returns the stored record of a query.
func (c *Client) GetReceipt(ctx context.Context, id string) (*Receipt, error) {
	return callJSON[Receipt](ctx, c, http.MethodGet, "/v1/receipts/"+url.PathEscape(id), nil)
}

// PinSnapshot names a snapshot and exempts it from retention. An empty snapshot ID takes a new one.
func (c *Client) PinSnapshot(ctx context.Context, name, snapshot string) (*Pin, error) {
	return callJSON[Pin](ctx, c, http.MethodPut, "/v1/pins/"+url.PathEscape(name), PinRequest{Snapshot: snapshot})
}

// UnpinSnapshot deletes a pin.
func (c *Client) UnpinSnapshot(ctx context.Context, name string) error {
	return c.call(ctx, http.MethodDelete, "/v1/pins/"+url.PathEscape(name), nil, nil)
}

// ListPins returns every pin.
func (c *Client) ListPins(ctx context.Context) ([]Pin, error) {
	var list PinList
	err := c.call(ctx, http.MethodGet, "/v1/pins", nil, &list)
	return list.Pins, err
}

// DrainWorker starts to move a worker's data to other workers. GetStatus shows the progress.
func (c *Client) DrainWorker(ctx context.Context, worker string) error {
	return c.call(ctx, http.MethodPut, "/v1/workers/"+url.PathEscape(worker)+"/drain", nil, nil)
}

// CancelDrain returns a draining or drained worker to service.
func (c *Client) CancelDrain(ctx context.Context, worker string) error {
	return c.call(ctx, http.MethodDelete, "/v1/workers/"+url.PathEscape(worker)+"/drain", nil, nil)
}

// RemoveWorker makes the cluster forget a worker that is drained or will never return.
func (c *Client) RemoveWorker(ctx context.Context, worker string) error {
	return c.call(ctx, http.MethodDelete, "/v1/workers/"+url.PathEscape(worker), nil, nil)
}

// Rebalance starts to move copies until all workers hold the same amount of data. GetStatus shows the progress.
func (c *Client) Rebalance(ctx context.Context) error {
	return c.call(ctx, http.MethodPut, "/v1/rebalance", nil, nil)
}

func getTablePath(table string) string { return "/v1/tables/" + url.PathEscape(table) }

func callJSON[Result any](ctx context.Context, c *Client, method, target string, body any) (*Result, error) {
	var result Result
	if err := c.call(ctx, method, target, body, &result); err != nil {
		return nil, err
	}
	return &result, nil
}

func (c *Client) call(ctx context.Context, method, target string, body, result any) error {
	request := &request{method: method, target: target, result: result}
	if body != nil {
		var err error
		if request.body, err = json.Marshal(body); err != nil {
			return err
		}
		request.header = http.Header{"Content-Type": {ContentTypeJSON}}
	}
	if method != http.MethodGet {
		return c.retryChange(ctx, c.newIdempotentSender(ctx, request))
	}
	return c.retry(ctx, isRetryableQueryError, func(server string) error { return c.send(ctx, server, request) })
}

func isRetryableQueryError(err error) bool {
	// These two codes mean that the query has already used up its own timeout.
	code := GetErrorCode(err)
	return code != "shard_unavailable" && code != "timeout" && isTransient(err)
}
