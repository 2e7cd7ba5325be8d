package hls

import (
	"container/list"
	"sync"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/proof"
)

const (
	// viewers owns the memory of all transfers. No channel's name has a slash.
	viewers = "/viewers"
	// A blob of at most smallBytes counts as part of its connection.
	smallBytes = 8 << 10
)

// transfers counts the segments that are being fetched for viewers or sent to them, since those stay in memory
// even when the store has dropped them. When there is no room for another, the oldest transfer is cut off.
// Refusing the newest instead would let a few viewers who never read keep all others out.
type transfers struct {
	memory   *budget.Budget
	reserved int

	mu     sync.Mutex
	byHash map[proof.Hash]*transfer
	byAge  list.List
}

// A transfer is one segment's bytes, which all of its readers share.
type transfer struct {
	hash  proof.Hash
	held  *budget.Hold
	place *list.Element
	// readers has a function for each, which cuts it off.
	readers map[*func()]struct{}
}

func newTransfers(memory *budget.Budget) *transfers {
	t := &transfers{memory: memory, reserved: memory.Limit() / 8, byHash: map[proof.Hash]*transfer{}}
	memory.SetAside(viewers, t.reserved)
	return t
}

// begin counts a segment until end is called. Before then cut may be called, and must not block.
func (t *transfers) begin(hash proof.Hash, bytes int, cut func()) (end func(), err error) {
	if bytes <= smallBytes {
		return func() {}, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	tr := t.byHash[hash]
	if tr == nil {
		tr = &transfer{hash: hash, held: t.memory.Hold(viewers), readers: map[*func()]struct{}{}}
		for tr.held.Resize(bytes) != nil {
			if bytes > t.reserved || t.byAge.Len() == 0 {
				return nil, errNoMemory
			}
			t.drop(t.byAge.Front().Value.(*transfer))
		}
		t.byHash[hash], tr.place = tr, t.byAge.PushBack(tr)
	}
	tr.readers[&cut] = struct{}{}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if delete(tr.readers, &cut); len(tr.readers) == 0 && t.byHash[hash] == tr {
			t.drop(tr)
		}
	}, nil
}

func (t *transfers) drop(tr *transfer) {
	for cut := range tr.readers {
		cutOff.Inc()
		(*cut)()
	}
	delete(t.byHash, tr.hash)
	t.byAge.Remove(tr.place)
	tr.held.Release()
}
