// Package draft writes a first protocol.yaml and deployment.yaml from the captures of a site and a profile of its application.
//
// The captures show the hosts, the listening ports or component ids, and the messages between them. The profile shows which classes
// send and receive each message. A class that a placed one must call, and that no packet shows, runs on the host of its caller.
package draft

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture"
)

// guessMarker starts the comment of each line that the inputs do not prove.
const guessMarker = "# GUESS: "

// Draft holds the text of the two files.
type Draft struct {
	Protocol   string // empty if a description was given
	Deployment string
	Summary    string
}

// Build drafts a deployment. Unless description is given, it also drafts that, with proto for the gRPC ports.
func Build(ctx context.Context, captures *capture.Directory, profilePaths []string, description *protocol.Description, proto ProtoSources) (*Draft, error) {
	result := &Draft{}
	if description == nil {
		services, err := listServices(ctx, captures)
		if err != nil {
			return nil, err
		}
		if description, result.Protocol, err = draftProtocol(services, proto); err != nil {
			return nil, err
		}
	}
	traffic, err := readTraffic(ctx, captures, description)
	if err != nil {
		return nil, err
	}
	if len(traffic.exchanges) == 0 {
		return nil, input.Errorf("the captures hold no message of the protocol description; try it with 'kilntrace capture inspect'")
	}
	recorded, err := profile.Load(profilePaths, description, &deployment.Deployment{})
	if err != nil {
		return nil, err
	}
	site := placeComponents(assignAddresses(traffic.taps), traffic.exchanges, newApplication(recorded, description))
	result.Deployment = site.formatDeployment()
	result.Summary = fmt.Sprintf("%s, %s and %s; check the %s marked GUESS", render.FormatCount(len(site.hosts.list), "host"),
		render.FormatCount(len(site.components), "component"), render.FormatCount(len(description.Types()), "message type"),
		render.FormatCount(strings.Count(result.Protocol+result.Deployment, guessMarker), "line"))
	return result, nil
}

// formatFlow returns value in YAML's flow style, of which JSON is a subset.
func formatFlow(value any) string {
	data, _ := json.Marshal(value) // of strings, integers and slices of those
	return strings.ReplaceAll(string(data), `","`, `", "`)
}

// formatGuess returns the comment for reason, which may be empty.
func formatGuess(reason string) string {
	if reason == "" {
		return ""
	}
	return "  " + guessMarker + render.Escape(reason)
}
