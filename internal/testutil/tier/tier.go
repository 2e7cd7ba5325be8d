// Package tier sorts tests into two tiers. It is for tests only.
//
// `make test` runs with -short, on any machine that has Go. `make test-system` runs everything.
package tier

import "testing"

// System skips the test under -short. Call it from a test, or from a helper that sets one up, if that needs
// root, a program other than Go, or a machine that meets real deadlines.
func System(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs in make test-system")
	}
}
