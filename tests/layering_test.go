package tests

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const internalPrefix = "kilntrace/internal/"

// layers lists the trees of docs/architecture.md. A package imports only from its own tree and earlier ones.
var layers = []string{"base", "packets", "model", "engine", "cluster", "agent", "search", "frontend", "sim"}

// findLayer returns the index into layers of the package with importPath, or -1.
func findLayer(importPath string) int {
	name, isInternal := strings.CutPrefix(importPath, internalPrefix)
	if !isInternal {
		return -1
	}
	tree, _, _ := strings.Cut(name, "/")
	return slices.Index(layers, tree)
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

func TestPackagesImportNoLaterLayer(t *testing.T) {
	for importPath, imports := range listImports(t) {
		layer := findLayer(importPath)
		switch {
		case importPath == "kilntrace/cmd/kilntrace":
			layer = slices.Index(layers, "frontend")
		case !strings.HasPrefix(importPath, internalPrefix):
			continue
		case layer < 0:
			t.Errorf("%s is in none of the trees %v", importPath, layers)
			continue
		}
		for _, imported := range imports {
			if findLayer(imported) > layer {
				t.Errorf("%s imports %s, which is in a later layer", importPath, imported)
			}
		}
	}
}

// The same captures and model must give the same trace on any node.
func TestReconstructionImportsNoIO(t *testing.T) {
	pure := regexp.MustCompile("^" + internalPrefix + "engine/(flow|link|decode|ledger|verdict|observe|infer|stitch|check)(/|$)")
	for importPath, imports := range listImports(t) {
		for _, forbidden := range []string{"os", "net", "net/http", "crypto/rand"} {
			if pure.MatchString(importPath) && slices.Contains(imports, forbidden) {
				t.Errorf("%s imports %s", importPath, forbidden)
			}
		}
	}
}
