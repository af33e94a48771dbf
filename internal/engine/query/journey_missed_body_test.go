package query_test

import (
	"fmt"
	"testing"
	"time"

	. "kilntrace/internal/sim/journeytest"
)

// slowUpload is a request whose body ends bodyDelay after its header. The gateway calls callDelay after that header.
type slowUpload struct {
	isChunked, isEndMissed, isAcknowledgementMissed bool
	bodyDelay, callDelay, serviceTime               time.Duration
}

// checkSlowUploads sends overlapping uploads like upload among 100 prompt requests a second.
func checkSlowUploads(t *testing.T, upload slowUpload) {
	const uploadCount = 6
	parts := [2]string{"Content-Length: 2\r\n\r\n{", "}"}
	if upload.isChunked {
		parts = [2]string{"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n", "0\r\n\r\n"}
	}
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	end := 52*second + upload.bodyDelay + upload.serviceTime
	for at := 49 * second; at < end; at += 10 * millisecond {
		AddJourneys(outer, inner, Journey{Time: at, ServiceTime: 2 * millisecond, Train: int(at / millisecond)})
	}
	for train := range uploadCount {
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		start := 50004*millisecond + time.Duration(train)*130*millisecond
		outer.SendBytes(start, Client, fmt.Appendf(nil, "GET /journeys/%d HTTP/1.1\r\n%s", train, parts[0]), BothTaps)
		site.Misses = func(_ Host, at time.Duration) bool {
			return upload.isEndMissed && (upload.isAcknowledgementMissed || at <= start+upload.bodyDelay+Transit)
		}
		outer.SendBytes(start+upload.bodyDelay, Client, []byte(parts[1]), BothTaps)
		site.Misses = nil
		inner.Send(start+upload.callDelay+GatewayDelay, Client, Message{Type: "GetTrain", Train: train}, BothTaps)
		inner.Send(start+upload.callDelay+upload.serviceTime, Server, Message{Type: "Ok"}, BothTaps)
		outer.Send(start+max(upload.bodyDelay, upload.callDelay+upload.serviceTime)+GatewayDelay, Server, Message{Type: "Ok"}, BothTaps)
	}
	for train := range uploadCount {
		expected := fmt.Sprintf("complete; PlanJourney %d (GetTrain %[1]d (Ok), Ok)", train)
		if actual := DescribeAnswer(site.Explain(50*second, end, selectTrain(train))); actual != expected {
			t.Errorf("%+v: the answer is %q, expected %q", upload, actual, expected)
			return
		}
	}
}

func TestUploadWhoseEndEveryTapMissedKeepsItsCall(t *testing.T) {
	t.Parallel()
	for _, isChunked := range []bool{false, true} {
		for _, isAcknowledgementMissed := range []bool{false, true} {
			for _, bodyDelay := range []time.Duration{100 * millisecond, 600 * millisecond, 3 * second} {
				for _, serviceTime := range []time.Duration{2 * millisecond, 1500 * millisecond} {
					checkSlowUploads(t, slowUpload{isChunked, true, isAcknowledgementMissed, bodyDelay, bodyDelay, serviceTime})
				}
			}
		}
	}
}

func TestHandlerStartsWithinAPauseOfASlowBody(t *testing.T) {
	t.Parallel()
	for _, callDelay := range []time.Duration{1700 * millisecond, 3 * second} {
		for _, serviceTime := range []time.Duration{2 * millisecond, 4 * second} {
			checkSlowUploads(t, slowUpload{bodyDelay: 5 * second, callDelay: callDelay, serviceTime: serviceTime})
		}
	}
}
