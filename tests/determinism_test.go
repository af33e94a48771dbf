package tests

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// A fused multiply-add rounds once instead of twice, so answers would differ between amd64 and arm64.
func TestReconstructionCompilesWithoutFusedMultiplyAdd(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", "kilntrace/internal/engine/...")
	command.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := command.CombinedOutput()
	if err != nil || !regexp.MustCompile(`\tFMULD\t`).Match(assembly) {
		t.Fatalf("expected an assembly listing with multiplications: %v\n%.2000s", err, assembly)
	}
	for _, match := range regexp.MustCompile(`\((\S+)\)\tFN?M(?:ADD|SUB)[SD]\t`).FindAllSubmatch(assembly, -1) {
		t.Errorf("%s: fused multiply-add; convert the product explicitly", match[1])
	}
}
