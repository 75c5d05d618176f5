package pgwire

import (
	"crypto/sha256"
	"crypto/tls"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// maxPasswordBytes is the largest message that an unauthenticated client may send.
const maxPasswordBytes = 4096

// receiveStartup negotiates encryption. It returns nil if the connection only carried a cancel request.
func (s *session) receiveStartup() (*pgproto3.StartupMessage, error) {
	for {
		message, err := s.backend.ReceiveStartupMessage()
		if err != nil {
			return nil, newStateError(protocolViolation, "read the startup message: %v", err)
		}
		_, isEncrypted := s.connection.(*tls.Conn)
		canEncrypt := s.server.config.TLS != nil && !isEncrypted
		switch message := message.(type) {
		case *pgproto3.CancelRequest:
			s.server.cancelStatement(message)
			return nil, nil
		case *pgproto3.StartupMessage:
			if canEncrypt {
				return nil, newStateError(invalidAuthorization, "this server requires TLS: connect with sslmode=verify-full")
			}
			return message, nil
		case *pgproto3.SSLRequest:
			if canEncrypt {
				_, err = io.WriteString(s.connection, "S")
				// A new backend discards any plaintext that the old one has buffered.
				s.setConnection(tls.Server(s.connection, s.server.config.TLS))
			} else {
				_, err = io.WriteString(s.connection, "N")
			}
		case *pgproto3.GSSEncRequest:
			_, err = io.WriteString(s.connection, "N")
		}
		if err != nil {
			return nil, err
		}
	}
}

// start authenticates the client and applies its initial settings.
func (s *session) start(startup *pgproto3.StartupMessage) (err error) {
	parameters := maps.Clone(startup.Parameters)
	s.negotiateVersion(startup.ProtocolVersion, parameters)
	password, err := s.receivePassword()
	if err != nil {
		return err
	}
	s.passwordDigest = sha256.Sum256([]byte(password))
	if s.executor, err = s.server.config.Authenticate(password); err != nil {
		return err
	}
	if s.initialSettings, err = newInitialSettings(parameters); err != nil {
		return err
	}
	s.settings = s.initialSettings
	if err := s.server.addSession(s); err != nil {
		return err
	}
	s.backend.SetMaxBodyLen(MaxMessageBytes)
	s.backend.Send(&pgproto3.AuthenticationOk{})
	s.backend.Send(&s.key)
	return s.sendReady()
}

// negotiateVersion declines minor versions above 3.0, and removes protocol extensions from parameters.
func (s *session) negotiateVersion(version uint32, parameters map[string]string) {
	var extensions []string
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
			delete(parameters, name)
		}
	}
	if version != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		s.backend.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
}

func (s *session) receivePassword() (string, error) {
	if !s.server.config.NeedsPassword {
		return "", nil
	}
	s.backend.Send(&pgproto3.AuthenticationCleartextPassword{})
	if err := s.flush(); err != nil {
		return "", err
	}
	message, err := s.backend.Receive()
	if password, ok := message.(*pgproto3.PasswordMessage); ok {
		return password.Password, nil
	}
	return "", newStateError(protocolViolation, "expected a password message, received %T (%v)", message, err)
}
