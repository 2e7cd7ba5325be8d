//go:build !linux

package handover

import (
	"errors"
	"net"
)

// Only Linux has abstract sockets.
const supported = false

func checkUser(*net.UnixConn) error { return errors.ErrUnsupported }
