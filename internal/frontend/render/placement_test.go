package render

import (
	"fmt"
	"testing"

	"kilntrace/internal/engine/trace"
)

func TestComponentsThatMovedTogetherShareALine(t *testing.T) {
	_, components := groupPlacements([]trace.Placement{
		{Component: "a", Host: "spare", PrimaryHost: "main"}, {Component: "b", Host: "spare", PrimaryHost: "other"},
		{Component: "c", Host: "spare", PrimaryHost: "main"}, {Component: "d", Host: "spare", PrimaryHost: "main", Switch: &trace.Switch{}},
	})
	if actual, expected := fmt.Sprint(components), "[[a c] [b] [d]]"; actual != expected {
		t.Errorf("groups %s, expected %s", actual, expected)
	}
}
