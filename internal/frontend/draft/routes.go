package draft

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxLiteralCount is the most distinct path segments after one prefix that are names of resources, and not values.
	maxLiteralCount    = 24
	maxQueryFieldCount = 4
)

var (
	// valuePattern matches the segments that hold a digit, except for versions such as v2.
	valuePattern   = regexp.MustCompile(`^(?:[^v].*\d.*|\d.*|v.*\d.*[^\d.].*)$|[{}%]`)
	wordPattern    = regexp.MustCompile(`[A-Za-z0-9]+`)
	keyNamePattern = regexp.MustCompile(`^\w+$`)
)

// route is a method and a path template.
type route struct {
	name, method, path string
	queryKeys          []string
}

// parsedRequest is a request whose segments are being replaced by parameters.
type parsedRequest struct {
	method   string
	segments []string
	query    url.Values
}

// listRoutes generalizes requests, in the order of their paths. It adds their names to names.
func listRoutes(requests map[request]bool, names nameSet) []route {
	var parsed []*parsedRequest
	for line := range requests {
		path, rawQuery, _ := strings.Cut(line.target, "?")
		query, _ := url.ParseQuery(rawQuery) // the valid pairs suffice
		parsed = append(parsed, &parsedRequest{line.method, strings.Split(path[1:], "/"), query})
	}
	replaceValues(parsed, 0)
	queryKeys := map[request]map[string]bool{}
	for _, current := range parsed {
		key := request{current.method, "/" + strings.Join(current.segments, "/")}
		if queryKeys[key] == nil {
			queryKeys[key] = map[string]bool{}
		}
		for name := range current.query {
			if keyNamePattern.MatchString(name) && !strings.Contains(key.target, "{"+name+"}") {
				queryKeys[key][name] = true
			}
		}
	}
	var routes []route
	// A brace sorts after letters, so a literal segment precedes the parameter that would match it too.
	for _, key := range slices.SortedFunc(maps.Keys(queryKeys), func(a, b request) int {
		return cmp.Or(cmp.Compare(a.target, b.target), cmp.Compare(a.method, b.method))
	}) {
		literals := slices.DeleteFunc(strings.Split(key.target, "/"), func(segment string) bool { return strings.HasPrefix(segment, "{") })
		keys := slices.Sorted(maps.Keys(queryKeys[key]))
		routes = append(routes, route{
			names.makeUnique(formatTypeName(strings.ToLower(key.method)+" "+strings.Join(literals, " ")), ""),
			key.method, key.target, keys[:min(len(keys), maxQueryFieldCount)],
		})
	}
	return routes
}

// replaceValues replaces the segments from depth on that are values by parameters. requests have equal segments before depth.
func replaceValues(requests []*parsedRequest, depth int) {
	groupBySegment := func() map[string][]*parsedRequest {
		groups := map[string][]*parsedRequest{}
		for _, current := range requests {
			if depth < len(current.segments) {
				groups[current.segments[depth]] = append(groups[current.segments[depth]], current)
			}
		}
		return groups
	}
	groups := groupBySegment()
	literalCount := len(slices.DeleteFunc(slices.Collect(maps.Keys(groups)), valuePattern.MatchString))
	for segment, members := range groups {
		if valuePattern.MatchString(segment) || literalCount > maxLiteralCount && segment != "" {
			for _, member := range members {
				member.segments[depth] = nameParameter(member.segments[:depth])
			}
		}
	}
	for _, members := range groupBySegment() {
		replaceValues(members, depth+1)
	}
}

// nameParameter returns {route} for the segment after routes.
func nameParameter(earlier []string) string {
	name := "id"
	if len(earlier) > 0 {
		name = cmp.Or(strings.TrimSuffix(strings.Join(wordPattern.FindAllString(earlier[len(earlier)-1], -1), "_"), "s"), name)
	}
	if slices.Contains(earlier, "{"+name+"}") {
		name = fmt.Sprint(name, len(earlier)+1)
	}
	return "{" + name + "}"
}

// formatTypeName joins the words of text in upper camel case.
func formatTypeName(text string) string {
	var name strings.Builder
	for _, word := range wordPattern.FindAllString(text, -1) {
		name.WriteString(strings.ToUpper(word[:1]) + word[1:])
	}
	return name.String()
}

// nameSet holds the names that are taken.
type nameSet map[string]bool

// makeUnique takes name, or else name with separator and the least free number.
func (s nameSet) makeUnique(name, separator string) string {
	unique := name
	for number := 2; s[unique]; number++ {
		unique = fmt.Sprint(name, separator, number)
	}
	s[unique] = true
	return unique
}
