package money_test

import "testing"

// Commit 1dcd928f recorded the logs of its own tests and simulations. These were picked so that each branch of its code that any took
// is taken up to four times.
func TestALogOfVersion8ReplaysToTheReleasedBytes(t *testing.T) {
	t.Parallel()
	requireReplay(t, "testdata/released-1dcd928f.gz")
}
