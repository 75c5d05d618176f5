package kafka

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// Connection says how to reach and authenticate to the brokers.
type Connection struct {
	// Brokers lists HOST:PORT addresses, from which the others are discovered.
	Brokers []string
	// UsesTLS is implied by the PEM files. Without CAFile, the system's authorities are trusted.
	UsesTLS                          bool
	CAFile, CertificateFile, KeyFile string
	// Mechanism is empty, or the SASL mechanism plain, scram-sha-256 or scram-sha-512.
	Mechanism, User, Password string
}

// listMaxVersions omits the later versions of ApiVersions. They add nothing that
// a consumer needs, and librdkafka's mock broker answers them with a malformed error.
func listMaxVersions() *kversion.Versions {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.ApiVersions.Int16(), 2)
	return versions
}

func (c *Connection) buildOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.ClientID("shardstat"), kgo.DisableClientMetrics(), kgo.MaxVersions(listMaxVersions())}
	if len(c.Brokers) == 0 {
		return nil, errors.New("--kafka has no address, expected HOST:PORT")
	}
	for _, broker := range c.Brokers {
		if broker == "" || strings.Contains(broker, "/") {
			return nil, fmt.Errorf("--kafka has the address %q, expected HOST:PORT", broker)
		}
	}
	if c.UsesTLS || c.CAFile != "" || c.CertificateFile != "" || c.KeyFile != "" {
		config, err := c.loadTLSConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	if c.Mechanism != "" || c.User != "" {
		mechanism, err := c.newMechanism()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.SASL(mechanism))
	}
	return options, nil
}

func (c *Connection) loadTLSConfig() (*tls.Config, error) {
	config := &tls.Config{}
	if c.CAFile != "" {
		certificates, err := os.ReadFile(c.CAFile)
		if err != nil {
			return nil, fmt.Errorf("read --kafka-ca-file: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--kafka-ca-file %q contains no PEM certificate", c.CAFile)
		}
	}
	if c.CertificateFile == "" && c.KeyFile == "" {
		return config, nil
	}
	// Each connection reads the files, so that a renewed certificate needs no restart.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(c.CertificateFile, c.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("read --kafka-cert-file and --kafka-key-file: %w", err)
		}
		return &certificate, nil
	}
	_, err := config.GetClientCertificate(nil)
	return config, err
}

func (c *Connection) newMechanism() (sasl.Mechanism, error) {
	if c.User == "" || c.Password == "" {
		return nil, errors.New("SASL needs --kafka-user, and a password in --kafka-password-file or $SHARDSTAT_KAFKA_PASSWORD")
	}
	switch strings.ToLower(c.Mechanism) {
	case "plain":
		return plain.Auth{User: c.User, Pass: c.Password}.AsMechanism(), nil
	case "scram-sha-256":
		return scram.Auth{User: c.User, Pass: c.Password}.AsSha256Mechanism(), nil
	case "scram-sha-512":
		return scram.Auth{User: c.User, Pass: c.Password}.AsSha512Mechanism(), nil
	}
	return nil, fmt.Errorf("--kafka-sasl is %q, expected plain, scram-sha-256 or scram-sha-512", c.Mechanism)
}
