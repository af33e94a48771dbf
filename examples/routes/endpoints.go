package main

import "net/http"

// endpoint is an HTTP call of protocol.yaml. Each wildcard of path is a field.
type endpoint struct{ messageType, method, path string }

var (
	setRoute     = endpoint{"SetRoute", http.MethodPost, "/routes/{route}/trains/{train}"}
	releaseRoute = endpoint{"ReleaseRoute", http.MethodDelete, "/routes/{route}/trains/{train}"}
	showRoute    = endpoint{"ShowRoute", http.MethodGet, "/routes/{route}"}
	checkTrain   = endpoint{"CheckTrain", http.MethodPost, "/checks/{train}"}
	readRow      = endpoint{"ReadRow", http.MethodGet, "/rows/{route}"}
	appendBatch  = endpoint{"AppendBatch", http.MethodPost, "/batches"}
	movePoint    = endpoint{"MovePoint", http.MethodPost, "/points/{point}"}
	checkSection = endpoint{"CheckSection", http.MethodPost, "/sections/{section}"}
)

var fieldNames = []string{"route", "train", "point", "section"}

const reasonHeader = "X-Reason"

// replyStatuses maps the HTTP replies of protocol.yaml to their statuses.
var replyStatuses = map[string]int{
	"Ok": http.StatusOK, "NotFound": http.StatusNotFound, "Conflict": http.StatusConflict,
	"ServerError": http.StatusInternalServerError, "BadGateway": http.StatusBadGateway,
	"Unavailable": http.StatusServiceUnavailable, "GatewayTimeout": http.StatusGatewayTimeout,
}

var success = result{replyType: "Ok"}

func findReplyType(status int) string {
	for replyType, listed := range replyStatuses {
		if listed == status {
			return replyType
		}
	}
	return ""
}
