package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/url"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestUsageErrorsFailAndNameTheirCause(t *testing.T) {
	t.Parallel()
	commands := &commandLine{t: t}
	commands.requireOutput("shardstat version ", "--version")
	commands.requireFailure(`unknown command "pinn"`, "snapshot", "pinn", "invoice")
	commands.requireFailure("expected a subcommand", "cluster")
	commands.requireFailure("usage: shardstat query (SQL | --file PATH)", "query", "SELECT", "1")
	commands.requireFailure("snapshot ID is empty", "query", "--snapshot", "", "SELECT 1")
	commands.requireFailure("snapshot ID is empty", "snapshot", "pin", "invoice", "")
	commands.requireFailure("--workers", "cluster", "up", "--data-dir", t.TempDir())
	commands.requireFailure("is a directory; name the files", "ingest", "--table", "t", t.TempDir())
}

func TestRemediesNameTheFlag(t *testing.T) {
	t.Parallel()
	for flag, err := range map[string]error{
		"--server":  &url.Error{Err: syscall.ECONNREFUSED},
		"--ca-file": &url.Error{Err: &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}},
		"--token":   &client.Error{Code: "unauthenticated"},
	} {
		require.Contains(t, suggestRemedy(fmt.Errorf("access.log: %w", err)), flag)
	}
	require.Empty(t, suggestRemedy(io.EOF))
}
