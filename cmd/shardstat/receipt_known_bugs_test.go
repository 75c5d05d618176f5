package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestReceiptWithALargeParameterIsVerified(t *testing.T) {
	const maxBodyBytes = 2 << 20 // The limit of POST /v1/query.
	rows, mux := [][]*string{{new("7")}}, http.NewServeMux()
	receipt := client.Receipt{
		ID: "1", SQL: "SELECT count(*) FROM requests WHERE url = $1", RowCount: 1, AnswerDigest: client.ComputeAnswerDigest(rows),
		Parameters: json.RawMessage(`[{"text": "` + strings.Repeat("&", maxBodyBytes/5) + `"}]`),
	}
	mux.HandleFunc("GET /v1/receipts/1", func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(receipt))
	})
	mux.HandleFunc("POST /v1/query", func(writer http.ResponseWriter, request *http.Request) {
		bodyBytes, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		var body any = client.QueryResponse{Columns: []client.Column{{Name: "count"}}, Rows: rows}
		if bodyBytes > maxBodyBytes {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			body = client.ErrorResponse{Error: &client.Error{Code: "too_large", Message: "the request body exceeds the limit"}}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(body))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"receipt", "verify", "--server", server.URL, receipt.ID})
	knownbug.ExpectFailure(t, "the request body exceeds the limit", root.ExecuteContext(t.Context()))
}
