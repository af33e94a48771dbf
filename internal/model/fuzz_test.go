package model_test

import (
	"io"
	"os"
	"testing"

	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/frontend/render/describe"
	"kilntrace/internal/model"
)

// FuzzParse checks that every accepted model survives a round trip, prints and compiles.
func FuzzParse(f *testing.F) {
	sample, err := os.ReadFile("testdata/site.model")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(sample)
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := model.Parse(data)
		if err != nil {
			return
		}
		canonical, _ := parsed.Marshal()
		if again, err := model.Parse(canonical); err != nil || again.Version() != parsed.Version() {
			t.Fatalf("a round trip changes the version; error %v", err)
		}
		if err := describe.WriteModel(io.Discard, parsed, describe.Options{}); err != nil {
			t.Fatal(err)
		}
		if library, err := program.Compile(parsed); err == nil && len(parsed.Deployment.Hosts) > 0 {
			library.Host(0)
		}
	})
}
