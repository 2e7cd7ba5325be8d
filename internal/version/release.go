package version

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// release is set by the Makefile.
var release string

// Release names what this program was built from. Without the Makefile, that is Go's record of the build.
var Release = sync.OnceValue(func() string {
	build, _ := debug.ReadBuildInfo()
	return cmp.Or(release, build.Main.Version)
})
