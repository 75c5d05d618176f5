package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallWithoutAFinalReplyHasAnUnknownOutcome(t *testing.T) {
	dropConnection := func(http.ResponseWriter, context.CancelFunc) { panic(http.ErrAbortHandler) }
	newReply := func(status int, body string) func(http.ResponseWriter, context.CancelFunc) {
		return func(writer http.ResponseWriter, _ context.CancelFunc) {
			writer.WriteHeader(status)
			_, _ = writer.Write([]byte(body))
		}
	}
	refuse := newReply(http.StatusBadRequest, `{"error": {"code": "invalid_input"}}`)
	refuseToken := newReply(http.StatusUnauthorized, `{"error": {"code": "unauthenticated"}}`)
	interrupt := func(writer http.ResponseWriter, cancel context.CancelFunc) {
		cancel()
		dropConnection(writer, cancel)
	}
	type reply func(http.ResponseWriter, context.CancelFunc)
	for name, test := range map[string]struct {
		// The last of replies repeats. Without any, nothing listens.
		replies   []reply
		isUnknown bool
	}{
		"interrupted":                           {[]reply{interrupt}, true},
		"lost replies":                          {[]reply{dropConnection}, true},
		"refused":                               {[]reply{refuse}, false},
		"refused after a lost reply":            {[]reply{dropConnection, refuse}, false},
		"timed out":                             {[]reply{newReply(http.StatusGatewayTimeout, `{"error": {"code": "timeout"}}`)}, true},
		"refused token":                         {[]reply{refuseToken}, false},
		"refused token after a lost reply":      {[]reply{dropConnection, refuseToken}, true},
		"refused by a proxy":                    {[]reply{newReply(http.StatusNotFound, "<html>")}, false},
		"refused by a proxy after a lost reply": {[]reply{dropConnection, newReply(http.StatusNotFound, "<html>")}, true},
		"failure of a proxy":                    {[]reply{newReply(http.StatusInternalServerError, "<html>")}, true},
		"malformed reply":                       {[]reply{newReply(http.StatusOK, "<html>")}, true},
		"never sent":                            {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var attemptCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPost {
					_, _ = io.Copy(io.Discard, request.Body)
					test.replies[min(int(attemptCount.Add(1)), len(test.replies))-1](writer, cancel)
				}
			}))
			defer server.Close()
			if test.replies == nil {
				server.Close()
			}
			// Each server gets one attempt even after RetryTimeout.
			api, err := New(Config{Servers: []string{server.URL, server.URL}, RetryTimeout: time.Millisecond})
			require.NoError(t, err)
			_, err = api.Query(ctx, QueryRequest{SQL: "INSERT INTO prices VALUES (1)"})
			require.Error(t, err)
			require.Equal(t, test.isUnknown, errors.Is(err, ErrUnknownOutcome), "error: %v", err)

			if ctx.Err() == nil {
				attemptCount.Store(0)
				_, err = api.WriteBatch(ctx, BatchRequest{Table: "prices", ContentType: ContentTypeCSV, Body: []byte("usd\n1\n")})
				require.Error(t, err)
				hasLostReply := len(test.replies) > 1 // No later refusal is final for a batch.
				require.Equal(t, test.isUnknown || hasLostReply, errors.Is(err, ErrUnknownOutcome), "error of a batch: %v", err)
			}
		})
	}
}

func TestBatchThatIsLostOnAReusedConnectionHasAnUnknownOutcome(t *testing.T) {
	var batchCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		switch batchCount.Add(1) {
		case 1:
			_, _ = writer.Write([]byte("{}"))
		case 2:
			panic(http.ErrAbortHandler)
		default:
			writer.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	api, err := New(Config{Servers: []string{server.URL}})
	require.NoError(t, err)
	batch := BatchRequest{Table: "prices", ContentType: ContentTypeCSV, Body: []byte("usd\n1\n")}
	_, err = api.WriteBatch(t.Context(), batch)
	require.NoError(t, err)
	_, err = api.WriteBatch(t.Context(), batch)
	require.ErrorIs(t, err, ErrUnknownOutcome)
}
