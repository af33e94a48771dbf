package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// addUnsentReply adds the usual reply as an unsent step if the trigger of run is a call without one, and its connection stayed
// blocked from the end of run on. A callee that never replied gives the same packets, so that step has unknownConfidence.
func (a *assembly) addUnsentReply(run *Run) error {
	trigger := &run.Steps[0]
	call := trigger.Event
	if call == nil || call.Outbound || call.Kind != wire.KindCall || call.Origin == wire.Lost || call.ID.Flow.Transport != wire.TCP ||
		slices.ContainsFunc(run.Steps, func(step Step) bool { return step.Parent == 0 && step.Kind == wire.KindReply }) {
		return nil
	}
	reply := findUsualReply(a.solver.library.Host(a.host).FindProgram(trigger.To, trigger.Type))
	if reply == nil {
		return nil
	}
	writeTime := call.Time
	for _, step := range run.Steps {
		writeTime = max(writeTime, step.SendTime)
	}
	blocks, err := a.listFinalBlocks(timeline.TileAt(writeTime+MaxLookahead), writeTime, func(block *wire.Block) bool {
		return block.Flow == call.ID.Flow.Reverse() && block.End > writeTime && (block.Reason == wire.Unacknowledged || block.Reason == wire.ZeroWindow)
	})
	index := slices.IndexFunc(blocks, func(block wire.Block) bool { return block.IsOpen() || block.IsAborted })
	if index < 0 || err != nil {
		return err
	}
	writeTime = max(writeTime, blocks[index].Queued.Start)
	run.Steps = append(run.Steps, Step{
		Parent: 0, After: []int{0}, Kind: wire.KindReply, Type: reply.Type, From: trigger.To, To: trigger.From, Rule: reply.Name,
		SendTime: writeTime, ReceiveTime: writeTime, Confidence: unknownConfidence, IsUnsent: true, Block: &blocks[index], Cause: NoStep,
	})
	run.Confidence = min(run.Confidence, unknownConfidence)
	return nil
}

// findUsualReply returns the most frequent reply of handler, which may be nil, or nil.
func findUsualReply(handler *program.Program) (usual *program.Instruction) {
	for index := 0; handler != nil && index < len(handler.Messages); index++ {
		if next := handler.Messages[index]; next.Operation == program.Reply && !next.HasUnknownType() && (usual == nil || next.Share > usual.Share) {
			usual = next
		}
	}
	return usual
}
