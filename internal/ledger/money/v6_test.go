package money_test

import "testing"

// Commit f416694f played the stories of its own tests, random commands, and seeds of work and restores that carried decisions over.
func TestLogsOfVersion6ReplayToTheReleasedBytes(t *testing.T) {
	requireReplay(t, "testdata/released-f416694f.gz")
}
