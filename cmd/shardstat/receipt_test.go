package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestReceiptVerifyWaitsForASlowQueryAndTellsAFailureFromAMismatch(t *testing.T) {
	const queryDuration = 5 * time.Minute
	rows, mux := [][]*string{{new("7")}}, http.NewServeMux()
	mux.HandleFunc("GET /v1/receipts/{answer}", func(writer http.ResponseWriter, request *http.Request) {
		digest := client.ComputeAnswerDigest([][]*string{{new(request.PathValue("answer"))}})
		assert.NoError(t, json.NewEncoder(writer).Encode(client.Receipt{RowCount: 1, AnswerDigest: digest}))
	})
	mux.HandleFunc("POST /v1/query", func(writer http.ResponseWriter, request *http.Request) {
		var query client.QueryRequest
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&query))
		var body any = client.QueryResponse{Columns: []client.Column{{Name: "count"}}, Rows: rows}
		if query.TimeoutMS < queryDuration.Milliseconds() {
			writer.WriteHeader(http.StatusGatewayTimeout)
			body = client.ErrorResponse{Error: &client.Error{Code: "timeout"}}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(body))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	runVerify := func(arguments ...string) error {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(append([]string{"receipt", "verify", "--server", server.URL}, arguments...))
		return root.ExecuteContext(t.Context())
	}
	require.NoError(t, runVerify("7"))
	require.Equal(t, 3, getExitStatus(runVerify("8")))
	err := runVerify("7", "--timeout", "1m")
	require.Equal(t, "timeout", client.GetErrorCode(err))
	require.Equal(t, 1, getExitStatus(err))
}
