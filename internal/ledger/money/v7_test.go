package money_test

import "testing"

// Commit 6ed46092 recorded the logs of its own tests. These were picked so that each branch of its code that any took is taken up to four times.
// They have every command of version 7.
func TestALogOfVersion7ReplaysToTheReleasedBytes(t *testing.T) {
	requireReplay(t, "testdata/released-6ed46092.gz")
}
