//go:build !linux

package connlimit

import (
	"net/http"
	"time"
)

// SinceLastByte is known only on Linux.
func SinceLastByte(*http.Request) (age time.Duration, exact bool) { return 0, false }
