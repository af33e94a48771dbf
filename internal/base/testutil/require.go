// Package testutil holds the assertions that the tests of all packages share.
package testutil

import "testing"

// NoError ends the test unless err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
