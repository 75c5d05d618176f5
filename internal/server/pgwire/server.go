// Package pgwire serves the PostgreSQL wire protocol, simple and extended.
//
// It owns what belongs to a session: settings, prepared statements and
// transactions. An Executor runs everything else.
package pgwire

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc/link"
	"github.com/shardstat/shardstat/internal/server/pgcatalog"
)

// Limits on a server and on each of its sessions.
const (
	MaxConnections = 1000
	// MaxMessageBytes leaves room for the parameters of the largest statement.
	MaxMessageBytes = 2 * sql.MaxTextBytes
	// MaxPreparedBytes bounds the SQL text of a session's prepared statements.
	MaxPreparedBytes = 8 * sql.MaxTextBytes
	MaxPortals       = 16
	// StartupTimeout bounds the TLS handshake and authentication.
	StartupTimeout = 10 * time.Second
)

// Executor runs statements with the privileges of one client.
type Executor interface {
	// Authorize fails once the client's token has been revoked.
	Authorize() error
	// RedactError returns err without the details that the client must not see.
	RedactError(err error) error
	// Execute runs a query, a SHOW of tables or columns, or a schema change.
	Execute(ctx context.Context, request Request) (*Result, error)
	// RunDescription calls describe, which binds request.SQL without running it, with the timeout and the resources that Execute has.
	RunDescription(ctx context.Context, request Request, describe func(context.Context) error) error
	// ListTables returns the current definition of every table and view.
	ListTables(ctx context.Context) ([]*schema.Table, error)
	// OpenCatalog returns the tables and views as query, which may be nil, sees them in the snapshot of request. They are valid until release is called.
	OpenCatalog(ctx context.Context, request Request, query *sql.Select) (_ sql.Catalog, release func(), _ error)
}

// Request is one statement with the settings of its session.
type Request struct {
	Statement  sql.Statement
	SQL        string
	Parameters []sql.Parameter
	Zone       calendar.Zone
	// LiteralZone is the zone in which Statement was prepared, or nil if that is Zone.
	LiteralZone *calendar.Zone
	// Snapshot is the ID of the snapshot to read, or empty for a fresh one.
	Snapshot string
	NoCache  bool
	// Session is nil in a request to OpenCatalog.
	Session *pgcatalog.Session
	// Settings holds every setting of the session by name.
	Settings map[string]string
	// Timeout is 0 for the executor's default.
	Timeout time.Duration
	// ResultMemory must grow by the memory of the result.
	ResultMemory *memory.Reservation
}

// Result is the outcome of a statement. That of EXPLAIN has one text column.
type Result struct {
	Columns []sql.Column
	Rows    [][]value.Value
	// Notice, if set, reports the snapshot and the cost of a query.
	Notice string
	// commandTag, if set, replaces the tag of the statement.
	commandTag string
}

// Config configures a Server.
type Config struct {
	// Authenticate returns the Executor of the client that sent password. The
	// password is empty unless NeedsPassword.
	Authenticate  func(password string) (Executor, error)
	NeedsPassword bool
	// TLS, if set, is required of every session.
	TLS    *tls.Config
	Logger *slog.Logger
	// Memory is the node's budget. Nil is unlimited.
	Memory *memory.Budget
}

// Server accepts sessions on a listener.
type Server struct {
	config   Config
	listener net.Listener
	// draining ends when sessions must stop at their next read, and running when their statements must stop.
	draining, running context.Context
	drain, abort      context.CancelFunc
	goroutines        panics.WaitGroup

	mu       sync.Mutex
	sessions map[uint32]*session
}

// Serve serves listener in the background, until Shutdown.
func Serve(listener net.Listener, config Config) *Server {
	server := &Server{config: config, listener: listener, sessions: map[uint32]*session{}}
	server.running, server.abort = context.WithCancel(context.Background())
	server.draining, server.drain = context.WithCancel(server.running)
	server.goroutines.OnPanic = panics.Ignore // Each goroutine but the next serves one connection.
	server.goroutines.GoLoop(server.draining, func(context.Context) { server.acceptConnections() })
	return server
}

// Shutdown closes the listener, and each session once it is idle. When ctx ends,
// it cancels the statements that are still running. It waits for every session.
func (s *Server) Shutdown(ctx context.Context) {
	defer s.abort()
	defer context.AfterFunc(ctx, s.abort)()
	s.drain()
	s.listener.Close()
	s.goroutines.Wait()
}

func (s *Server) acceptConnections() {
	const retryDelay = 100 * time.Millisecond
	for s.draining.Err() == nil {
		if connection, err := s.listener.Accept(); err == nil {
			s.goroutines.Go(func() { s.serveConnection(connection) })
		} else if s.draining.Err() == nil {
			s.config.Logger.Warn("accept PostgreSQL connection", "error", err)
			time.Sleep(retryDelay)
		}
	}
}

func (s *Server) serveConnection(connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(s.running, func() { connection.Close() })()
	defer context.AfterFunc(s.draining, func() { _ = connection.SetReadDeadline(time.Now()) })()
	session := newSession(s, connection)
	defer s.removeSession(session)
	if err := session.run(link.WithClientConnection(s.running, connection)); err != nil {
		s.config.Logger.Debug("PostgreSQL session ended", "client", connection.RemoteAddr(), "error", err)
		session.backend.Send(newErrorResponse("FATAL", err))
		_ = session.flush() // The client may be gone.
	}
}

// addSession gives session the key by which its statements can be canceled.
func (s *Server) addSession(session *session) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sessions) >= MaxConnections {
		return newStateError(tooManyConnections, "the coordinator already has %d connections", MaxConnections)
	}
	// The ID is random, so that one which is sent to another coordinator by a load balancer names no session there.
	session.key = pgproto3.BackendKeyData{SecretKey: make([]byte, 4)}
	for session.key.ProcessID == 0 || s.sessions[session.key.ProcessID] != nil {
		session.key.ProcessID = mathrand.Uint32N(math.MaxInt32)
	}
	_, err := rand.Read(session.key.SecretKey)
	s.sessions[session.key.ProcessID] = session
	return err
}

func (s *Server) removeSession(session *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, session.key.ProcessID)
}

func (s *Server) cancelStatement(request *pgproto3.CancelRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if session := s.sessions[request.ProcessID]; session != nil && subtle.ConstantTimeCompare(session.key.SecretKey, request.SecretKey) == 1 {
		if cancel := session.cancelStatement.Load(); cancel != nil {
			(*cancel)()
		}
	}
}
