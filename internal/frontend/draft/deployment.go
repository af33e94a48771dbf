package draft

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"kilntrace/internal/frontend/render"
)

var wordStartPattern = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// formatDeployment returns the text of deployment.yaml.
func (s *site) formatDeployment() string {
	var text strings.Builder
	text.WriteString("hosts:\n")
	for _, current := range s.hosts.list {
		if len(current.addresses) == 0 {
			fmt.Fprintf(&text, "  %sthe capture %s has no packet on the described ports, and is left out\n", guessMarker, render.Escape(current.name))
			continue
		}
		suffix := ""
		if !current.isCaptured {
			suffix = ", captured: false"
		}
		fmt.Fprintf(&text, "  - {name: %s, addresses: %s%s}%s\n", formatFlow(current.name), formatFlow(current.addresses), suffix, formatGuess(current.guess))
	}
	text.WriteString("components:\n")
	s.assignIDs()
	names, componentNames := nameSet{}, map[*component]string{}
	for _, current := range s.components {
		names[current.Name] = true
	}
	for _, owner := range s.hosts.list {
		for _, current := range s.byHost[owner] {
			componentNames[current] = s.chooseName(current, names)
		}
	}
	for _, owner := range s.hosts.list {
		for _, current := range s.byHost[owner] {
			writeComponent(&text, current, componentNames)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.classes)) {
		if s.instanceCounts[name] == 0 && s.classes[name].activationCount > 0 {
			fmt.Fprintf(&text, "  %sno packet shows where the profiled class %s runs, and it is left out\n", guessMarker, render.Escape(name))
		}
	}
	return text.String()
}

// assignIDs gives each component without an id in the packets the least free one.
func (s *site) assignIDs() {
	isTaken, next := map[uint64]bool{}, uint64(1)
	for _, current := range s.components {
		isTaken[current.ID] = true
	}
	for _, current := range s.components {
		if current.hasHeaderKey && current.Name == "" {
			continue
		}
		for isTaken[next] {
			next++
		}
		current.ID, isTaken[next] = next, true
	}
}

func (s *site) chooseName(current *component, names nameSet) string {
	name := current.Name
	if name == "" {
		name = cmp.Or(strings.ToLower(strings.Join(wordPattern.FindAllString(wordStartPattern.ReplaceAllString(current.class, "$1-$2"), -1), "-")), "component")
		if s.instanceCounts[current.class] > 1 && current.hasHeaderKey {
			name = fmt.Sprint(name, "-", current.ID)
		} else if s.instanceCounts[current.class] > 1 {
			name += "-" + current.host.name
		}
		name = names.makeUnique(name, "-")
	}
	return name
}

func writeComponent(text *strings.Builder, current *component, names map[*component]string) {
	var suffix string
	if current.port != 0 {
		suffix = fmt.Sprintf(", ports: [%d]", current.port)
	}
	if len(current.standbyHosts) > 0 {
		suffix += ", standby_hosts: " + formatFlow(current.standbyHosts)
	}
	if current.upstreams != nil {
		var peers []string
		for _, upstream := range current.upstreams {
			peers = append(peers, names[upstream])
		}
		suffix += ", peers: " + formatFlow(peers)
	}
	fmt.Fprintf(text, "  - {id: %d, name: %s, class: %s, host: %s%s}%s\n",
		current.ID, formatFlow(names[current]), formatFlow(current.class), formatFlow(current.host.name), suffix, formatGuess(current.guess))
}
