package query

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A filter that lacks a port on every host shows only at the hosts whose rules require a call on that port. A query by
// host or component does not depend on those. So if one of its components is absent from its own tap, a few other hosts are
// consulted as witnesses.

const (
	maxWitnessCount = 8
	// witnessTileCount is the number of tiles at the end of the window that are tested.
	witnessTileCount = 4
)

// consultWitnesses returns the signs of such a filter that put plan in doubt, and the coverage that may yet show one.
func (s *Session) consultWitnesses(ctx context.Context, plan *Plan) (missing []timeline.Missing, err error) {
	filter := plan.filter
	if plan.locator != nil || filter.host == deployment.UnknownHost && filter.component == deployment.UnknownComponent {
		return nil, nil
	}
	last := timeline.TileAt(plan.window.End - 1)
	span := (last - witnessTileCount + 1).Range().Hull(last.Range())
	silent := deployment.UnknownComponent
	err = s.runTask(ctx, func(ctx context.Context) (err error) {
		silent, err = s.findSilentComponent(ctx, filter, span)
		return err
	})
	if err != nil || silent == deployment.UnknownComponent {
		return nil, err
	}
	witnesses := s.engine.listWitnesses(silent)
	parts := make([][]timeline.Missing, len(witnesses))
	err = s.runTasks(ctx, len(witnesses), maxWitnessCount, func(ctx context.Context, index int) (err error) {
		parts[index], err = s.newReader(ctx, witnesses[index]).listCommonFilterSigns(span.Intersect(plan.window), silent)
		return err
	})
	return slices.Concat(parts...), err
}

// findSilentComponent returns a component of filter that has a peer on another host, and no message in the wholly covered
// span of its own tap. Without one it returns UnknownComponent.
func (s *Session) findSilentComponent(ctx context.Context, filter *Filter, span timeline.Range) (deployment.ComponentIndex, error) {
	site, components := filter.site, []deployment.ComponentIndex{filter.component}
	if filter.component == deployment.UnknownComponent {
		components = site.ListHostComponents(filter.host)
	}
	for _, component := range components {
		host := site.GetComponentHost(component)
		if !site.Hosts[host].IsCaptured() || len(listRemotePeerHosts(site, component)) == 0 {
			continue
		}
		if isSilent, err := s.newReader(ctx, host).isComponentSilent(component, span); isSilent || err != nil {
			return component, err
		}
	}
	return deployment.UnknownComponent, nil
}

// screenComponent reports whether the host's tap captured a message of component in tile, and returns what it lacks there.
func (r *hostReader) screenComponent(component deployment.ComponentIndex, tile timeline.Tile) (hasMessage bool, missing []timeline.Missing, err error) {
	screen := observe.Screen{Type: wire.UnknownType, Component: component}
	isPossible, missing, err := r.engine.observer.ScreenTile(r.tileLoader, r.host, tile.Range(), screen)
	if !isPossible || err != nil {
		return false, missing, err
	}
	observation, err := r.loadObservation(tile)
	if err != nil {
		return false, nil, err
	}
	return slices.ContainsFunc(observation.Events, func(event wire.Event) bool {
		return event.Origin == wire.Captured && (event.From == component || event.To == component)
	}), slices.Concat(observation.TapMissing, observation.Awaited), nil
}

func (r *hostReader) isComponentSilent(component deployment.ComponentIndex, span timeline.Range) (bool, error) {
	for tile := timeline.TileAt(span.End - 1); tile.Range().Start >= span.Start; tile-- {
		hasMessage, missing, err := r.screenComponent(component, tile)
		isUncovered := slices.ContainsFunc(missing, func(absent timeline.Missing) bool {
			return absent.Host == r.engine.hostNames[r.host] && absent.Overlaps(tile.Range())
		})
		if hasMessage || isUncovered || err != nil {
			return false, err
		}
	}
	return true, nil
}

// listCommonFilterSigns returns the host's ranges in span that concern all hosts, or that could hold a sign and are unreadable.
func (r *hostReader) listCommonFilterSigns(span timeline.Range, silent deployment.ComponentIndex) (signs []timeline.Missing, err error) {
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End && err == nil; tile++ {
		var missing []timeline.Missing
		_, missing, err = r.screenComponent(silent, tile)
		for _, absent := range missing {
			absent.Range = absent.Intersect(span)
			if absent.Host == r.engine.hostNames[r.host] && !absent.IsEmpty() && (observe.ConcernsAllHosts(absent) || absent.IsUnreadable()) {
				signs = append(signs, absent)
			}
		}
	}
	return signs, err
}

// listRemotePeerHosts returns the other hosts of the components that may send to component, or to which it may send.
func listRemotePeerHosts(site *deployment.Deployment, component deployment.ComponentIndex) (hosts []deployment.HostIndex) {
	for other := range deployment.ComponentIndex(len(site.Components)) {
		if host := site.GetComponentHost(other); host != site.GetComponentHost(component) && len(hosts) < maxWitnessCount &&
			(site.HasPeer(other, component) || site.HasPeer(component, other)) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// listWitnesses returns other captured hosts that can show the sign of a filter: first those of the peers of component.
func (e *Engine) listWitnesses(component deployment.ComponentIndex) (witnesses []deployment.HostIndex) {
	site := e.model.Deployment
	candidates := listRemotePeerHosts(site, component)
	for host := range deployment.HostIndex(len(site.Hosts)) {
		candidates = append(candidates, host)
	}
	for _, host := range candidates {
		if len(witnesses) < maxWitnessCount && host != site.GetComponentHost(component) && site.Hosts[host].IsCaptured() &&
			!slices.Contains(witnesses, host) && e.observer.HasRequirements(host) {
			witnesses = append(witnesses, host)
		}
	}
	return witnesses
}
