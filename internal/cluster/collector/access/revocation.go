package access

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/credentials"
)

// These bound the size of the revocations in the catalog.
const (
	maxRevocationCount = 10_000
	maxNoteSize        = 256
)

// RevokeCertificate answers a POST of api.RevocationsPath.
func (g *Guard) RevokeCertificate(r *http.Request, request api.RevocationRequest) (api.Revocation, error) {
	revocation, err := g.parseRequest(request)
	if err != nil {
		return revocation, err
	}
	state, err := g.cluster.SyncState(r.Context())
	if err != nil {
		return revocation, err
	}
	if _, isRevoked := state.Revocations[revocation.Serial]; !isRevoked {
		if len(state.Revocations) >= maxRevocationCount {
			return revocation, input.Errorf("the cluster has reached the limit of %d revocations; run `kilntrace init` in a new directory "+
				"and replace all credentials", maxRevocationCount)
		}
		author, _ := credentials.GetClient(r.TLS)
		revocation.Author, revocation.RevokedAt = author.Name, g.cluster.GetTime().UTC()
		if state, err = g.cluster.ProposeCommand(r.Context(), catalog.Command{Revoke: &revocation}); err != nil {
			return revocation, err
		}
	}
	return state.Revocations[revocation.Serial], nil
}

// parseRequest returns the revocation for request, without its author and time.
func (g *Guard) parseRequest(request api.RevocationRequest) (revocation api.Revocation, err error) {
	switch {
	case g.identity == nil:
		return revocation, errNoCredentials
	case len(request.Note) > maxNoteSize:
		return revocation, input.Errorf("the note has %d bytes, expected at most %d", len(request.Note), maxNoteSize)
	case (len(request.Certificate) == 0) == (request.Serial == ""):
		return revocation, input.Errorf("give either a certificate or a serial number")
	case request.Serial != "":
		if revocation.Serial, err = credentials.ParseSerial(request.Serial); err != nil {
			return revocation, err
		}
	default:
		certificate, err := g.identity.ParseIssued(request.Certificate)
		if err != nil {
			return revocation, err
		}
		holder := credentials.GetHolder(certificate)
		revocation = api.Revocation{Serial: credentials.GetSerial(certificate), Role: holder.Role, Name: holder.Name}
	}
	if user, isInUse := g.findCertificateUser(revocation.Serial); isInUse {
		return revocation, input.Errorf("the certificate of the collectors cannot be revoked while %s uses it; delete collector.pem, "+
			"run `kilntrace init`, and restart each collector with the new file", user.Address)
	}
	revocation.Note, revocation.WasUnused = request.Note, true
	return revocation, nil
}

// findCertificateUser returns a member that serves with the certificate of the given serial number.
func (g *Guard) findCertificateUser(serial string) (api.Member, bool) {
	if serial == g.identity.GetSerial() {
		return g.cluster.Self(), true
	}
	return g.cluster.FindCertificateUser(serial)
}

// IsCertificateInUse reports whether a running member has the certificate of the given serial number.
func (g *Guard) IsCertificateInUse(serial string) bool {
	if g.identity == nil {
		return false
	}
	_, isInUse := g.findCertificateUser(serial)
	return isInUse
}

// isLockedOut reports whether the certificate with the given serial number is revoked even for a member that returns with it. A
// collector never locks out its own certificate.
func (g *Guard) isLockedOut(serial string) bool {
	return g.getRevocations()[serial].WasUnused && serial != g.identity.GetSerial()
}

// ListRevocations answers a GET of api.RevocationsPath.
func (g *Guard) ListRevocations(r *http.Request) ([]api.Revocation, error) {
	state, err := g.cluster.SyncState(r.Context())
	if err != nil {
		return nil, err
	}
	revocations := slices.AppendSeq([]api.Revocation{}, maps.Values(state.Revocations))
	slices.SortFunc(revocations, func(a, b api.Revocation) int {
		return cmp.Or(a.RevokedAt.Compare(b.RevokedAt), cmp.Compare(a.Serial, b.Serial))
	})
	return revocations, nil
}
