//go:build !linux

package readers

import "net"

// kernelQueueOf returns nil, since only Linux tells the length of that queue.
func kernelQueueOf(net.Listener) kernelQueue { return nil }
