// Package credentials issues and loads the certificates for mutual TLS, and defines the roles.
//
// A credentials file is PEM: the holder's certificate, its private key, and the certificate of the
// cluster's authority. The subject's organizational unit is the role; its common name is the holder.
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/base/input"
)

// Role is a set of permitted operations.
type Role string

// The roles.
const (
	Any       Role = "any"       // as a requirement: every certificate of the cluster
	Agent     Role = "agent"     // uploads the segments of one host
	Reader    Role = "reader"    // queries
	Admin     Role = "admin"     // queries, and changes models, holds and the roster
	Collector Role = "collector" // everything but uploading as an agent
)

// Permits reports whether the holder of r may use a route that requires the given role.
func (r Role) Permits(required Role) bool {
	switch required {
	case Any:
		return true
	case Reader:
		return r == Reader || r == Admin || r == Collector
	case Admin:
		return r == Admin || r == Collector
	}
	return r == required
}

// Holder is the authenticated party of a connection.
type Holder struct {
	Role Role
	Name string // for an agent, its host or its tap
}

// GetHolder returns the holder of a verified certificate.
func GetHolder(certificate *x509.Certificate) Holder {
	subject := certificate.Subject
	return Holder{Role(strings.Join(subject.OrganizationalUnit, ",")), subject.CommonName}
}

// PermitsHost reports whether the client of a connection is the agent of host, or of a tap with it. The organization names of a
// tap's certificate are its hosts. A loopback listener, where state is nil, permits every host.
func PermitsHost(state *tls.ConnectionState, host string) bool {
	holder, found := GetClient(state)
	if !found {
		return true
	} else if tapHosts := state.PeerCertificates[0].Subject.Organization; len(tapHosts) > 0 {
		return slices.Contains(tapHosts, host)
	}
	return holder.Name == host
}

// GetClient returns the authenticated client of a connection. There is none on a loopback listener, where state is nil.
func GetClient(state *tls.ConnectionState) (holder Holder, found bool) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return holder, false
	}
	return GetHolder(state.PeerCertificates[0]), true
}

// serverName is in every collector certificate. Kilntrace's clients verify it instead of the
// address, so that collectors can be added or moved without new certificates.
const serverName = "collector.kilntrace.invalid"

// Identity is a loaded credentials file. A nil Identity means cleartext on loopback.
type Identity struct {
	Holder
	certificate tls.Certificate
	authority   *x509.CertPool
}

// Load reads the credentials file at path. An empty path yields nil.
func Load(path string) (*Identity, error) {
	if path == "" {
		return nil, nil
	}
	certificate, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	if len(certificate.Certificate) != 2 {
		return nil, input.Errorf("%s: found %d certificates, expected the holder's and the authority's, as `kilntrace init` writes them",
			path, len(certificate.Certificate))
	}
	root, err := x509.ParseCertificate(certificate.Certificate[1])
	if err != nil {
		return nil, input.Errorf("%s: %w", path, err)
	}
	if err := checkAuthorityExpiry(path, root); err != nil {
		return nil, err
	}
	if expiry := certificate.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, input.Errorf("%s: the certificate expired at %s; delete the file and run `kilntrace init` again",
			path, expiry.UTC().Format(time.RFC3339))
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o006 != 0 {
		slog.Warn("every user of this machine can access the private key; run chmod 600", "file", path, "mode",
			fmt.Sprintf("%04o", info.Mode().Perm()))
	}
	identity := &Identity{GetHolder(certificate.Leaf), certificate, x509.NewCertPool()}
	identity.authority.AddCert(root)
	return identity, nil
}

// checkAuthorityExpiry returns an error if authority, which the file at path holds, has expired. No certificate that
// it signs is valid then.
func checkAuthorityExpiry(path string, authority *x509.Certificate) error {
	if time.Now().After(authority.NotAfter) {
		return input.Errorf("%s: the cluster's authority expired at %s; check the clock, or run `kilntrace init` "+
			"in a new directory and replace all credentials", path, authority.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}

func loadKeyPair(path string) (tls.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, &input.Error{Err: err}
	}
	certificate, err := tls.X509KeyPair(text, text)
	if err != nil {
		return tls.Certificate{}, input.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}

// ClientConfig returns the TLS configuration for connections to collectors.
func (i *Identity) ClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.certificate},
		RootCAs:      i.authority,
		ServerName:   serverName,
	}
}

// ServerConfig returns a collector's TLS configuration, which requires a client certificate.
func (i *Identity) ServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.certificate},
		ClientCAs:    i.authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// IsLoopback reports whether address, a host with or without a port, is "localhost" or a loopback
// IP address. It resolves no names.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}
