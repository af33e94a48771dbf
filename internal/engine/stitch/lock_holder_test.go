package stitch

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// startSlowRequest starts a request for key 7 whose handler on beta awaits a call. The returned function replies to it.
func (f *fixture) startSlowRequest(owner uint64, replyType wire.TypeIndex) (*testRun, func()) {
	run := f.startRun(beta, f.newKeyedMessage(desk, beta, requestType, 7, owner))
	run.addStep(0, f.newMessage(beta, desk, requestType))
	return run, func() {
		run.addStep(1, f.newMessage(desk, beta, doneType))
		run.addStep(0, f.newMessage(beta, desk, replyType), 2)
	}
}

func expectHolder(t testing.TB, name, links, holder, confidence string) {
	t.Helper()
	if !strings.HasPrefix(links, "held_by owner "+holder) || !strings.Contains(links, " "+confidence+", ") {
		t.Errorf("%s: links %q, expected owner %s with confidence %s", name, links, holder, confidence)
	}
}

func TestLockIsUsedAtAnyTimeBeforeItsHandlerReplies(t *testing.T) {
	f := newLockFixture()
	_, sendReply := f.startSlowRequest(2, doneType)
	refused := f.addRelayedCall(7, 9, refusedType)
	sendReply()
	expectHolder(t, "a slow acquisition without an earlier use", f.describeLinks(t, refused), "2", "0.50")

	f = newLockFixture()
	f.startRun(beta, f.newKeyedMessage(desk, beta, noticeType, 7, 1))
	_, sendReply = f.startSlowRequest(2, doneType)
	refused = f.addRelayedCall(7, 9, refusedType)
	sendReply()
	expectHolder(t, "a slow acquisition after a release", f.describeLinks(t, refused), "2", "0.99")

	f = newLockFixture()
	f.addRelayedCall(7, 1, doneType)
	_, sendReply = f.startSlowRequest(2, doneType)
	refused = f.addRelayedCall(7, 9, refusedType)
	f.startRun(beta, f.newKeyedMessage(desk, beta, noticeType, 7, 1))
	sendReply()
	expectHolder(t, "an acquisition that awaits the release", f.describeLinks(t, refused), "1", "1.00")

	f = newLockFixture()
	f.addRelayedCall(7, 1, doneType)
	refused, sendReply = f.startSlowRequest(9, refusedType)
	f.startRun(beta, f.newKeyedMessage(desk, beta, noticeType, 7, 1))
	sendReply()
	expectHolder(t, "a slow refusal", f.describeLinks(t, refused), "1", "0.99")
}

func TestLostRequestAfterTheAcquisitionMakesTheHolderUncertain(t *testing.T) {
	for position, confidence := range []string{"1.00", "0.98", "1.00"} {
		f := newLockFixture()
		addLossAt := func(current int) {
			if current == position {
				f.startRun(beta, markLost(f.newMessage(desk, beta, requestType), 1))
			}
		}
		f.count = 1990
		addLossAt(0)
		f.count = 2010
		f.addRelayedCall(7, 1, doneType)
		f.count = 30e3
		addLossAt(1)
		f.count = 61500
		refused := f.addRelayedCall(7, 9, refusedType)
		addLossAt(2)
		indexed := &indexedFixture{fixture: f, site: NewSite(f.model)}
		expectHolder(t, "without indexes", f.describeLinks(t, refused), "1", confidence)
		traces := f.stitchFrom(t, indexed, NewProbe(alpha, refused.Run.Steps[0].Event))
		expectHolder(t, "with indexes", describeRequestLinks(traces[0]), "1", confidence)
	}
}

// addUseOnGamma adds a use of key 7 while the component beta runs on the host gamma.
func (f *fixture) addUseOnGamma(messageType wire.TypeIndex, owner uint64) {
	f.count += 10e3
	request := f.newKeyedMessage(desk, gamma, messageType, 7, owner)
	request.To = deployment.ComponentIndex(beta)
	run := f.startRun(gamma, request)
	if messageType == requestType {
		run.addStep(0, f.newMessage(gamma, desk, doneType)).From = deployment.ComponentIndex(beta)
	}
	f.count += 10e3
}

func TestHolderThatAcquiredTheLockOnAStandbyHost(t *testing.T) {
	acquireOnPrimary := func(f *fixture) { f.addRelayedCall(7, 1, doneType) }
	releaseOnStandby := func(f *fixture) { f.addUseOnGamma(noticeType, 1) }
	acquireOnStandby := func(f *fixture) { f.addUseOnGamma(requestType, 2) }
	for name, test := range map[string]struct {
		steps              []func(*fixture)
		holder, confidence string
	}{
		"an idle standby":           {[]func(*fixture){acquireOnPrimary}, "1", "1.00"},
		"one move":                  {[]func(*fixture){acquireOnStandby}, "2", "0.90"},
		"a handover on the standby": {[]func(*fixture){acquireOnPrimary, releaseOnStandby, acquireOnStandby}, "2", "0.90"},
		"a release on the standby":  {[]func(*fixture){acquireOnPrimary, releaseOnStandby}, "1", "0.50"},
		"an earlier move":           {[]func(*fixture){acquireOnStandby, acquireOnPrimary}, "1", "1.00"},
	} {
		f := newLockFixture()
		f.model.Deployment.Components[beta].StandbyHosts = []string{"gamma"}
		for _, addStep := range test.steps {
			addStep(f)
		}
		f.count += 10e3
		expectHolder(t, name, f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)), test.holder, test.confidence)
	}
}

func TestHoleInTheCaptureOfAStandbyHalvesTheConfidence(t *testing.T) {
	f := newLockFixture()
	f.model.Deployment.Components[beta].StandbyHosts = []string{"gamma"}
	f.addRelayedCall(7, 1, doneType)
	f.addUseOnGamma(requestType, 2)
	f.count += 10e3
	f.holes = newMissing("gamma", 15e3, oneHour)
	expectHolder(t, "a crashed standby", f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)), "1", "0.49")
}

func TestHolderThatAcquiredTheLockOnAnUndeclaredHost(t *testing.T) {
	f := newLockFixture()
	f.addRelayedCall(7, 1, doneType)
	f.addUseOnGamma(noticeType, 1)
	f.addUseOnGamma(requestType, 2)
	refused := f.addRelayedCall(7, 9, refusedType)
	expectHolder(t, "without indexes", f.describeLinks(t, refused), "2", "0.90")
	traces := f.stitchFrom(t, &indexedFixture{fixture: f, site: NewSite(f.model)}, NewProbe(alpha, refused.Run.Steps[0].Event))
	expectHolder(t, "with indexes", describeRequestLinks(traces[0]), "2", "0.90")
}

func TestHolderThatAcquiredTheLockInAShortOrOldStayOnAnUndeclaredHost(t *testing.T) {
	for name, test := range map[string]struct {
		stayStart, stayLength, age int64 // in milliseconds
		confidence                 string
	}{
		"a short stay":            {5300, 1100, 10e3, "0.90"},
		"a stay after the holder": {0, 1100, 10e3, "0.90"},
		"a stay just before":      {5300, 1100, 300, "0.72"}, // within the greatest skew of the conflict
		"an old stay":             {5300, 10e3, 600e3, "0.90"},
	} {
		f := newLockFixture()
		sendFor := func(duration int64) {
			for end := f.count + duration; f.count < end; f.count += max(100, duration/100) {
				f.addRelayedCall(8, 3, doneType)
			}
		}
		f.addRelayedCall(7, 1, doneType)
		sendFor(test.stayStart)
		for index, messageType := range []wire.TypeIndex{noticeType, requestType} {
			f.count += test.stayLength/2 - 10e3
			f.addUseOnGamma(messageType, uint64(index+1))
			f.count -= 10e3
		}
		sendFor(test.age)
		refused := f.addRelayedCall(7, 9, refusedType)
		expectHolder(t, name, f.describeLinks(t, refused), "2", test.confidence)
		traces := f.stitchFrom(t, &indexedFixture{fixture: f, site: NewSite(f.model)}, NewProbe(alpha, refused.Run.Steps[0].Event))
		expectHolder(t, name+" with indexes", describeRequestLinks(traces[0]), "2", test.confidence)
	}
}

func TestSilenceThatIsNotReadAtEveryWitnessMakesTheHolderUncertain(t *testing.T) {
	for age, confidence := range map[int64]string{30e3: "1.00", 600e3: "0.98"} {
		f := newLockFixture()
		for index := range maxWitnessCount {
			f.model.Deployment.Hosts = append(f.model.Deployment.Hosts, deployment.Host{Name: fmt.Sprint("spare", index)})
		}
		f.addRelayedCall(7, 1, doneType)
		f.count += age
		expectHolder(t, fmt.Sprint("age ", age), f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)), "1", confidence)
	}
}

func TestHoleThatCanHideAnUndeclaredHostMakesTheHolderUncertain(t *testing.T) {
	f := newLockFixture()
	f.addRelayedCall(7, 1, doneType)
	f.count += 40e3
	f.holes = newMissing("gamma", 15e3, 25e3)
	expectHolder(t, "a hole at gamma", f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)), "1", "0.98")
}

func TestAcquisitionThatAHotStandbyMirrorsIsStatedOnThePrimary(t *testing.T) {
	for isReleased, confidence := range map[bool]string{false: "1.00", true: "0.90"} {
		f := newLockFixture()
		f.model.Deployment.Components[beta].StandbyHosts = []string{"gamma"}
		f.addRelayedCall(7, 1, doneType)
		f.count -= 9900 // shortens the delay of addUseOnGamma to 100 ms
		if isReleased {
			f.addUseOnGamma(noticeType, 1)
			f.count -= 20e3
		}
		f.addUseOnGamma(requestType, 1)
		expectHolder(t, "an equal acquisition on the standby", f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)), "1", confidence)
	}
}

func TestAcquisitionThatTimedOutHoldsTheLockUnlessAnotherDoes(t *testing.T) {
	addTimeout := func(f *fixture, owner uint64) {
		order := f.newKeyedMessage(desk, beta, noticeType, 7, owner)
		order.Type, f.model.Types = wire.TypeIndex(len(testTypes)), append(slices.Clip(testTypes), wire.Type{Name: "Order", Kind: wire.KindEvent, Fields: testFields})
		call := f.startRun(beta, order).addStep(0, f.newMessage(beta, beta, requestType))
		call.TimedOut, call.Fields = true, order.Fields
	}
	addAcquisition := func(f *fixture, owner uint64) { f.addRelayedCall(7, owner, doneType) }
	addRelease := func(f *fixture, owner uint64) { f.startRun(beta, f.newKeyedMessage(desk, beta, noticeType, 7, owner)) }
	for name, test := range map[string]struct {
		addHistory         func(*fixture)
		holder, confidence string
	}{
		"alone":            {func(f *fixture) { addTimeout(f, 2) }, "2", "0.90"},
		"after a release":  {func(f *fixture) { addAcquisition(f, 1); addRelease(f, 1); addTimeout(f, 2) }, "2", "0.90"},
		"behind a holder":  {func(f *fixture) { addAcquisition(f, 1); addTimeout(f, 2) }, "1", "1.00"},
		"before a holder":  {func(f *fixture) { addTimeout(f, 2); addAcquisition(f, 1) }, "1", "1.00"},
		"with another one": {func(f *fixture) { addTimeout(f, 2); addTimeout(f, 3) }, "2", "0.45"},
	} {
		f := newLockFixture()
		test.addHistory(f)
		f.count += 1000
		expectHolder(t, name, f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)), test.holder, test.confidence)
	}
}
