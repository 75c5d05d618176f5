package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

const (
	// callTimeout limits a request whose context has no deadline.
	callTimeout = 5 * time.Second
	// statusMalformed is the Outcome.Status of a complete response that is not the documented JSON.
	statusMalformed = -1
)

// callJSON sends request, unless it is nil, as a JSON body. See call.
func (r *Recorder) callJSON(ctx context.Context, method, baseURL, path string, request, reply any) history.Outcome {
	var body []byte
	if request != nil {
		var err error
		if body, err = json.Marshal(request); err != nil {
			panic(err)
		}
	}
	return r.call(ctx, method, baseURL, path, http.Header{"Content-Type": {"application/json"}}, body, reply)
}

// call sends one request, follows one redirect, and decodes a successful response into reply unless that is nil.
func (r *Recorder) call(ctx context.Context, method, baseURL, path string, header http.Header, body []byte, reply any) history.Outcome {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, callTimeout)
		defer cancel()
	}
	outcome := history.Outcome{URL: baseURL, Span: history.Span{Start: r.GetTime()}}
	response, err := r.sendRequest(ctx, method, baseURL+path, header, body)
	if err == nil && response.status == http.StatusTemporaryRedirect {
		response, err = r.sendRequest(ctx, method, response.location, header, body)
	}
	outcome.End = r.GetTime()
	if err != nil {
		outcome.Message = err.Error()
		return outcome
	}
	outcome.Status = response.status
	var failure struct {
		Error struct{ Code, Message string }
	}
	if !outcome.IsSuccess() {
		reply = &failure
	}
	if reply != nil && json.Unmarshal(response.body, reply) != nil {
		outcome.Status, outcome.Message = statusMalformed, string(response.body)
		return outcome
	}
	outcome.Code, outcome.Message = failure.Error.Code, failure.Error.Message
	return outcome
}

type rawResponse struct {
	status   int
	location string
	body     []byte
}

func (r *Recorder) sendRequest(ctx context.Context, method, url string, header http.Header, body []byte) (rawResponse, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return rawResponse{}, err
	}
	// With GetBody, net/http repeats a request that has an Idempotency-Key, and the history would miss that attempt.
	request.Header, request.GetBody = newAuthorization(r.config.AdminToken), nil
	maps.Copy(request.Header, header)
	response, err := r.client.Do(request)
	if err != nil {
		return rawResponse{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return rawResponse{status: response.StatusCode, location: response.Header.Get("Location"), body: content}, err
}
