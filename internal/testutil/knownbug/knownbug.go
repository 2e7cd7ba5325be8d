// Package knownbug marks a test that asserts the right behaviour, and fails because of a bug
// that docs/known-issues.md lists. It is for tests only.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// running names the test that this process was started for.
const running = "KNOWN_BUG"

// Fails runs the rest of the test in a process of its own, and fails t unless that fails and prints symptom.
// So a test that breaks for another reason is noticed, and so is a bug that has been fixed.
//
//	if knownbug.Fails(t, "the event was lost") {
//		return
//	}
func Fails(t *testing.T, symptom string) bool {
	t.Helper()
	if os.Getenv(running) == t.Name() {
		return false
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout=10m", "-test.v", fmt.Sprint("-test.short=", testing.Short()), "-test.run="+strings.Join(levels, "/"))
	cmd.Env = append(os.Environ(), running+"="+t.Name())
	switch output, err := cmd.CombinedOutput(); {
	case err == nil && testing.Short() && strings.Contains(string(output), "--- SKIP: "+t.Name()):
		t.Skip("it runs in make test-system")
	case err == nil:
		t.Error("this test passes, so take off its mark, and take its bug out of docs/known-issues.md")
	case !strings.Contains(string(output), symptom):
		t.Errorf("this test should fail with %q, and failed in another way (%v):\n%s", symptom, err, output)
	default:
		t.Logf("failed as expected: %s", symptom)
	}
	return true
}
