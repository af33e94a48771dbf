package infer

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

func TestEqualHiddenStepsDoNotMakeEachOtherCertain(t *testing.T) {
	h := newOriginHost(t, func(front, _ *model.Rule) {
		// Each of two checks is made in 70% of the runs, after the reply.
		check := front.Steps[0]
		check.Cases = nil
		optional := model.Step{
			Operation: model.Choice,
			Branches:  [][]model.Step{{}, {check}},
			Decisions: []model.Decision{{Counts: []int{300, 700}}},
		}
		front.Steps = []model.Step{front.Steps[2], optional, optional}
	})
	trigger := h.addEvent(0, request, nil, 7)
	run := h.expectRun(t, "Request Granted (Check) (Free) (Check) (Free)", trigger, h.addEvent(200, granted, trigger))
	if first, second := run.Steps[2].Confidence, run.Steps[4].Confidence; first < 0.85 || first > 0.95 || second < 0.4 || second > 0.6 {
		t.Errorf("the checks have the confidences %v and %v, expected about 0.91 and 0.49", first, second)
	}
}

func TestOutcomeOfACallFollowsTheRunNearItsTimeout(t *testing.T) {
	for _, test := range []struct {
		replyTime, endTime int64
		end                wire.TypeIndex
		expected           string
	}{
		{45_600, 50_800, refused, "Request (Check) (Free) Move:timeout Moved Refused:cause=3"},
		{56_600, 56_800, granted, "Request (Check) (Free) Move Moved Granted"},
	} {
		h := newTestHost(t, 50*time.Millisecond)
		trigger, call := h.addEvent(0, request, nil, 7), h.addEvent(600, movePoint, nil, 7)
		h.expectRun(t, test.expected, trigger, call, h.addEvent(test.replyTime, moved, call), h.addEvent(test.endTime, test.end, trigger))
	}
}

func TestFailureThatOnlyReactsToOthersIsNoCertainOrigin(t *testing.T) {
	h := newOriginHost(t, func(front, _ *model.Rule) {
		move := front.Steps[1]
		exit := model.Step{
			Operation: model.Choice,
			Branches:  [][]model.Step{{}, move.Cases[0].Steps},
			Decisions: []model.Decision{
				{Previous: "Moved", Counts: []int{400, 0}},
				{Failed: true, Previous: "timeout", Counts: []int{0, 9}},
			},
		}
		move.Cases = nil
		front.Steps = []model.Step{move, exit, front.Steps[2]}
	})
	trigger, call := h.addEvent(0, request, nil, 7), h.addEvent(200, movePoint, nil, 7)
	run := h.expectRun(t, "Request Move Moved Refused", trigger, h.addEvent(900, moved, call), h.addEvent(1100, refused, trigger))
	if confidence := run.Steps[3].CauseConfidence; confidence > unknownConfidence {
		t.Errorf("the refusal is its own origin with confidence %v, expected at most %v", confidence, unknownConfidence)
	}
}

func TestSimultaneousFailuresShareTheHiddenCallOfTheEarliestRun(t *testing.T) {
	for endTime, expected := range map[int64]string{10_700: "Request Refused", 14_700: "Request (Check) (Blocked) Refused:cause=2"} {
		h := newOriginHost(t, func(front, lock *model.Rule) {
			check := &front.Steps[0]
			check.Count = 400
			check.Sharing = &model.Sharing{Count: 100}
			check.Outcomes[1].Count = 4
			lock.Steps[0].Decisions[0].Counts = []int{400, 4}
			for _, branch := range lock.Steps[0].Branches {
				branch[0].Count = 4
				branch[0].Delay = programtest.NewHistogram(10 * time.Millisecond)
			}
		})
		leader, follower := h.addEvent(0, request, nil, 7), h.addEvent(4000, request, nil, 7)
		leaderEnd := h.addEvent(10_500, refused, leader)
		followerEnd := h.addEvent(endTime, refused, follower)
		h.expectRun(t, "Request (Check) (Blocked) Refused:cause=2", leader, leaderEnd)
		run := h.expectRun(t, expected, follower, followerEnd)
		if shared := run.Steps[len(run.Steps)-1].SharedCause; isSameEvent(shared, leader) != (len(run.Steps) == 2) {
			t.Errorf("the run that ends at %d µs has the shared cause %+v", endTime, shared)
		}
	}
}

func TestMemberOfABatchHasAnotherKeyThanItsCall(t *testing.T) {
	h := newOriginHost(t, func(front, _ *model.Rule) {
		move := front.Steps[1]
		move.Count = 400
		move.Delay = programtest.NewHistogram(5 * time.Millisecond)
		move.Sharing = &model.Sharing{Count: 40, EarlyCount: 40, Wait: programtest.NewHistogram(3 * time.Millisecond)}
		front.Steps = []model.Step{move, front.Steps[2]}
	})
	leader := h.addEvent(0, request, nil, 7)
	member := h.addEvent(500, request, nil, 8)
	call := h.addEvent(5000, movePoint, nil, 7)
	reply := h.addEvent(9000, moved, call)
	leaderEnd, memberEnd := h.addEvent(9200, granted, leader), h.addEvent(9210, granted, member)
	h.expectRun(t, "Request Move Moved Granted", leader, call, reply, leaderEnd)
	if run := h.expectRun(t, "Request Granted", member, memberEnd); run.Confidence < 0.9 {
		t.Errorf("the member's run has the confidence %v, expected at least 0.9", run.Confidence)
	}
}

func TestUnprofiledEventOfAMinedRuleLeavesItsHiddenStepsCertain(t *testing.T) {
	h := newOriginHost(t, func(front, lock *model.Rule) {
		check, reply := front.Steps[0], front.Steps[2]
		check.Count, reply.Count, lock.Steps[0].Branches[0][0].Count = 400, 400, 400
		notify := model.Step{Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Point", Delay: check.Delay}
		front.Mined, front.Count, front.Steps = true, 400, []model.Step{check, notify, reply}
	})
	trigger := h.addEvent(0, request, nil, 7)
	notice := h.addEvent(600, gossip, nil)
	run := h.expectRun(t, "Request (Check) (Free) Gossip Granted", trigger, notice, h.addEvent(800, granted, trigger))
	if confidence := run.Steps[1].Confidence; confidence < 0.99 {
		t.Errorf("the check has the confidence %v, expected at least 0.99", confidence)
	}
}
