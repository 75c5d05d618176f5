package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/pgwire"
)

// servePostgres serves the PostgreSQL protocol with the TLS and the tokens of the HTTP port.
func (p *process) servePostgres(listener net.Listener, node *coordinator.Coordinator) *pgwire.Server {
	tokens := p.httpConfig.Tokens
	config := pgwire.Config{NeedsPassword: tokens != nil, Logger: p.logger, Memory: p.memory}
	config.Authenticate = func(token string) (pgwire.Executor, error) {
		executor := &postgresExecutor{node: node, tokens: tokens, token: token}
		_, _, err := executor.authorize()
		return executor, err
	}
	if p.identity != nil {
		config.TLS = p.identity.NewServerConfig()
	}
	return pgwire.Serve(p.link.WrapListener(listener), config)
}

// postgresExecutor checks its token at every call, so that revoking one reaches open sessions.
type postgresExecutor struct {
	node   *coordinator.Coordinator
	tokens *auth.Tokens
	token  string
}

func (e *postgresExecutor) authorize() (auth.Role, auth.User, error) {
	role, user, err := e.tokens.Authenticate(e.token)
	return role, user, cmp.Or(err, role.Require(auth.Read))
}

func (e *postgresExecutor) Authorize() error {
	_, _, err := e.authorize()
	return err
}

func (e *postgresExecutor) RedactError(err error) error {
	_, user, authorizationErr := e.authorize()
	if authorizationErr != nil && !errors.Is(err, errcode.ErrUnknownOutcome) {
		return authorizationErr // The restriction of a revoked token is unknown.
	}
	return user.Restriction.RedactNodeError(err)
}

func (e *postgresExecutor) ListTables(ctx context.Context) ([]*schema.Table, error) {
	_, user, err := e.authorize()
	if err != nil {
		return nil, err
	}
	return e.node.ListTables(ctx, user.Restriction)
}

func (e *postgresExecutor) OpenCatalog(ctx context.Context, request pgwire.Request, query *sql.Select) (_ sql.Catalog, release func(), _ error) {
	_, user, err := e.authorize()
	if err != nil {
		return nil, nil, err
	}
	return e.node.OpenCatalog(ctx, &coordinator.Request{
		Zone: request.Zone, Parameters: request.Parameters, Snapshot: request.Snapshot, Settings: request.Settings, User: user,
	}, query)
}

func (e *postgresExecutor) RunDescription(ctx context.Context, request pgwire.Request, describe func(context.Context) error) error {
	_, user, err := e.authorize()
	if err != nil {
		return err
	}
	return e.node.RunDescription(ctx, &coordinator.Request{SQL: request.SQL, Timeout: request.Timeout, User: user}, describe)
}

func (e *postgresExecutor) Execute(ctx context.Context, request pgwire.Request) (*pgwire.Result, error) {
	role, user, err := e.authorize()
	if err != nil {
		return nil, err
	}
	result, err := e.node.Execute(service.WithTokenName(ctx, user.Name), &coordinator.Request{
		Statement: request.Statement, SQL: request.SQL, Zone: request.Zone, LiteralZone: request.LiteralZone, Parameters: request.Parameters,
		Snapshot: request.Snapshot, NoCache: request.NoCache, Timeout: request.Timeout, Role: role,
		User: user, ResultMemory: request.ResultMemory, Settings: request.Settings, Session: request.Session,
	})
	if err != nil {
		return nil, err
	}
	response := &pgwire.Result{Columns: result.Columns, Rows: result.Rows}
	if id := result.Batch.String(); id != "" {
		response.Notice = "batch=" + id
	}
	if result.Snapshot != 0 {
		if response.Notice = fmt.Sprintf("snapshot=%d", result.Snapshot); !result.AreStatsWithheld {
			response.Notice += fmt.Sprintf(" network_bytes=%d raw_bytes=%d", result.Stats.NetworkBytes, result.Stats.RawBytes)
		}
		if result.Receipt != "" {
			response.Notice += " receipt=" + result.Receipt
		}
		if since := result.RetainedSince; since != nil {
			response.Notice += " retained_since=" + time.UnixMicro(*since).UTC().Format(time.RFC3339Nano)
		}
	}
	return response, nil
}
