package audit

import (
	"io"
	"testing"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/sim/scenario"
)

func TestJointSolverIsCalibratedAndBeatsGreedy(t *testing.T) {
	auditSolver := func(options infer.Options) Counts {
		plan, err := scenario.Build(scenario.Options{HostCount: 12, Seed: 41, ProfileMessages: 30_000})
		if err != nil {
			t.Fatal(err)
		}
		report, err := Run(t.Context(), plan, options, 750*time.Millisecond, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		return report.Others
	}
	joint, greedy := auditSolver(infer.Options{}), auditSolver(infer.Options{Greedy: true})
	if joint.Runs < 5000 || joint.WrongEvents > joint.Runs/50 || 2*joint.WrongEvents > greedy.WrongEvents {
		t.Errorf("%d of %d runs have wrong events, and %d with the greedy solver", joint.WrongEvents, joint.Runs, greedy.WrongEvents)
	}
	if joint.Confident < joint.Runs*85/100 || joint.ConfidentWrong > joint.Confident/500 || joint.SearchErrors > joint.Runs/500 {
		t.Errorf("of %d runs %d are confident, %d of these wrong; %d search errors",
			joint.Runs, joint.Confident, joint.ConfidentWrong, joint.SearchErrors)
	}
}
