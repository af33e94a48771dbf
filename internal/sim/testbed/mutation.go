package testbed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// Mutation is a deliberate defect: the path of a package, a regular expression, and the replacement of each match in its source files.
type Mutation [3]string

// BuildProgram is the function BuildProgram with m applied through an overlay.
func (m Mutation) BuildProgram(ctx context.Context, name, directory string) (Program, error) {
	overlayPath, err := m.WriteOverlay(ctx, directory)
	if err != nil {
		return "", err
	}
	return BuildProgram(ctx, name, directory, "-overlay", overlayPath)
}

// WriteOverlay writes the changed files and the overlay that lists them, and returns the overlay's path.
func (m Mutation) WriteOverlay(ctx context.Context, directory string) (string, error) {
	packagePath, expression, replacement := m[0], m[1], m[2]
	listing, err := exec.CommandContext(ctx, "go", "list", "-f", `{{range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}`,
		packagePath).Output()
	if err := errors.Join(err, os.MkdirAll(directory, 0o755)); err != nil {
		return "", fmt.Errorf("list the files of %s: %w", packagePath, err)
	}
	pattern := regexp.MustCompile(expression)
	replacements := map[string]string{}
	for path := range strings.SplitSeq(string(bytes.TrimSpace(listing)), "\n") {
		source, err := os.ReadFile(path)
		if pattern.Match(source) {
			replacements[path] = filepath.Join(directory, filepath.Base(path))
			err = os.WriteFile(replacements[path], pattern.ReplaceAll(source, []byte(replacement)), 0o644)
		}
		if err != nil {
			return "", err
		}
	}
	if len(replacements) == 0 {
		return "", fmt.Errorf("no file of %s matches %s any more; update the mutation", packagePath, expression)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // has only strings
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o644)
}
