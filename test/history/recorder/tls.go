package recorder

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
)

const postgresSSLRequestCode = 80877103

// loadTLSConfig returns nil if caFile is "".
func loadTLSConfig(caFile string) (config *tls.Config, err error) {
	if caFile == "" {
		return nil, nil
	}
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// startPostgresTLS sends an SSLRequest on a new connection to address, and returns the encrypted connection.
func startPostgresTLS(connection net.Conn, address string, config *tls.Config) (net.Conn, error) {
	if err := binary.Write(connection, binary.BigEndian, []uint32{8, postgresSSLRequestCode}); err != nil {
		return nil, err
	}
	var reply [1]byte
	if _, err := io.ReadFull(connection, reply[:]); err != nil {
		return nil, err
	}
	if reply[0] != 'S' {
		return nil, fmt.Errorf("the reply to SSLRequest is %q, expected 'S'", reply[0])
	}
	host, _, err := net.SplitHostPort(address)
	config = config.Clone()
	config.ServerName = host
	return tls.Client(connection, config), err
}
