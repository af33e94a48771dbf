package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/query"
)

// answerQueries answers one query after another, each without cached tiles.
func (s *site) answerQueries() {
	engine, resources := s.newEngine()
	if *hotCount >= 0 {
		hot := s.rankHosts()[:min(*hotCount, len(s.state.SolveTimes))]
		maps.DeleteFunc(s.state.Records, func(key recordKey, _ []byte) bool {
			return key.Variant == engine.GetVariant(query.Decisions) && !slices.Contains(hot, key.Host)
		})
	}
	requests, _, err := query.ReadQueries(locateInput(*queryFileName), timespec.Parser{Location: time.UTC})
	requireSuccess(err)
	requests = requests[:min(len(requests), *queryCount)]
	digest := xxhash.New()
	output := io.Writer(digest)
	if *answersPath != "" {
		file := createFile(*answersPath)
		defer func() { requireSuccess(file.Close()) }()
		output = io.MultiWriter(digest, file)
	}
	var times []time.Duration
	startProfile()
	startSize := measureAllocatedSize()
	for _, request := range requests {
		resources.ReleaseOldTiles(0)
		request.CauseOnly = *isCauseOnly
		start := measureProcessTime()
		answer, err := engine.Explain(context.Background(), request)
		requireSuccess(err)
		times = append(times, measureProcessTime()-start)
		requireSuccess(answer.WriteJSON(output))
	}
	count := float64(len(requests))
	fmt.Printf("%d queries: CPU %s; for each %.0f MB allocated, %.0f segments read, %.0f tiles decoded, %.0f solved; digest %016x\n",
		len(requests), formatQuantiles(times), float64(measureAllocatedSize()-startSize)/count/1e6, float64(s.readCount.Load())/count,
		float64(resources.DecodedTileCount.Load())/count, float64(resources.SolvedTileCount.Load())/count, digest.Sum64())
	stopProfile()
}
