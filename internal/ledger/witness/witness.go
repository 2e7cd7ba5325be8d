package witness

import (
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// keptClosings bounds a gateway's record of takedowns. Another that has missed more serves no video until it reads the ledger.
const keptClosings = 4096

// A Witness is one gateway's part: it answers other gateways' questions, and weighs their answers to its own. It is safe for concurrent use.
type Witness struct {
	address string
	started time.Time

	mu sync.Mutex
	// These are from its own reads of the ledger. closings has every channel that was taken down after completeFrom.
	version      uint64
	readAt       time.Time
	ownList      *pb.Witnesses
	closings     []closing
	completeFrom uint64
	// promises has the versions at which it has lately testified, oldest first.
	promises []promise

	hearsay hearsay
}

type closing struct {
	version uint64
	channel string
}

type promise struct {
	version uint64
	until   time.Time
}

// hearsay is what other gateways have said since the last read.
type hearsay struct {
	// list is the newest that anybody has read.
	list    *pb.Witnesses
	answers map[string]answer
	closed  map[string]bool
	// incomplete says that closed may lack a channel.
	incomplete bool
}

type answer struct{ asked, readAt time.Time }

// New returns the witness of a gateway with this link address, which has not read the ledger yet.
func New(now time.Time, address string) *Witness { return &Witness{address: address, started: now} }

// Changes are what a read of the ledger has brought.
type Changes struct {
	Version uint64
	// List is nil if it has not changed.
	List *pb.Witnesses
	// Closed names the channels that have been taken down, in whole or in part. Incomplete says that there may be others.
	Closed     []string
	Incomplete bool
}

// Read takes the answer to a read that was asked for then. The gateway must be acting on it already.
func (w *Witness) Read(asked time.Time, changes Changes) {
	w.mu.Lock()
	defer w.mu.Unlock()
	first := w.readAt.IsZero()
	listed := changes.List.GetVersion() > 0 && slices.Contains(slices.Concat(changes.List.Addresses, changes.List.Former), w.address)
	if first && listed {
		w.promises = []promise{{0, w.started.Add(atMost(Lease))}} // Its predecessor may have testified just before it died.
	}
	if first || changes.Incomplete {
		w.closings, w.completeFrom = nil, changes.Version
	} else if changes.Version > w.version {
		for _, channel := range changes.Closed {
			w.closings = append(w.closings, closing{changes.Version, channel})
		}
	}
	if extra := len(w.closings) - keptClosings; extra > 0 {
		w.completeFrom, w.closings = w.closings[extra-1].version, w.closings[extra:]
	}
	if w.version, w.readAt = changes.Version, asked; changes.List != nil {
		w.ownList = changes.List
	}
	w.hearsay = hearsay{list: w.ownList}
}

// Vouched returns the oldest version on which another gateway may still be relying, or nil. Each read must tell it to the ledger.
func (w *Witness) Vouched(now time.Time) *uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.promises = slices.DeleteFunc(w.promises, func(p promise) bool { return now.After(p.until) })
	if len(w.promises) == 0 {
		return nil
	}
	return new(w.promises[0].version)
}

// A Question asks a witness what it knows beyond a version.
type Question struct {
	Version uint64
	// These stay with the asker.
	asked time.Time
	list  uint64
}

// A Testimony answers a Question.
type Testimony struct {
	// Age is that of the witness's copy.
	Age time.Duration `json:"age_ns"`
	// These are as in Changes.
	List       *pb.Witnesses `json:"list,omitempty"`
	Closed     []string      `json:"closed,omitempty"`
	Incomplete bool          `json:"incomplete,omitempty"`
}

// Ask returns a question and the witnesses to put it to. There are none until half of the lease is gone, since each answer holds up takedowns for a Lease.
func (w *Witness) Ask(now time.Time) (q Question, addresses []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.readAt) < Lease/2 {
		return q, nil
	}
	for _, address := range w.hearsay.list.GetAddresses() {
		if a, ok := w.hearsay.answers[address]; address != w.address && (!ok || now.Sub(a.asked) > Lease/4) {
			addresses = append(addresses, address)
		}
	}
	return Question{w.version, now, w.hearsay.list.GetVersion()}, addresses
}

// Testify answers a gateway whose copy has that version. The ledger then counts this one as lacking all later changes for a Lease.
func (w *Witness) Testify(now time.Time, version uint64) Testimony {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.promises) - 1; last >= 0 && w.promises[last].version == w.version {
		w.promises = w.promises[:last]
	}
	w.promises = append(w.promises, promise{w.version, now.Add(atMost(Lease))})

	t := Testimony{Age: now.Sub(w.readAt), Incomplete: version < w.completeFrom}
	if w.ownList.GetVersion() > version {
		t.List = w.ownList
	}
	for _, c := range w.closings {
		if c.version > version {
			t.Closed = append(t.Closed, c.channel)
		}
	}
	return t
}

// Hear takes an answer. The gateway must first have learnt the revocations that the witness knew when it answered.
func (w *Witness) Hear(q Question, address string, t Testimony) {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := &w.hearsay
	if h.answers == nil {
		h.answers, h.closed = map[string]answer{}, map[string]bool{}
	}
	for _, channel := range t.Closed {
		h.closed[channel] = true
	}
	h.incomplete = h.incomplete || t.Incomplete
	if t.List.GetVersion() > h.list.GetVersion() {
		h.list = t.List
		clear(h.answers)
	}
	// An answer from before this list may be of a process whose successor does not know that it testified.
	if q.list == h.list.GetVersion() && q.asked.After(h.answers[address].asked) {
		h.answers[address] = answer{q.asked, q.asked.Add(-t.Age)}
	}
}

// KnowsRevocations reports whether the gateway has every revocation that the ledger has confirmed.
func (w *Witness) KnowsRevocations(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.leased(now) || w.vouchedFor(now)
}

// KnowsChannel reports whether the gateway's copy has every takedown of a channel that the ledger has confirmed.
func (w *Witness) KnowsChannel(now time.Time, channel string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.leased(now) || !w.hearsay.incomplete && !w.hearsay.closed[channel] && w.vouchedFor(now)
}

func (w *Witness) leased(now time.Time) bool { return now.Sub(w.readAt) < Lease }

func (w *Witness) vouchedFor(now time.Time) bool {
	list := w.hearsay.list.GetAddresses()
	ages := make([]time.Duration, 0, len(list))
	for _, address := range list {
		if a, ok := w.hearsay.answers[address]; ok && now.Sub(a.asked) < Lease {
			ages = append(ages, now.Sub(a.readAt))
		} else if address == w.address {
			ages = append(ages, now.Sub(w.readAt))
		}
	}
	return enough(ages, len(list))
}
