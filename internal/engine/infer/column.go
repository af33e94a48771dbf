package infer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/entropy"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The stored form of decisions is one stream of package entropy, with models that start anew in each tile:
//
//	event count, isTruncated, lacksStep, unavailable, variant of the host, quietParts,
//	then for each run a true bit and the run, then a false bit
//
// The functions of the column_*.go files define it for both directions. Each takes the value to encode, which is
// zero when decoding, and returns or stores the coded value. Everything is predicted from the tile's events and the
// earlier runs, so that a typical run takes one or two bits. The encoding is part of model.SolverRevision.

// columnCoder encodes or decodes the decisions of one tile.
type columnCoder struct {
	entropy.Coder
	*decisions
	library  *program.Library
	models   columnModels
	requests requestSets
	// triggers holds the indexes of the events that usually start a stored run, and handlers their programs.
	// nextTrigger follows the latest.
	triggers, handlers []int32
	nextTrigger        int
	pairing            lattice.Pairing // of a decoder
	cursor             runCursor
	shapes             shapeCursor
	err                error
}

// columnModels holds the adaptive models.
type columnModels struct {
	hasRun, isSameNote, isOtherAnchor, isLinkTrigger entropy.Bit
	hasQuietRun, mayHaveUnsent                       entropy.Bit
	isPlain                                          [64]entropy.Bit // by the program of the trigger
	isIrregular                                      [3]entropy.Bit
	header, triggerKind, unmodeledCall               entropy.Number
	position                                         [positionUses]struct{ offset, delta, index entropy.Number }
	resumption                                       [3]entropy.Number
	runConfidence                                    [2][2]entropy.Number
	shape                                            [shapeFields]entropy.Number
	moveConfidence                                   [4]entropy.Number
	isChanged, hasNote                               [4]entropy.Bit
	note                                             [noteFields]entropy.Number
	isNew                                            [2][3]entropy.Bit
	rank                                             [4]entropy.Number
	requests                                         [requestContextCount]requestContext
	templates                                        [templateListCount]templateList
	contexts                                         [contextCount]shapeContext
}

var errTruncated = errors.New("data ends inside a run")

var decoders = sync.Pool{New: func() any { return new(columnCoder) }}

// encodeDecisions returns the stored form of source. window holds source.events from the index first on.
func (c *columnCoder) encodeDecisions(library *program.Library, source *decisions, window *lattice.Window, first int32) ([]byte, error) {
	c.StartEncoding()
	c.decisions, c.library = source, library
	c.quietParts = source.findQuietParts()
	c.codeHeader(0)
	c.startRuns()
	for _, list := range [...][]int32{window.Requests, window.Triggers} {
		for _, index := range lattice.SelectIndexes(list, first, first+int32(len(source.events))) {
			if event := &window.Events[index]; event.Type >= 0 {
				c.addRequest(index-first, event.Type, event.IsOutbound, event.Handler)
			}
		}
	}
	for index := range source.runs {
		c.CodeBit(&c.models.hasRun, true)
		c.codeRun(&source.runs[index], int32(index))
	}
	c.CodeBit(&c.models.hasRun, false)
	if c.err != nil {
		return nil, fmt.Errorf("invalid decisions for tile %d: %w", source.tile, c.err)
	}
	return slices.Clone(c.FinishEncoding()), nil
}

// startDecoding returns a pooled decoder that has read the header of source.
func startDecoding(source *Solution) *columnCoder {
	c := decoders.Get().(*columnCoder)
	if c.decisions == nil {
		c.decisions = new(decisions)
	}
	c.reset(source.library.Host(source.host), source.tile, source.events)
	c.library = source.library
	c.StartDecoding(source.data)
	c.codeHeader(source.host)
	return c
}

// finishDecoding returns c to its pool.
func (c *columnCoder) finishDecoding() error {
	err := c.err
	if c.IsExhausted() {
		err = errTruncated
	}
	c.events = nil
	c.StartDecoding(nil)
	decoders.Put(c)
	return err
}

// decodeHeader returns the decisions of source without any run.
func decodeHeader(source *Solution) (*decisions, error) {
	c := startDecoding(source)
	header := &decisions{decisionHeader: c.decisionHeader}
	return header, c.finishDecoding()
}

func decodeDecisions(source *Solution) (*decisions, error) {
	c := startDecoding(source)
	c.startRuns()
	c.indexEvents()
	for c.err == nil && c.CodeBit(&c.models.hasRun, false) {
		c.runs = append(c.runs, storedRun{})
		c.codeRun(&c.runs[len(c.runs)-1], int32(len(c.runs)-1))
	}
	// The slices grow in the coder's memory, and the result gets copies of the exact size.
	result := &decisions{
		decisionHeader: c.decisionHeader,
		runs:           slices.Clone(c.runs),
		moves:          slices.Clone(c.moves),
		notes:          slices.Clone(c.notes),
		resumptions:    slices.Clone(c.resumptions),
		owners:         c.owners,
		partners:       c.partners,
	}
	c.owners = nil
	c.partners = nil
	c.pairing.Partners = nil
	return result, c.finishDecoding()
}

// requireRange returns value if it lies in [low, high). Otherwise it records an error and returns low.
func (c *columnCoder) requireRange(name string, value, low int32, high int) int32 {
	if value >= low && int(value) < high {
		return value
	}
	if c.err == nil {
		c.err = fmt.Errorf("%s %d of run %d is outside [%d, %d)", name, value, len(c.runs), low, high)
	}
	return low
}

// codeFlag codes a Boolean under the model of a number.
func (c *columnCoder) codeFlag(model *entropy.Number, value bool) bool {
	number := int32(0)
	if value {
		number = 1
	}
	return c.CodeNumber(model, number) != 0
}

// codeHeader resets the models, and codes the decisionHeader of host.
func (c *columnCoder) codeHeader(host deployment.HostIndex) {
	c.models, c.cursor = columnModels{}, runCursor{trigger: noEvent}
	c.nextTrigger, c.err = 0, nil
	count := int32(len(c.events))
	c.requireRange("event count", c.CodeNumber(&c.models.header, count), count, len(c.events)+1)
	c.isTruncated = c.codeFlag(&c.models.header, c.isTruncated)
	c.lacksStep = c.codeFlag(&c.models.header, c.lacksStep)
	c.unavailable = c.codeComponents(c.unavailable)
	variant := c.host.Variant
	if c.codeFlag(&c.models.header, !variant.IsZero()) {
		variant.IsMoved = c.codeFlag(&c.models.header, variant.IsMoved)
		variant.Local = c.codeComponents(variant.Local)
		variant.Departed = c.codeComponents(variant.Departed)
		var ends []deployment.ComponentIndex
		for _, peer := range variant.ExtraPeers {
			ends = append(ends, peer.From, peer.To)
		}
		variant.ExtraPeers = nil
		for ends = c.codeComponents(ends); len(ends) >= 2; ends = ends[2:] {
			variant.ExtraPeers = append(variant.ExtraPeers, program.Peer{From: ends[0], To: ends[1]})
		}
		variant.Stalls = codeList(c, variant.Stalls, func(stall *program.Stall) {
			stall.Component = c.codeComponent(stall.Component)
			stall.Bits = c.requireRange("stall score", c.CodeNumber(&c.models.header, stall.Bits), 0, math.MaxInt8)
		})
		codeType := func(index wire.TypeIndex) wire.TypeIndex {
			return wire.TypeIndex(c.requireRange("type", c.CodeNumber(&c.models.header, int32(index)), 0, len(c.library.Model.Types)))
		}
		variant.Reports = codeList(c, variant.Reports, func(report *program.Report) {
			report.From, report.To = c.codeComponent(report.From), c.codeComponent(report.To)
			report.Trigger, report.Type = codeType(report.Trigger), codeType(report.Type)
		})
		codeWait := func(timeout *program.Wait) {
			timeout.Caller = c.codeComponent(timeout.Caller)
			timeout.Trigger, timeout.Type = codeType(timeout.Trigger), codeType(timeout.Type)
			timeout.Duration = delay.Ticks(c.requireRange("timeout", c.CodeNumber(&c.models.header, int32(timeout.Duration)), 1, int(delay.MaxTicks)+1))
		}
		variant.Timeouts, variant.MinTimeouts = codeList(c, variant.Timeouts, codeWait), codeList(c, variant.MinTimeouts, codeWait)
		if c.IsDecoding() && c.err == nil {
			c.host = c.library.LinkVariant(host, variant)
		}
	}
	for part := range quietPartCount {
		if c.CodeBit(&c.models.hasQuietRun, c.quietParts>>part&1 != 0) {
			c.quietParts |= 1 << part
		}
	}
}

// startRuns prepares c for the first run.
func (c *columnCoder) startRuns() {
	c.owners = append(c.owners[:0], make([]int32, len(c.events))...)
	c.requests.reset(len(c.library.Model.Types), len(c.events))
	c.triggers, c.handlers = c.triggers[:0], c.handlers[:0]
}

// codeList codes the length of source, and each element with codeElement.
func codeList[T any](c *columnCoder, source []T, codeElement func(*T)) (result []T) {
	count := c.CodeNumber(&c.models.header, int32(len(source)))
	for index := 0; index < int(count) && c.err == nil; index++ {
		var element T
		if !c.IsDecoding() {
			element = source[index]
		}
		codeElement(&element)
		result = append(result, element)
	}
	return result
}

func (c *columnCoder) codeComponent(component deployment.ComponentIndex) deployment.ComponentIndex {
	return deployment.ComponentIndex(c.requireRange("component", c.CodeNumber(&c.models.header, int32(component)), 0, len(c.library.Model.Deployment.Components)))
}

func (c *columnCoder) codeComponents(source []deployment.ComponentIndex) []deployment.ComponentIndex {
	return codeList(c, source, func(component *deployment.ComponentIndex) { *component = c.codeComponent(*component) })
}

// indexEvents gives a decoder what an encoder has from the window.
func (c *columnCoder) indexEvents() {
	c.pairing.Reset(len(c.events))
	c.partners = c.pairing.Partners
	for index := range int32(len(c.events)) {
		event := &c.events[index]
		c.pairing.AddEvent(c.events, index)
		if event.Kind == wire.KindReply || event.Type < 0 {
			continue
		}
		handler := int32(-1)
		if !event.Outbound {
			handler = makeRule(c.host.FindProgram(event.To, event.Type), nil).program
		}
		c.addRequest(index, event.Type, event.Outbound, handler)
	}
}

// addRequest adds a call or an event of the tile. handler is as in lattice.Message.
func (c *columnCoder) addRequest(index int32, messageType wire.TypeIndex, isOutbound bool, handler int32) {
	if isOutbound {
		c.requests.addRequest(messageType, index)
	} else if handler >= 0 && !c.host.Programs[handler].IsLeaf {
		c.triggers = append(c.triggers, index)
		c.handlers = append(c.handlers, handler)
	}
}

func (c *columnCoder) codeRun(run *storedRun, index int32) {
	trigger := noEvent
	if !c.IsDecoding() {
		trigger = c.moves[run.moves.start].event
	}
	trigger, handler := c.codeTrigger(trigger)
	c.cursor = runCursor{run: index, trigger: trigger, lastSent: trigger, lastEnd: trigger}
	c.cursor.isPlain = c.CodeBit(&c.models.isPlain[int(handler+1)%len(c.models.isPlain)], !c.IsDecoding() && c.isPlain(run))
	c.codeMoves(run, handler)
	switch {
	case !c.cursor.hasEarlierEvent && trigger.offset == 0:
		run.link = noEvent
	case c.CodeBit(&c.models.isLinkTrigger, run.link == trigger):
		run.link = trigger
	default:
		run.link = c.codePosition(linkPosition, run.link, trigger)
		c.requireRange("index of the link", run.link.index, noEvent.index, 1<<30)
	}
	if c.cursor.isPlain {
		return
	}
	isCertain := min(c.cursor.lowestConfidence, 1)
	run.pathConfidence = c.codeLevel(&c.models.runConfidence[0][isCertain], run.pathConfidence, 0)
	run.eventConfidence = c.codeLevel(&c.models.runConfidence[1][isCertain], run.eventConfidence, c.cursor.lowestConfidence)
	c.codeResumptions(run)
	run.mayHaveUnsent = c.CodeBit(&c.models.mayHaveUnsent, run.mayHaveUnsent)
	run.unmodeledCall = c.requireRange("unmodeled call", c.CodeNumber(&c.models.unmodeledCall, run.unmodeledCall), 0, len(c.events)+1)
	if run.unmodeledCall > 0 {
		c.owners[run.unmodeledCall-1] = index + 1
	}
}

// isPlain reports whether a run is certain in all respects, and has no resumption.
func (c *columnCoder) isPlain(run *storedRun) bool {
	for index := run.moves.start; index < run.moves.end; index++ {
		if c.moves[index].confidence != 0 || c.moves[index].note != 0 {
			return false
		}
	}
	return run.pathConfidence == 0 && run.eventConfidence == 0 && run.resumptions.start == run.resumptions.end && !run.mayHaveUnsent &&
		run.unmodeledCall == 0
}

func (c *columnCoder) codeLevel(model *entropy.Number, level, predicted confidenceLevel) confidenceLevel {
	value := int32(predicted) + c.CodeNumber(model, int32(level)-int32(predicted))
	return confidenceLevel(c.requireRange("confidence level", value, 0, len(confidenceLevels)))
}

func (c *columnCoder) codeResumptions(run *storedRun) {
	count := c.CodeNumber(&c.models.resumption[0], run.resumptions.end-run.resumptions.start)
	count = c.requireRange("resumption count", count, 0, maxTileOffset)
	if count > 0 && c.IsDecoding() {
		run.resumptions = span{int32(len(c.resumptions)), int32(len(c.resumptions)) + count}
		c.resumptions = append(c.resumptions, make([]tileRange, count)...)
	}
	for index := run.resumptions.start; index < run.resumptions.end; index++ {
		later := &c.resumptions[index]
		first := c.requireRange("tile offset", 1+c.CodeNumber(&c.models.resumption[1], later.first-1), -maxTileOffset, maxTileOffset+1)
		last := c.requireRange("tile offset", first+c.CodeNumber(&c.models.resumption[2], later.last-first),
			-maxTileOffset, maxTileOffset+1)
		*later = tileRange{first, last}
	}
}
