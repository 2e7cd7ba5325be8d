// Package version numbers what nodes store and say to each other, so that a network can be upgraded node by node.
//
// The ledger commits an active version. Every node writes only that, whatever it knows, so any may go back to the
// release before. Staff raise it once every node knows the next. See docs/internals/versions.md.
package version

import (
	"fmt"
	"strconv"
	"strings"
)

// A TooOldError says that a build does not know the version that the network has come to.
type TooOldError struct{ Active uint32 }

func (e *TooOldError) Error() string {
	return fmt.Sprintf("this build is too old: the network's active version is %d, which it does not know; run a newer release", e.Active)
}

// Check returns a *TooOldError unless this build knows a version.
func Check(active uint32) error {
	if active > Newest {
		return &TooOldError{active}
	}
	return nil
}

// Name returns the ALPN name of one version of a protocol.
func Name(protocol string, version int) string { return fmt.Sprint(protocol, "/v", version) }

// Of returns the version in a Name, or 0 for any other ALPN name.
func Of(name string) uint32 {
	_, number, _ := strings.Cut(name, "/v")
	version, _ := strconv.ParseUint(number, 10, 32)
	return uint32(version)
}
