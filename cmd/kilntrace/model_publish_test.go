package main

import (
	"testing"
	"time"
)

func TestModelStartFollowsAPOSIXTimeZone(t *testing.T) {
	t.Setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
	start, err := parseModelStart("2026-09-21 03:00")
	if expected := time.Date(2026, 9, 21, 1, 0, 0, 0, time.UTC); err != nil || !start.Equal(expected) {
		t.Errorf("start is %v with error %v, expected %v", start, err, expected)
	}
}
