//go:build !linux

package srt

import (
	"errors"
	"net"
	"syscall"
)

func ignoreNewCallers(syscall.RawConn, bool) error { return errors.ErrUnsupported }

func connectTo(syscall.RawConn, net.Conn) error { return errors.ErrUnsupported }
