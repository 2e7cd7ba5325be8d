package lab_test

import (
	"os"
	"testing"
)

// Which results become arrears is down to chance, so this asks only that the audit passes. A run has about ten.
func TestArrearsBreakNoPromise(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("cutting a link needs root")
	}
	t.Parallel()
	run(t, "arrears", "--strict")
}
