package incident

import (
	"context"
	"fmt"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

type workKey struct {
	host, component string
	block           index.Block
}

// testSite is a Site whose host "database" has no tap, and whose host "dead" has no capture. The profile has 5% of refusals.
type testSite struct {
	Site
	work map[workKey]*index.WorkSeries
}

func newTestSite(window timeline.Range) *testSite {
	s := &testSite{work: map[workKey]*index.WorkSeries{}}
	s.Site = Site{
		Window: window,
		HasTap: func(host string) bool { return host != "database" },
		ListMissingReasons: func(host string, instant int64) []timeline.Reason {
			if host == "dead" && s.Window.Contains(instant) {
				return []timeline.Reason{timeline.NotCaptured}
			} else if host == "skewed" {
				return []timeline.Reason{timeline.ClockSkew}
			}
			return nil
		},
		ListComponents: func(host string) []string { return []string{host + "-1"} },
		ListInstances: func(string) (names []string) {
			for instance := range classSize {
				names = append(names, fmt.Sprint("c", instance))
			}
			return names
		},
		MayCall: func(_, to string) bool { return to != "unrelated" },
		GetWork: func(host, component string, block index.Block) (series index.WorkSeries) {
			if stored := s.work[workKey{host, component, block}]; stored != nil {
				series = *stored
			}
			for interval := range series {
				if start := block.Range().Start + int64(interval)*second; !s.Window.Overlaps(timeline.Range{Start: start, End: start + second}) {
					series[interval] = index.Work{}
				}
			}
			return series
		},
		GetProfiledShares: func(string) index.ProfiledShares { return index.ProfiledShares{Refusal: 0.05} },
	}
	return s
}

func (s *testSite) hasWork(host, component string) bool {
	return s.work[workKey{host, component, index.BlockAt(origin)}] != nil
}

func (s *testSite) findWork(host, component string, time int64) *index.Work {
	key := workKey{host, component, index.BlockAt(time)}
	if s.work[key] == nil {
		s.work[key] = &index.WorkSeries{}
	}
	return &s.work[key][getInterval(time)%index.IntervalsPerBlock]
}

// addWork adds replies of component, or else round trips of host.
func (s *testSite) addWork(host, component string, time, replyCount, refusalCount int64) {
	if component == "" {
		s.findWork(host, "", time).Add(index.Work{IndirectCount: replyCount})
	} else {
		s.findWork(host, component, time).Add(index.Work{ReplyCount: replyCount, RefusalCount: refusalCount})
	}
}

func (s *testSite) groupSymptoms(symptoms []*Symptom) []Incident {
	isSuspect, usual := map[workKey]bool{}, map[string]index.Work{}
	for _, symptom := range symptoms {
		isSuspect[workKey{symptom.HostName, symptom.ComponentName, index.BlockAt(symptom.FirstTime)}] = true
	}
	for key := range s.work {
		if total := usual[key.component]; !isSuspect[key] {
			for _, work := range s.GetWork(key.host, key.component, key.block) {
				total.Add(work)
			}
			usual[key.component] = total
		}
	}
	s.GetUsualWork = func(component string) index.Work { return usual[component] }
	incidents, _ := Group(context.Background(), symptoms, &s.Site) // fails only if its context ends
	return incidents
}
