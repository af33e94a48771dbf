package credentials

import (
	"bytes"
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
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"software.sslmate.com/src/go-pkcs12"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
)

const (
	authorityName = "authority-key.pem"
	validity      = 10 * 365 * 24 * time.Hour
)

// Request lists what a credentials directory must hold besides the authority, the collector, and the shared admin and reader.
type Request struct {
	Readers     []string // the names of persons, like Admins
	Admins      []string
	AgentHosts  []string
	Taps        map[string][]string // the hosts of each tap, for which one agent uploads
	ServerNames []string            // DNS names and IP addresses at which curl and browsers reach collectors
}

// GetAgentPath returns the path of a host's credentials file in a directory that Initialize wrote.
func GetAgentPath(directory, host string) string {
	return filepath.Join(directory, "agents", url.PathEscape(host)+".pem")
}

// issuer writes the files of one credentials directory.
type issuer struct {
	directory    string
	authority    tls.Certificate
	writtenPaths []string
}

// Initialize creates the files that directory lacks and returns their paths. It keeps an existing
// authority and all existing credentials, except a collector's that lack one of request.ServerNames.
func Initialize(directory string, request Request) ([]string, error) {
	if err := errors.Join(checkPersonNames("--reader", request.Readers), checkPersonNames("--admin", request.Admins)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(directory, "agents"), 0o700); err != nil {
		return nil, &input.Error{Err: err}
	}
	i := &issuer{directory: directory}
	if err := i.openAuthority(); err != nil {
		return nil, err
	}
	err := errors.Join(i.ensureCollector(request.ServerNames),
		i.ensureClient(i.joinPath("admin.pem"), Holder{Admin, "admin"}),
		i.ensureBrowserClient(i.joinPath("reader"), Holder{Reader, "reader"}),
		i.ensurePersons(Reader, request.Readers), i.ensurePersons(Admin, request.Admins))
	for _, host := range request.AgentHosts {
		if err == nil {
			err = i.ensureClient(GetAgentPath(directory, host), Holder{Agent, host})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(request.Taps)) {
		if err == nil {
			err = i.ensureTap(name, request.Taps[name])
		}
	}
	return i.writtenPaths, err
}

func (i *issuer) joinPath(name string) string { return filepath.Join(i.directory, name) }

// isAbsent counts an empty file, which an earlier release left on a full disk.
func isAbsent(path string) bool {
	info, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0
}

func (i *issuer) openAuthority() (err error) {
	if isAbsent(i.joinPath(authorityName)) {
		if !isAbsent(i.joinPath("ca.pem")) || !isAbsent(i.joinPath("collector.pem")) {
			return input.Errorf("%s is missing; without it no credentials can be added to this cluster",
				i.joinPath(authorityName))
		}
		if err := i.issueCertificate(i.joinPath(authorityName), &x509.Certificate{
			Subject: pkix.Name{CommonName: "Kilntrace " + rand.Text()[:8]}, KeyUsage: x509.KeyUsageCertSign,
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}); err != nil {
			return err
		}
	}
	if i.authority, err = loadKeyPair(i.joinPath(authorityName)); err != nil {
		return err
	}
	if err := checkAuthorityExpiry(i.joinPath(authorityName), i.authority.Leaf); err != nil {
		return err
	}
	if isAbsent(i.joinPath("ca.pem")) {
		return i.writeFile(i.joinPath("ca.pem"), encodePEM("CERTIFICATE", i.authority.Leaf.Raw))
	}
	existing, err := os.ReadFile(i.joinPath("ca.pem"))
	if block, _ := pem.Decode(existing); block != nil && !bytes.Equal(block.Bytes, i.authority.Leaf.Raw) {
		return input.Errorf("%s is the key of another authority than %s", i.joinPath(authorityName), i.joinPath("ca.pem"))
	}
	return err
}

func newTemplate(holder Holder) *x509.Certificate {
	return &x509.Certificate{
		Subject:  pkix.Name{OrganizationalUnit: []string{string(holder.Role)}, CommonName: holder.Name},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

func (i *issuer) ensureClient(path string, holder Holder) error {
	if !isAbsent(path) {
		return nil
	}
	return i.issueCertificate(path, newTemplate(holder))
}

// ensureTap keeps the hosts of an existing certificate, since the spool of its agent can still hold their segments.
func (i *issuer) ensureTap(name string, hosts []string) error {
	path, template := GetAgentPath(i.directory, name), newTemplate(Holder{Agent, name})
	var permitted []string
	if !isAbsent(path) {
		existing, err := loadKeyPair(path)
		if err != nil {
			return err
		}
		permitted = existing.Leaf.Subject.Organization
	}
	template.Subject.Organization = slices.Compact(slices.Sorted(slices.Values(slices.Concat(permitted, hosts))))
	if len(template.Subject.Organization) == len(permitted) {
		return nil
	}
	return i.issueCertificate(path, template)
}

func (i *issuer) ensureCollector(names []string) error {
	path := i.joinPath("collector.pem")
	template := newTemplate(Holder{Collector, "collector"})
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	names = append([]string{serverName, "localhost", "127.0.0.1", "::1"}, names...)
	if !isAbsent(path) {
		existing, err := loadKeyPair(path)
		if err != nil {
			return err
		}
		template.DNSNames, template.IPAddresses = existing.Leaf.DNSNames, existing.Leaf.IPAddresses
		names = slices.DeleteFunc(names,
			func(name string) bool { return existing.Leaf.VerifyHostname(name) == nil })
		if len(names) == 0 {
			return nil
		}
	}
	for _, name := range names {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if parsed, err := url.Parse("//" + name); err != nil || name == "" || parsed.Hostname() != name {
			return input.Errorf("--name %q is not a DNS name or an IP address without a port", name)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return i.issueCertificate(path, template)
}

// ensureBrowserClient writes stem.pem, and the same credentials as stem.p12 (PKCS #12), which browsers import.
func (i *issuer) ensureBrowserClient(stem string, holder Holder) error {
	if !isAbsent(stem+".pem") && !isAbsent(stem+".p12") {
		return nil
	}
	if err := i.ensureClient(stem+".pem", holder); err != nil {
		return err
	}
	client, err := loadKeyPair(stem + ".pem")
	if err != nil {
		return err
	}
	password := rand.Text()
	archive, err := pkcs12.Modern2023.Encode(client.PrivateKey, client.Leaf, nil, password)
	if err != nil {
		return err
	}
	if err := i.writeFile(stem+".p12.password", []byte(password+"\n")); err != nil {
		return err
	}
	return i.writeFile(stem+".p12", archive)
}

// issueCertificate writes a new key with its certificate, which is self-signed if there is no authority yet.
func (i *issuer) issueCertificate(path string, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	// A controller whose clock was reset must still be able to verify a collector.
	template.NotBefore = time.Unix(0, 0)
	template.NotAfter = time.Now().Add(validity)
	parent := template
	signer := any(key)
	chain := []byte(nil)
	if i.authority.Leaf != nil {
		parent = i.authority.Leaf
		signer = i.authority.PrivateKey
		chain = encodePEM("CERTIFICATE", i.authority.Leaf.Raw)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return i.writeFile(path, slices.Concat(encodePEM("CERTIFICATE", certificate), encodePEM("PRIVATE KEY", encodedKey),
		chain))
}

func encodePEM(kind string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})
}

func (i *issuer) writeFile(path string, data []byte) error {
	err := fileutil.WritePrivate(path, data)
	if err == nil {
		i.writtenPaths = append(i.writtenPaths, path)
	}
	return err
}
