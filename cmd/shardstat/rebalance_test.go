package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebalanceFailsIfItHasGivenUpMoves(t *testing.T) {
	t.Parallel()
	var planCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			planCount.Add(1)
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, `{"abandoned_moves": 90}`)
	}))
	defer server.Close()
	command := newRebalanceCommand()
	command.SetArgs([]string{"--server", server.URL})
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "given up 90 moves")
	require.EqualValues(t, 2, planCount.Load())
}

func TestRebalanceFailsIfItsSecondPlanLacksSpace(t *testing.T) {
	t.Parallel()
	var planCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			planCount.Add(1)
		}
		status := `{"abandoned_moves": 90}`
		if planCount.Load() > 1 {
			status = `{"rebalance_lacks_space": true}`
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, status)
	}))
	defer server.Close()
	command := newRebalanceCommand()
	command.SetArgs([]string{"--server", server.URL})
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "the disks stay uneven")
}
