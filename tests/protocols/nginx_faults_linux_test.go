package protocols

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
)

// faultRequestID is one of the ids for which the fleet service responds with an error.
const faultRequestID = "fault/7"

// requireSoleTrace checks the observed steps and the cause of the only trace of answer.
func requireSoleTrace(t *testing.T, answer *trace.Answer, expectedTypes []string, expectedCause string) {
	testutil.NoError(t, render.WriteAnswer(t.Output(), answer, render.Options{Location: time.UTC}))
	if answer.Status != trace.Complete || len(answer.Traces) != 1 {
		t.Fatalf("answer is %s with %d traces, expected one complete trace", answer.Status, len(answer.Traces))
	}
	var types []string
	for _, step := range answer.Traces[0].Steps {
		if step.Label == trace.Observed {
			types = append(types, step.Type)
		}
	}
	if !slices.Equal(types, expectedTypes) || len(answer.Traces[0].Gaps) > 0 {
		t.Errorf("observed steps are %v with gaps %+v, expected %v without gaps", types, answer.Traces[0].Gaps, expectedTypes)
	}
	if actual := listCausePaths(answer); actual != expectedCause {
		t.Errorf("cause is %q, expected %q", actual, expectedCause)
	}
}

func TestCloseWithoutResponseIsAnAbortedCall(t *testing.T) {
	closeConnection := func(service, id string) {
		if service == "fleet" && id == faultRequestID {
			panic(http.ErrAbortHandler)
		}
	}
	runWithServices(t, closeConnection, func(profile *profileWriter) {
		frames := recordPackets(t, func() {
			sendRequest(newHTTPClient("127.0.1.1"), http.MethodGet, "http://127.0.1.2:8080/trains/7", faultRequestID, "7")
		})
		requireSoleTrace(t, explainRequests(t, profile, frames),
			[]string{"GetTrain", "FindTimetable", "Ok", "ReserveVehicle", "ServerError"}, "GetTrain > PlanJourney > ReserveVehicle aborted")
	})
}

func TestWorkAfterTheClientTimedOutStaysInItsTrace(t *testing.T) {
	timetableCalled := make(chan struct{})
	clientClosed := make(chan struct{})
	fleetCalled := make(chan struct{})
	waitForClose := func(service, id string) {
		if id == faultRequestID && service == "timetable" {
			close(timetableCalled)
			<-clientClosed
		} else if id == faultRequestID {
			close(fleetCalled)
		}
	}
	runWithServices(t, waitForClose, func(profile *profileWriter) {
		frames := recordPackets(t, func() {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.1.1")}}
			connection, err := dialer.Dial("tcp", "127.0.1.2:8080")
			testutil.NoError(t, err)
			fmt.Fprintf(connection, "GET /trains/7 HTTP/1.1\r\nHost: front\r\n%s: %s\r\n\r\n", requestHeader, faultRequestID)
			<-timetableCalled
			connection.Close()
			close(clientClosed)
			<-fleetCalled
		})
		requireSoleTrace(t, explainRequests(t, profile, frames),
			[]string{"GetTrain", "FindTimetable", "Ok", "ReserveVehicle", "ServerError"}, "GetTrain unanswered")
	})
}
