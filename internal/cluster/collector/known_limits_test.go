package collector_test

import (
	"fmt"
	"net/http"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestRepeatedReleaseWithoutHeadersKeepsALaterHold(t *testing.T) {
	f := startFixture(t, 2, collectortest.Options{})
	address := fmt.Sprintf("http://%s/api/v1/holds/%v", f.Addresses[0], f.addHold(0, 100, 101).ID)
	sendRelease := func() {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, address, nil)
		requireSuccess(t, err)
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		requireSuccess(t, response.Body.Close())
	}
	sendRelease()
	f.addHold(0, 100, 101)
	sendRelease() // a delayed copy
	holds, err := f.Client(0).ListHolds(t.Context())
	requireSuccess(t, err)
	testutil.ExpectFailure(t, "2.2", func(t testing.TB) {
		if len(holds) != 1 {
			t.Errorf("the holds are %v, expected the second one", holds)
		}
	})
}
