package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"
)

type processConfig struct {
	role, host        string
	logPath, spanPath string
	seed              uint64
	requestRate       float64
	boot, timeScale   int
	hasNoTimeouts     bool
	faults            []fault
}

// process holds what the components of one process share.
type process struct {
	processConfig
	log         *messageLog
	tracer      trace.Tracer
	stopTracing func(context.Context) error
	random      *rand.Rand // safe for concurrent use
	dialCount   atomic.Int32
}

func newProcess(config processConfig) (*process, error) {
	log, err := createMessageLog(config.logPath, fmt.Sprint(config.role, "-", config.boot))
	if err != nil {
		return nil, err
	}
	stopTracing, err := startTracing(config)
	if err != nil {
		return nil, err
	}
	source := &lockedSource{source: rand.NewPCG(config.seed, uint64(crc32.ChecksumIEEE([]byte(config.role))))}
	return &process{processConfig: config, log: log, tracer: otel.Tracer("routes"), stopTracing: stopTracing, random: rand.New(source)}, nil
}

// Close writes the remaining spans and messages.
func (p *process) Close() error {
	return errors.Join(p.stopTracing(context.Background()), p.log.Close())
}

func (p *process) sampleEvent(probability float64) bool { return p.random.Float64() < probability }

// sampleDelay returns a log-normal duration.
func (p *process) sampleDelay(median time.Duration) time.Duration {
	return time.Duration(float64(median) * math.Exp(0.4*p.random.NormFloat64()))
}

// sampleInterval returns the time to the next event of a Poisson process with rate events per second.
func (p *process) sampleInterval(rate float64) time.Duration {
	return time.Duration(p.random.ExpFloat64() / rate * float64(time.Second))
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}
