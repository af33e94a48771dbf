package api

import (
	"context"
	"net/http"
	"time"

	"kilntrace/internal/cluster/credentials"
)

// RevocationsPath is the route that revokes a certificate (POST), and lists the revoked ones (GET).
const RevocationsPath = "/api/v1/revocations"

// RevocationRequest names a certificate by exactly one of Certificate and Serial.
type RevocationRequest struct {
	Certificate []byte `json:"certificate,omitempty"` // DER
	Serial      string `json:"serial,omitempty"`
	Note        string `json:"note,omitempty"`
}

// Revocation is a certificate that every collector refuses.
type Revocation struct {
	Serial    string           `json:"serial"`
	Role      credentials.Role `json:"role,omitempty"` // like Name, empty if the request had only the serial number
	Name      string           `json:"name,omitempty"`
	RevokedAt time.Time        `json:"revoked_at"`
	Author    string           `json:"author"`
	Note      string           `json:"note,omitempty"`
	// WasUnused says that no running member had the certificate. An earlier release also accepted the revocation of one in use.
	WasUnused bool `json:"was_unused,omitempty"`
}

// RevokeCertificate revokes a certificate for good. A repetition returns the first revocation.
func (c *Client) RevokeCertificate(ctx context.Context, request RevocationRequest) (revocation Revocation, err error) {
	err = c.CallJSON(ctx, http.MethodPost, RevocationsPath, request, &revocation)
	return revocation, explainAbsentRoute(err, "revoke certificates")
}

// ListRevocations returns the revoked certificates, oldest first.
func (c *Client) ListRevocations(ctx context.Context) (revocations []Revocation, err error) {
	err = c.CallJSON(ctx, http.MethodGet, RevocationsPath, nil, &revocations)
	return revocations, explainAbsentRoute(err, "revoke certificates")
}

// explainAbsentRoute replaces the response of a collector of an earlier release, which cannot do operation.
func explainAbsentRoute(err error, operation string) error {
	if GetStatusCode(err) == http.StatusNotFound {
		return Errorf(http.StatusNotFound, "the collector is of a release that cannot %s; upgrade it", operation)
	}
	return err
}
