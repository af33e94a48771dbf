package learn_test

import (
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
)

func TestEachDeployedReleaseGetsItsRules(t *testing.T) {
	for name, test := range map[string]struct {
		profiled, deployed [2]string // the releases of two activations and of two components of M
		expectedRules      []string
		expectedMessage    string
	}{
		"both":            {[2]string{"1", "2"}, [2]string{"1", "2"}, []string{"M@1/Start A", "M@2/Start B"}, ""},
		"one deployed":    {[2]string{"1", "2"}, [2]string{"2", "2"}, []string{"M@2/Start B"}, ""},
		"one unstated":    {[2]string{"", "2"}, [2]string{"", "2"}, []string{"M/Start A", "M@2/Start B"}, ""},
		"only deployed":   {[2]string{"", ""}, [2]string{"2", "2"}, []string{"M@2/Start AB"}, ""},
		"only profiled":   {[2]string{"1", "2"}, [2]string{"", ""}, []string{"M/Start AB"}, "mix several releases"},
		"unknown":         {[2]string{"1", "2"}, [2]string{"1", "3"}, nil, `component "m2" has release "3"`},
		"both not stated": {[2]string{"", ""}, [2]string{"1", "2"}, nil, `component "m1" has release "1"`},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{}
			for index, receiver := range []string{"a1", "b1"} {
				f.startActivation(1)
				f.lines[len(f.lines)-1] = `{"to_release":"` + test.profiled[index] + `",` + f.lines[len(f.lines)-1][1:]
				f.addCall(receiver, 100, 500, "Ok")
				f.addReply("Done", 600)
			}
			files := f.writeInputs(t, "")
			writeFile(t, files.Deployment, strings.Replace(fixtureDeployment, "class: M,", `class: M, release: "`+test.deployed[0]+`",`, 1)+
				`  - {id: 5, name: m2, class: M, host: h, release: "`+test.deployed[1]+`"}`)
			built, warnings, err := learn.BuildFromFiles(files, model.Parameters{})
			if err != nil && test.expectedRules == nil && strings.Contains(err.Error(), test.expectedMessage) {
				return
			}
			testutil.NoError(t, err)
			var rules []string
			for _, rule := range built.ListRules("M", "Start") {
				var receivers []string
				for step := range model.WalkSteps(rule.Steps) {
					receivers = append(receivers, step.To)
				}
				slices.Sort(receivers)
				rules = append(rules, rule.Name()+" "+strings.Join(slices.Compact(receivers), ""))
			}
			if !slices.Equal(rules, test.expectedRules) || !strings.Contains(strings.Join(warnings, "\n"), test.expectedMessage) {
				t.Errorf("the rules are %q with the warnings %q, expected %q and %q", rules, warnings, test.expectedRules, test.expectedMessage)
			}
		})
	}
}
