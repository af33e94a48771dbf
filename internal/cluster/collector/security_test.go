package collector_test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
)

// createCredentials initializes a credentials directory, and returns a function that loads its files.
func createCredentials(t testing.TB, agentHosts ...string) func(name string) *credentials.Identity {
	directory := t.TempDir()
	_, err := credentials.Initialize(directory, credentials.Request{AgentHosts: agentHosts})
	requireSuccess(t, err)
	return func(name string) *credentials.Identity {
		identity, err := credentials.Load(filepath.Join(directory, name+".pem"))
		requireSuccess(t, err)
		return identity
	}
}

func TestRolesRestrictRoutes(t *testing.T) {
	t.Parallel()
	loadIdentity := createCredentials(t, "host", "other")
	cluster := collectortest.Start(t, 3, collectortest.Options{Configure: func(_ int, config *collector.Config) {
		config.Identity = loadIdentity("collector")
	}})
	connect := func(identity *credentials.Identity) *api.Client {
		client, err := api.NewClient(cluster.Addresses[1], identity)
		requireSuccess(t, err)
		return client
	}
	epoch := makeLiveEpoch(1, 0)
	for _, name := range []string{"agents/host", "agents/other", "reader", "admin"} {
		client := connect(loadIdentity(name))
		_, err := client.PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: epoch},
			api.EncodeFrames(makeSegments(t, epoch, 0, 1)))
		if name == "agents/host" && err != nil ||
			name != "agents/host" && api.GetStatusCode(err) != http.StatusForbidden {
			t.Errorf("upload as %s returned %v", name, err)
		}
		for route, permittedNames := range map[string]string{
			"GET /readyz":                  "agents/host agents/other reader admin",
			"GET /metrics":                 "reader admin",
			"GET /api/v1/status":           "reader admin",
			"GET /api/v1/window":           "reader admin",
			"GET /api/v1/segments":         "reader admin",
			"GET /api/v1/host?host=host":   "agents/host reader admin",
			"GET /api/v1/epochs":           "reader admin",
			"DELETE /api/v1/epochs":        "admin",
			"POST /api/v1/epochs":          "admin",
			"POST /api/v1/models":          "admin",
			"POST /api/v1/holds":           "admin",
			"DELETE /api/v1/holds/1":       "admin",
			"POST /api/v1/decommission":    "admin",
			"POST /api/v1/revocations":     "admin",
			"GET /api/v1/revocations":      "reader admin",
			"GET /api/v1/audit":            "admin",
			"POST /peer/v1/replicate":      "",
			"POST /peer/v1/calls":          "",
			"POST /peer/v1/repair":         "",
			"POST /peer/v1/catalog/append": "",
		} {
			method, path, _ := strings.Cut(route, " ")
			_, err := client.Call(t.Context(), method, path, nil)
			if strings.Contains(permittedNames, name) == (api.GetStatusCode(err) == http.StatusForbidden) {
				t.Errorf("%s as %s returned %v", route, name, err)
			}
		}
	}
	for _, identity := range []*credentials.Identity{nil, createCredentials(t)("admin")} {
		err := connect(identity).CheckReady(t.Context())
		if !api.IsPermanent(err) || !strings.Contains(err.Error(), "--credentials") {
			t.Errorf("a client without this cluster's credentials got %v", err)
		}
	}
	withoutCertificate := loadIdentity("reader").ClientConfig()
	withoutCertificate.Certificates = nil
	_, err := (&http.Client{
		Transport: &http.Transport{TLSClientConfig: withoutCertificate},
	}).Get("https://" + cluster.Addresses[0] + api.ReadyPath)
	if err == nil {
		t.Error("a client without a certificate got a response")
	}
}

// A process that has loaded its credentials keeps running after they expire.
func TestCertificateThatExpiredInUseIsNamed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	issueIdentity := func(t *testing.T, name string) *credentials.Identity {
		path := filepath.Join(directory, name)
		requireSuccess(t, os.RemoveAll(path))
		_, err := credentials.Initialize(directory, credentials.Request{})
		requireSuccess(t, err)
		identity, err := credentials.Load(path)
		requireSuccess(t, err)
		return identity
	}
	validServer, validClient := issueIdentity(t, "collector.pem"), issueIdentity(t, "admin.pem")
	var expiredServer, expiredClient *credentials.Identity
	synctest.Test(t, func(t *testing.T) { // its clock starts in 2000
		expiredServer, expiredClient = issueIdentity(t, "collector.pem"), issueIdentity(t, "admin.pem")
	})
	for expected, parties := range map[string]struct{ server, client *credentials.Identity }{
		"rejects --credentials: .*expired certificate":            {validServer, expiredClient},
		"certificate of collector .* has expired.* is after 2009": {expiredServer, validClient},
	} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = parties.server.ServerConfig()
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		defer server.Close()
		client, err := api.NewClient(server.URL, parties.client)
		requireSuccess(t, err)
		err = client.CheckReady(t.Context())
		if !api.IsPermanent(err) || !regexp.MustCompile(expected).MatchString(err.Error()) {
			t.Errorf("error %v, expected a permanent one that matches %q", err, expected)
		}
	}
}

func TestLoopbackListenerRefusesRequestsFromOtherSites(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 1, collectortest.Options{})
		for _, modify := range []func(*http.Request){
			func(r *http.Request) { r.Host = "site.example" },
			func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
		} {
			request, err := f.Client(0).NewRequest(t.Context(), http.MethodPost, api.HoldsPath, nil)
			requireSuccess(t, err)
			modify(request)
			if _, err := f.Client(0).Do(request); api.GetStatusCode(err) != http.StatusForbidden {
				t.Errorf("error = %v, expected status 403", err)
			}
		}
	})
}
