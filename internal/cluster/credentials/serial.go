package credentials

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"strings"

	"kilntrace/internal/base/input"
)

// serialLength is the number of hexadecimal digits of a serial number, which has 20 random bytes.
const serialLength = 40

// GetSerial returns the serial number that identifies certificate in revocations and in the audit log.
func GetSerial(certificate *x509.Certificate) string { return formatSerial(certificate.SerialNumber) }

func formatSerial(number *big.Int) string { return fmt.Sprintf("%0*x", serialLength, number) }

// ParseSerial returns the form of GetSerial. It accepts either letter case and colons, as OpenSSL and browsers show them.
func ParseSerial(text string) (string, error) {
	digits := strings.ReplaceAll(strings.TrimPrefix(strings.TrimSpace(text), "serial="), ":", "")
	number, isValid := new(big.Int).SetString(digits, 16)
	// OpenSSL omits leading zero bytes. Any other short number is truncated, and its revocation would refuse nobody.
	if !isValid || strings.ContainsAny(digits, "+-") || len(digits) > serialLength || len(digits) < serialLength-4 || len(digits)%2 != 0 {
		return "", input.Errorf("serial number %q: expected %d hexadecimal digits", text, serialLength)
	}
	return formatSerial(number), nil
}

// ReadCertificate returns the first certificate of the PEM file at path, in DER. The file needs no private key.
func ReadCertificate(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, &input.Error{Err: err}
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return block.Bytes, nil
		}
	}
	return nil, input.Errorf("%s holds no certificate; expected a .pem file of `kilntrace init`", path)
}

// GetSerial returns the serial number of the identity's certificate.
func (i *Identity) GetSerial() string { return GetSerial(i.certificate.Leaf) }

// ParseIssued parses a certificate in DER, and verifies that the identity's authority has issued it to a holder.
func (i *Identity) ParseIssued(encoded []byte) (*x509.Certificate, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, input.Errorf("certificate: %w", err)
	}
	if certificate.IsCA {
		return nil, input.Errorf("the certificate is that of an authority, not of a holder")
	}
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: i.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return nil, input.Errorf("the certificate is not valid in this cluster: %w", err)
	}
	return certificate, nil
}
