package network

import (
	"fmt"
	"slices"
	"strings"
)

// A flow is a kind of traffic.
type flow struct {
	// from and to are roles.
	from, to string
	// dialled says that the sender opened the connection. Between gateways, that is a second copy and not a fetch.
	dialled      bool
	betweenSites bool
}

// flows counts the bytes of each.
type flows map[flow]int64

func (f flows) add(from, to *station, dialled bool, bytes int) {
	f[flow{from.role, to.role, dialled, from.farFrom(to)}] += int64(bytes)
}

func (f flows) table() []byte {
	var rows []string
	for kind, bytes := range f {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%t\t%t\t%d\n", kind.from, kind.to, kind.dialled, kind.betweenSites, bytes))
	}
	slices.Sort(rows)
	return []byte("from\tto\tdialled\tbetween_sites\tbytes\n" + strings.Join(rows, ""))
}

// Flows returns a tab-separated table of the bytes that shaped links carried after the warm-up. The Shaper must be closed.
func (s *Shaper) Flows() []byte { return s.flows.table() }
