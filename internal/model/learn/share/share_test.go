package share_test

import (
	"fmt"
	"testing"

	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/learntest"
	"kilntrace/internal/model/learn/share"
)

func TestJoins(t *testing.T) {
	learntest.RunCases(t, "testdata/cases.txt", func(c *learntest.Case) []string {
		triggers := share.NewIndex(c.Messages).AddJoins(align.NewEnvironment(c.Messages), c.Rule, c.Triggers)
		joinCount := 0
		for _, trigger := range triggers {
			for _, message := range trigger.Children {
				if message.Shared != nil {
					joinCount++
				}
			}
		}
		return []string{fmt.Sprint(joinCount, " joins")}
	})
}
