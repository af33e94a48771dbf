package share_test

import (
	"fmt"
	"testing"

	"kilntrace/internal/model/learn/learntest"
	"kilntrace/internal/model/learn/share"
)

func TestJoins(t *testing.T) {
	learntest.RunCases(t, "testdata/cases.txt", func(c *learntest.Case) []string {
		triggers, keyFields := share.NewIndex(c.Messages).AddJoins(c.Triggers, c.Rule.Steps)
		joinCount := 0
		for _, trigger := range triggers {
			for _, message := range trigger.Children {
				if message.Shared != nil {
					joinCount++
				}
			}
		}
		return []string{fmt.Sprintf("%d joins, key %q", joinCount, keyFields[share.Target{Message: "Ask", Class: "A"}])}
	})
}
