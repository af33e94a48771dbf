package stitch

import (
	"fmt"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model/deployment"
)

func TestHolderThatAcquiredTheLockLongAgoOnOneOfManyUndeclaredHosts(t *testing.T) {
	f := newLockFixture()
	for index := range maxWitnessCount {
		f.model.Deployment.Hosts = append(f.model.Deployment.Hosts, deployment.Host{Name: fmt.Sprint("spare", index)})
	}
	f.addRelayedCall(7, 1, doneType)
	f.addUseOnGamma(noticeType, 1)
	f.addUseOnGamma(requestType, 2)
	f.count += 600e3
	links := f.describeLinks(t, f.addRelayedCall(7, 9, refusedType))
	testutil.ExpectFailure(t, "undeclared-lock-host", func(t testing.TB) { expectHolder(t, "an old stay", links, "2", "0.90") })
}
