// Package pki creates and loads the certificates of a cluster: one private
// certificate authority, and one certificate that is a node's identity.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The files of a certificate directory. A node needs all but AuthorityKeyFile; a client needs only AuthorityFile.
const (
	AuthorityFile    = "ca.crt"
	AuthorityKeyFile = "ca.key"
	NodeFile         = "node.crt"
	NodeKeyFile      = "node.key"
)

const (
	// nodeServerName is in every node certificate. Nodes verify it instead of
	// each other's addresses, so a node can move without a new certificate.
	nodeServerName    = "node.shardstat.internal"
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// renewalPeriod is how long before the expiry of a certificate nodes and commands warn about it.
	renewalPeriod = 30 * 24 * time.Hour
)

// Create writes a node certificate to directory, valid for lifetime or until its authority expires. Clients
// accept it for loopback and for hosts, which are names, wildcards or IP
// addresses; without any, for those of the certificate that it replaces.
// The authority in directory signs it, and is created if directory has none of its four files.
func Create(directory string, hosts []string, lifetime time.Duration) error {
	if lifetime <= 0 {
		return fmt.Errorf("the lifetime of the node certificate is %s, expected a positive one", lifetime)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return err
	}
	template := newTemplate("shardstat node", lifetime)
	if authorityExpiry := authority.Leaf.NotAfter; time.Now().After(authorityExpiry) {
		return fmt.Errorf("the authority in %s expired at %s; create a new one in another directory", directory, authorityExpiry.Format(time.RFC3339))
	} else if template.NotAfter.After(authorityExpiry) {
		template.NotAfter = authorityExpiry
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	certificatePath, keyPath := filepath.Join(directory, NodeFile), filepath.Join(directory, NodeKeyFile)
	if _, err := os.Stat(certificatePath); err == nil && len(hosts) == 0 {
		previous, err := readCertificate(certificatePath)
		if err != nil {
			return fmt.Errorf("read the hosts of %s: %w", certificatePath, err)
		}
		template.DNSNames, template.IPAddresses = previous.DNSNames, previous.IPAddresses
		return issueCertificate(template, &authority, certificatePath, keyPath)
	}
	for _, host := range append([]string{nodeServerName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issueCertificate(template, &authority, certificatePath, keyPath)
}

func readCertificate(path string) (*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, errors.New("the file has no PEM block")
	}
	return x509.ParseCertificate(block.Bytes)
}

func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	certificatePath, keyPath := filepath.Join(directory, AuthorityFile), filepath.Join(directory, AuthorityKeyFile)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		// A new authority would overwrite the keys of an existing one, and the nodes would refuse its certificates.
		for _, name := range []string{AuthorityKeyFile, NodeFile, NodeKeyFile} {
			if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
				return tls.Certificate{}, fmt.Errorf("%s has %s but no %s; a renewal needs both %[3]s and %s, and a new authority needs another directory",
					directory, name, AuthorityFile, AuthorityKeyFile)
			}
		}
		template := newTemplate("shardstat authority", authorityLifetime)
		template.KeyUsage = x509.KeyUsageCertSign
		template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
		if err := issueCertificate(template, nil, certificatePath, keyPath); err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(certificatePath, keyPath)
}

// newTemplate starts the validity in 1970, so that a node whose clock is behind still starts and reaches the others.
func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, NotBefore: time.Unix(0, 0), NotAfter: time.Now().Add(lifetime)}
}

// issueCertificate writes a new key and its certificate, which is self-signed if signer is nil.
func issueCertificate(template *x509.Certificate, signer *tls.Certificate, certificatePath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return fmt.Errorf("create %s: %w", certificatePath, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}

// Identity is a node's certificate, and the authority that it trusts.
type Identity struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiry      time.Time
}

// Load reads the identity in directory, and checks that the authority accepts it now.
// If directory is empty, it returns the nil Identity, which stands for no TLS.
func Load(directory string) (*Identity, error) {
	if directory == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, NodeFile), filepath.Join(directory, NodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the node certificate in %s: %w", directory, err)
	}
	encodedAuthority, err := os.ReadFile(filepath.Join(directory, AuthorityFile))
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(encodedAuthority)
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: authorities, DNSName: nodeServerName})
	if err != nil {
		return nil, fmt.Errorf("verify %s against %s in %s: %w", NodeFile, AuthorityFile, directory, err)
	}
	earliest := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return &Identity{certificate: certificate, authorities: authorities, expiry: earliest.NotAfter}, nil
}

// GetExpiry returns the time at which the node's certificate or its authority expires, whichever is earlier.
func (i *Identity) GetExpiry() time.Time { return i.expiry }

// DescribeNearExpiry returns a warning if expiry is within the renewal period, and otherwise "".
func DescribeNearExpiry(expiry, now time.Time) string {
	if expiry.Sub(now) > renewalPeriod {
		return ""
	}
	return fmt.Sprintf("the node certificate is valid until %s, after which nodes cannot connect to each other; "+
		"renew it with 'shardstat cert create', in a new directory if %s expires too", expiry.UTC().Format(time.RFC3339), AuthorityFile)
}

// NewPeerConfig returns the mutual TLS configuration for both ends of a connection between nodes.
// Like NewServerConfig, it returns nil for a nil Identity.
func (i *Identity) NewPeerConfig() *tls.Config {
	config := i.NewServerConfig()
	if config != nil {
		config.ServerName, config.RootCAs = nodeServerName, i.authorities
		config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, i.authorities
	}
	return config
}

// NewServerConfig returns the configuration of a port for clients, which present tokens instead of certificates.
func (i *Identity) NewServerConfig() *tls.Config {
	if i == nil {
		return nil
	}
	return &tls.Config{Certificates: []tls.Certificate{i.certificate}, MinVersion: tls.VersionTLS12}
}
