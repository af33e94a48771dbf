package access

import (
	"net/http"
	"strings"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

// routeClass decides what a Guard does for the requests of a route.
type routeClass int

const (
	// serviceRoute is for agents and collectors. The guard checks only the role and the local revocations.
	serviceRoute routeClass = iota
	// diagnosticRoute has no captured data, and must work while the catalog has no majority.
	diagnosticRoute
	// metadataRoute lists names and ranges. It needs a recent catalog, and is not recorded.
	metadataRoute
	// readRoute needs a recent catalog. Its record is written while the response is computed.
	readRoute
	// changeRoute needs a current catalog. Its record is durable before the change starts.
	changeRoute
)

type route struct {
	pattern  string
	required credentials.Role
	class    routeClass
	action   api.AuditAction
}

// routeOverrides has the routes for readers and admins that are neither a query nor an unnamed change.
var routeOverrides = map[string]struct {
	class  routeClass
	action api.AuditAction
}{
	"GET /metrics":             {diagnosticRoute, api.ActionOther},
	"GET /{$}":                 {diagnosticRoute, api.ActionOther},
	"GET /static/{name}":       {diagnosticRoute, api.ActionOther},
	"GET /debug/pprof/":        {diagnosticRoute, api.ActionOther},
	"GET /debug/pprof/profile": {diagnosticRoute, api.ActionOther},
	"GET " + api.StatusPath:    {diagnosticRoute, api.ActionOther},

	"GET /api/v1/site":           {metadataRoute, api.ActionOther},
	"GET /api/v1/rules":          {metadataRoute, api.ActionOther},
	"GET " + api.ModelsPath:      {metadataRoute, api.ActionOther},
	"GET " + api.HoldsPath:       {metadataRoute, api.ActionOther},
	"GET " + api.EpochsPath:      {metadataRoute, api.ActionOther},
	"GET " + api.UncoveredPath:   {metadataRoute, api.ActionOther},
	"GET " + api.RevocationsPath: {metadataRoute, api.ActionOther},

	"GET " + api.WindowPath:              {readRoute, api.ActionReadPackets},
	"GET " + api.SegmentsPath:            {readRoute, api.ActionReadPackets},
	"GET " + api.IncidentsPath + "/{id}": {readRoute, api.ActionExport},
	"GET " + api.AuditPath:               {readRoute, api.ActionReadAudit},

	"POST " + api.HoldsPath:             {changeRoute, api.ActionHold},
	"DELETE " + api.HoldsPath + "/{id}": {changeRoute, api.ActionReleaseHold},
	"DELETE " + api.EpochsPath:          {changeRoute, api.ActionRemoveEpoch},
	"POST " + api.EpochsPath:            {changeRoute, api.ActionRestoreEpoch},
	"POST " + api.PreferencePath:        {changeRoute, api.ActionPreferEpoch},
	"POST " + api.ModelsPath:            {changeRoute, api.ActionPublishModel},
	"POST " + api.DecommissionPath:      {changeRoute, api.ActionDecommission},
	"POST " + api.RevocationsPath:       {changeRoute, api.ActionRevoke},
}

// classifyRoute records every route for readers and admins that routeOverrides does not exempt.
func classifyRoute(pattern string, required credentials.Role) route {
	override, isOverridden := routeOverrides[pattern]
	switch {
	case required != credentials.Reader && required != credentials.Admin:
		return route{pattern, required, serviceRoute, api.ActionOther}
	case isOverridden:
		return route{pattern, required, override.class, override.action}
	case required == credentials.Admin && !strings.HasPrefix(pattern, http.MethodGet):
		return route{pattern, required, changeRoute, api.ActionOther}
	}
	return route{pattern, required, readRoute, api.ActionQuery}
}
