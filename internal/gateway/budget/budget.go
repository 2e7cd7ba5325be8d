// Package budget counts the bytes that clients make a gateway hold, before they are allocated.
//
// An owner, such as a channel, may have a reservation, within which it is never refused. Beyond that it shares
// what is left, and may take only as much as it leaves free. No owner loses bytes to another.
package budget

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// ErrFull is the cause of every refusal.
var ErrFull = errors.New("memory is full")

// A reservation that is not renewed lapses after one to two terms.
const term = 20 * time.Second

// A Budget is safe for any goroutine.
type Budget struct {
	// Role names the process, and its section of the settings. It may be replaced before the budget is used.
	Role string
	// Reclaim, if set likewise, is asked to free some bytes before an owner is refused. It may wait, and reports whether it did.
	Reclaim func(owner string) bool

	*pool
}

// A pool is what a Budget shares with its views.
type pool struct {
	limit     int
	downloads downloads

	mu     sync.Mutex
	owners map[string]*account
	// paying counts each owner's holds that are paid for.
	paying map[string]int
	// committed sums the larger of each owner's use and its reservation, and exceeds limit only by an overdraft.
	committed, used, reserved int
	swept                     time.Time
}

type account struct {
	used, reserved int
	// renewed is the most that was asked of Reserve in this term.
	renewed   int
	permanent bool
}

// New returns a budget of that many bytes.
func New(limit int) *Budget {
	return &Budget{Role: "gateway", pool: &pool{limit: limit, owners: map[string]*account{}, paying: map[string]int{}, swept: time.Now()}}
}

// View returns a budget of the same bytes, which may have a Reclaim of its own.
func (b *Budget) View() *Budget { return &Budget{Role: b.Role, pool: b.pool} }

// Limit returns the budget's size.
func (b *Budget) Limit() int { return b.limit }

// Used returns how many bytes are held.
func (b *Budget) Used() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Reserve keeps room for an owner for the next 20 to 40 s, as far as there is any. Earlier reservations stand.
// One may have a quarter of the budget, and all together three quarters.
func (b *Budget) Reserve(owner string, bytes int) { b.reserve(owner, bytes, false) }

// SetAside is Reserve with no end.
func (b *Budget) SetAside(owner string, bytes int) { b.reserve(owner, bytes, true) }

func (b *Budget) reserve(owner string, bytes int, permanent bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.account(owner)
	a.renewed, a.permanent = max(a.renewed, bytes), permanent
	granted := min(bytes, b.limit/4, a.reserved+b.limit/4*3-b.reserved, max(a.used, a.reserved)+b.limit-b.committed)
	b.set(owner, a, a.used, max(a.reserved, granted))
}

// account returns an owner's account, which is new until set stores it.
func (b *Budget) account(owner string) *account {
	if idle := time.Since(b.swept); idle >= term {
		b.swept = time.Now()
		for name, a := range b.owners {
			if idle >= 2*term {
				a.renewed = 0
			}
			if !a.permanent {
				b.set(name, a, a.used, min(a.reserved, a.renewed))
			}
			a.renewed = 0
		}
	}
	if a := b.owners[owner]; a != nil {
		return a
	}
	return new(account)
}

func (b *Budget) set(owner string, a *account, used, reserved int) {
	b.committed += max(used, reserved) - max(a.used, a.reserved)
	b.used += used - a.used
	b.reserved += reserved - a.reserved
	if a.used, a.reserved = used, reserved; used+reserved > 0 {
		b.owners[owner] = a
	} else {
		delete(b.owners, owner)
	}
}

// refusal returns why the hold's account may not have more bytes, or nil.
func (h *Hold) refusal(a *account, more int) error {
	b, shared := h.budget, a.used+more-a.reserved
	free := b.limit - b.committed + max(a.used-a.reserved, 0) - shared
	if h.paidFor.Load() || h.size > 0 && b.paying[h.owner] > 0 {
		free += b.limit / 4
	}
	if more <= 0 || shared <= 0 || shared <= free {
		return nil
	}
	return fmt.Errorf("this %s's %w: it has no room for %d KiB beside the %d KiB that it holds for this channel; "+
		"send less at a time, try another gateway, or raise %s.memory_mb", b.Role, ErrFull, (more+1023)>>10, a.used>>10, b.Role)
}

// A Hold is some of one owner's bytes. It is for one goroutine at a time.
type Hold struct {
	budget *Budget
	owner  string
	size   int
	// sharers counts the calls of Share that Release has yet to match.
	sharers atomic.Int32
	paidFor atomic.Bool
}

// Hold returns an empty hold.
func (b *Budget) Hold(owner string) *Hold { return &Hold{budget: b, owner: owner} }

// PaidFor says that a refusal would now waste work, so the hold may share an overdraft of a quarter of the budget. Any goroutine may call it.
// So may its owner's other holds that have begun, since the rest of the segment passes through them.
func (h *Hold) PaidFor() { h.setPaidFor(true) }

func (h *Hold) setPaidFor(paid bool) {
	if h.paidFor.Swap(paid) == paid {
		return
	}
	b, change := h.budget, -1
	if paid {
		change = 1
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.paying[h.owner] += change; b.paying[h.owner] == 0 {
		delete(b.paying, h.owner)
	}
}

// Grow adds bytes to the hold, or is refused.
func (h *Hold) Grow(bytes int) error { return h.Resize(h.size + bytes) }

// Resize sets the hold's size. Only growth can be refused.
func (h *Hold) Resize(size int) error {
	err := h.resize(size)
	// Bytes may have been freed meanwhile, even if Reclaim found none.
	for more := h.budget.Reclaim != nil; err != nil && more; err = h.resize(size) {
		more = h.budget.Reclaim(h.owner)
	}
	return err
}

func (h *Hold) resize(size int) error {
	if size == h.size {
		return nil
	}
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.account(h.owner)
	if err := h.refusal(a, size-h.size); err != nil {
		return err
	}
	b.set(h.owner, a, a.used+size-h.size, a.reserved)
	h.size = size
	return nil
}

// Count sets the hold's size to bytes that are in memory already, so it is never refused.
func (h *Hold) Count(size int) {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.account(h.owner)
	b.set(h.owner, a, a.used+size-h.size, a.reserved)
	h.size = size
}

// Share lets another goroutine keep the bytes: it then takes one more Release to free them. Only one of those who keep them may change the size.
func (h *Hold) Share() { h.sharers.Add(1) }

// Release empties the hold, which can then be used again.
func (h *Hold) Release() {
	if h.sharers.Add(-1) < 0 {
		h.sharers.Store(0)
		h.setPaidFor(false)
		_ = h.Resize(0)
	}
}

// Split moves up to that many bytes to a new hold.
func (h *Hold) Split(bytes int) *Hold {
	bytes = min(bytes, h.size)
	h.size -= bytes
	return &Hold{budget: h.budget, owner: h.owner, size: bytes}
}

// Check returns the error that Grow would, and holds nothing. reserved says that the bytes fit the owner's reservation.
func (h *Hold) Check(bytes int) (reserved bool, err error) {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.account(h.owner)
	return a.used+bytes <= a.reserved, h.refusal(a, bytes)
}
