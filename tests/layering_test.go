package tests

import (
	"maps"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const internalPrefix = "kilntrace/internal/"

// packagesByLayer lists the layers of docs/architecture.md. A package imports only from its own and earlier ones.
var packagesByLayer = [][]string{
	{"input", "interval", "wait", "panics", "cache", "hedge", "heap", "varint", "require"}, // Utilities
	{"timeline", "timespec", "deployment", "wire", "trace"},                                // Types
	{"packet", "capture", "segment"},                                                       // Packets
	{"protocol", "model", "structure", "profile", "learn"},                                 // Model
	{"decode", "observe", "infer", "clock", "stitch", "check"},                             // Reconstruction
	{"store", "placement", "credentials", "api", "rpc", "catalog", "collector", "agent"},   // Storage
	{"codec", "runcache", "query", "presolve", "dispatch", "coordinator"},                  // Queries
	{"render", "statustext", "web", "export"},                                              // Output
	{"search", "inspect", "drift", "userapi", "cli"},                                       // Tools
	{"sim"}, // Stand-in
}

// indexLayers returns the layer of each entry of packagesByLayer.
func indexLayers() map[string]int {
	layers := map[string]int{}
	for layer, names := range packagesByLayer {
		for _, name := range names {
			layers[name] = layer
		}
	}
	return layers
}

// listImports returns the imports of each package of the module, without those of its tests.
func listImports(t *testing.T) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../...").Output()
	if err != nil {
		t.Fatal(err)
	}
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		imports[paths[0]] = paths[1:]
	}
	return imports
}

// findEntry returns the key of layers that names the package with importPath or its nearest parent, or "".
func findEntry(layers map[string]int, importPath string) string {
	for name, isInternal := strings.CutPrefix(importPath, internalPrefix); isInternal && name != "."; name = path.Dir(name) {
		if _, found := layers[name]; found {
			return name
		}
	}
	return ""
}

func TestPackagesImportNoLaterLayer(t *testing.T) {
	layers := indexLayers()
	absent := maps.Clone(layers)
	for importPath, imports := range listImports(t) {
		entry := findEntry(layers, importPath)
		delete(absent, entry)
		layer := layers[entry]
		switch {
		case importPath == "kilntrace/cmd/kilntrace":
			layer = layers["sim"] - 1
		case !strings.HasPrefix(importPath, internalPrefix):
			continue
		case entry == "":
			t.Errorf("packagesByLayer lacks %s", importPath)
			continue
		}
		for _, imported := range imports {
			if layers[findEntry(layers, imported)] > layer {
				t.Errorf("%s imports %s, which is in a later layer", importPath, imported)
			}
		}
	}
	for entry := range absent {
		t.Errorf("packagesByLayer lists the absent package %s", entry)
	}
}

// The same captures and model must give the same trace on any node.
func TestReconstructionImportsNoIO(t *testing.T) {
	layers := indexLayers()
	for importPath, imports := range listImports(t) {
		for _, forbidden := range []string{"os", "net", "net/http", "crypto/rand"} {
			if layers[findEntry(layers, importPath)] == layers["infer"] && slices.Contains(imports, forbidden) {
				t.Errorf("%s imports %s", importPath, forbidden)
			}
		}
	}
}
