//go:build !linux

package network

import (
	"errors"
	"time"
)

// Only Linux has netfilter's queues. This lets the rest of the repository build elsewhere.
type queue struct{}

func openQueue(uint16) (*queue, error)   { return nil, errors.ErrUnsupported }
func (*queue) close() error              { return nil }
func (*queue) decide(uint32, bool)       {}
func (*queue) flush() error              { return nil }
func (*queue) next() (held, bool, error) { return held{}, false, nil }
func takeThread()                        {}
func nap(time.Duration)                  {}
