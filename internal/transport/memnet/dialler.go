package memnet

import (
	"context"
	"net"
	"runtime/pprof"
	"sync"
	"unsafe"
)

// Many dials outlive their callers' contexts, so those cannot say whose they are. A goroutine's profile labels can:
// every goroutine that it starts has the same ones.

// profileLabels returns those of the calling goroutine. The runtime keeps this name for programs that link to it.
//
//go:linkname profileLabels runtime/pprof.runtime_getProfLabel
func profileLabels() unsafe.Pointer

// diallers has a dialler for each set of labels that Enter has made.
var diallers sync.Map

// A dialler is a host, in one of its lives.
type dialler struct {
	*Host
	life context.Context
}

// Enter moves the calling goroutine, and all that it starts from now on, to this host until it crashes.
func (h *Host) Enter() {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("host", h.IP.String())))
	diallers.Store(profileLabels(), h.dialler())
}

// currentDialler takes a goroutine that is on no host, as one of time.AfterFunc is, to be on its target. Nothing cuts it off from that.
func currentDialler(target *Host) dialler {
	if d, ok := diallers.Load(profileLabels()); ok {
		return d.(dialler)
	}
	return dialler{target, context.Background()}
}

// DialContext dials from this host, whichever the goroutine is on.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	to, port := find(address)
	return h.dialler().dial(ctx, to, port)
}

func (h *Host) dialler() dialler {
	h.mu.Lock()
	defer h.mu.Unlock()
	return dialler{h, h.life}
}
