package capturetest

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const namespaceVariable = "KILNTRACE_TEST_NAMESPACE"

// RunInNamespace runs body in a copy of the test process that has an empty network namespace of its own.
// It skips the test if user namespaces are unavailable.
func RunInNamespace(t *testing.T, body func()) {
	if os.Getenv(namespaceVariable) != "" {
		body()
		return
	}
	child := exec.Command(os.Args[0], "-test.v", "-test.timeout=2m", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), namespaceVariable+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	switch output, err := child.CombinedOutput(); {
	case child.ProcessState == nil:
		t.Skipf("user namespaces are unavailable: %v", err)
	case err != nil:
		t.Fatalf("%v\n%s", err, output)
	case bytes.Contains(output, []byte("--- SKIP")):
		t.Skipf("%s", output)
	default:
		t.Logf("%s", output)
	}
}

// RunIP runs the program ip with the arguments in each of commands, or skips the test.
func RunIP(t *testing.T, commands ...string) {
	for _, command := range commands {
		if output, err := exec.Command("ip", strings.Fields(command)...).CombinedOutput(); err != nil {
			t.Skipf("cannot run ip %s: %v %s", command, err, output)
		}
	}
}
