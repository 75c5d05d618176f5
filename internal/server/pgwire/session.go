package pgwire

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// session is one connection. Other goroutines use only connection, key, passwordDigest and cancelStatement.
type session struct {
	server     *Server
	connection net.Conn
	reader     *clientReader
	output     *bufio.Writer
	backend    *pgproto3.Backend
	executor   Executor
	types      *pgtype.Map

	key             pgproto3.BackendKeyData
	passwordDigest  [sha256.Size]byte
	cancelStatement atomic.Pointer[context.CancelFunc]

	// reportedSettings are the values that the client has last been told.
	settings, initialSettings, reportedSettings settings
	// transaction is nil between transactions.
	transaction *transaction

	statements map[string]*preparedStatement
	portals    map[string]*portal
	memory     sessionMemory
	// isSkipping is set from an error in the extended protocol until the next Sync.
	isSkipping bool
	// withheldCompletion is the reply to an Execute whose change the next message may commit.
	withheldCompletion *pgproto3.CommandComplete
}

func newSession(server *Server, connection net.Conn) *session {
	s := &session{server: server, types: pgtype.NewMap(), statements: map[string]*preparedStatement{}, portals: map[string]*portal{}}
	s.memory = newSessionMemory(server.config.Memory)
	s.setConnection(connection)
	return s
}

func (s *session) setConnection(connection net.Conn) {
	s.connection, s.reader = connection, &clientReader{connection: connection}
	s.output = bufio.NewWriter(clientWriter{connection})
	s.backend = pgproto3.NewBackend(s.reader, s.output)
	s.backend.SetMaxBodyLen(maxPasswordBytes)
}

// run serves the session. It returns the error that ends it, if any.
func (s *session) run(ctx context.Context) error {
	if err := s.connection.SetDeadline(time.Now().Add(StartupTimeout)); err != nil {
		return err
	}
	startup, err := s.receiveStartup()
	if err != nil && s.server.draining.Err() != nil { // Shutdown has ended the read, which is no fault of the client.
		return errShutdown
	} else if startup == nil {
		return err
	}
	if err := cmp.Or(s.start(startup), s.connection.SetDeadline(time.Time{})); err != nil {
		return err
	}
	if s.server.draining.Err() != nil { // Clearing the deadline may have undone that of Shutdown.
		return errShutdown
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.memory.release()
	s.reader.chunks = make(chan []byte, readAheadChunks)
	s.server.goroutines.Go(func() { s.reader.readAhead(ctx, cancel) })
	for {
		s.reader.fetchDeadline = s.findFetchDeadline()
		message, err := s.backend.Receive()
		switch tooLong, isTooLong := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); {
		case isTooLong:
			return newStateError(programLimitExceeded, "a message has %d bytes; the limit is %d", tooLong.ActualBodyLen, MaxMessageBytes)
		case errors.Is(err, errUnfetchedPortal):
			return errUnfetchedPortal
		case err != nil && s.server.draining.Err() != nil:
			return errShutdown
		case err != nil:
			return newStateError(protocolViolation, "read a message: %v", err)
		}
		if _, isLast := message.(*pgproto3.Terminate); isLast {
			return nil
		}
		if err := s.handleMessage(ctx, message); err != nil {
			return err
		}
	}
}

// handleMessage reports a failed statement to the client, and returns only errors of the connection.
func (s *session) handleMessage(ctx context.Context, message pgproto3.FrontendMessage) error {
	_, isSync := message.(*pgproto3.Sync)
	if s.isSkipping && !isSync {
		return nil
	}
	if !isSync {
		s.sendWithheldCompletion()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.cancelStatement.Store(&cancel)
	defer s.trimMemory(message)

	var err error
	switch message := message.(type) {
	case *pgproto3.Flush:
		return s.flush()
	case *pgproto3.Sync:
		s.isSkipping = false
	case *pgproto3.Query:
		err = s.runSimpleQuery(ctx, message.String)
	default:
		if err := s.handleExtendedMessage(ctx, message); err != nil {
			s.isSkipping = true
			s.failStatement(err)
			return s.flush()
		}
		return s.backend.Flush() // The backend's own buffer would grow until the end of a pipeline.
	}
	if err == nil {
		err = s.commitImplicitTransaction(ctx)
	}
	if err != nil {
		s.withheldCompletion = nil
		s.failStatement(err)
	}
	s.sendWithheldCompletion()
	return s.sendReady()
}

// completeCommand withholds tag if a Sync would commit a change. The error of that commit then replaces tag,
// because psycopg's pipeline mode cannot attribute an error that follows the last CommandComplete.
func (s *session) completeCommand(portal *portal, tag string) {
	s.withheldCompletion = &pgproto3.CommandComplete{CommandTag: []byte(tag)}
	block := s.transaction
	if portal.statement == nil || block == nil || block.isExplicit || block.schemaChange == nil {
		s.sendWithheldCompletion()
	}
}

func (s *session) sendWithheldCompletion() {
	if s.withheldCompletion != nil {
		s.backend.Send(s.withheldCompletion)
		s.withheldCompletion = nil
	}
}

func (s *session) runSimpleQuery(ctx context.Context, text string) error {
	delete(s.portals, "")
	statements, err := s.parseStatements(ctx, text)
	if err == nil && len(statements) == 0 {
		s.backend.Send(&pgproto3.EmptyQueryResponse{})
	}
	for index, parsed := range statements {
		s.ensureTransaction().isMultiStatement = len(statements) > 1
		portal := &portal{parsed: parsed}
		if err = s.runPortal(ctx, portal); err == nil && index == len(statements)-1 && !returnsRows(parsed.Statement) {
			// As in PostgreSQL, a failed commit replaces the last statement's command tag instead of following it.
			err = s.commitImplicitTransaction(ctx)
		}
		if err == nil {
			err = s.sendSimpleResult(ctx, portal)
		}
		if err != nil {
			break
		}
	}
	return err
}

func (s *session) sendSimpleResult(ctx context.Context, portal *portal) error {
	if returnsRows(portal.parsed.Statement) {
		if err := s.describePortal(ctx, portal); err != nil {
			return err
		}
	}
	return s.executePortal(ctx, portal, 0)
}

// sendReady ends an exchange of messages.
func (s *session) sendReady() error {
	for _, definition := range settingDefinitions {
		if reported, found := s.reportedSettings[definition.name]; definition.isReported && (!found || reported != s.settings[definition.name]) {
			s.backend.Send(&pgproto3.ParameterStatus{Name: definition.name, Value: s.settings[definition.name]})
		}
	}
	s.reportedSettings = s.settings
	if s.transaction == nil {
		clear(s.portals)
	}
	s.backend.Send(&pgproto3.ReadyForQuery{TxStatus: s.getTransactionStatus()})
	return s.flush()
}

// sendNotice sends a NOTICE or a WARNING, unless client_min_messages suppresses it.
func (s *session) sendNotice(severity, message string) {
	if level := s.settings[minMessagesSetting]; level != "error" && (level != "warning" || severity == "WARNING") {
		s.backend.Send(&pgproto3.NoticeResponse{Severity: severity, SeverityUnlocalized: severity, Code: "00000", Message: message})
	}
}
