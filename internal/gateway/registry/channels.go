package registry

import (
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/proof"
)

const (
	// channelBytes is the memory of a channel with the largest ladder, and a record of up to half that size.
	channelBytes = 2 << 10
	// These keep the names in one read within what the ledger takes in a call.
	mostSending, mostAsked = 32 << 10, 16 << 10
	// A sender shows its key with each segment, so one that has not for this long has gone.
	goneAfter = 20 * time.Second
	// existenceLimit leaves a viewer time to be served without the ledger, if that is silent.
	existenceLimit = time.Second
)

// bytesOf returns the memory that a channel is counted for. Its owner can make a record large.
func bytesOf(record *v1.Channel) int {
	const revocationBytes = 32 // Beyond those in the record.
	return max(channelBytes, channelBytes/2+proto.Size(record)+revocationBytes*len(record.GetRevokedTokens()))
}

// A shelf has every channel of the network for as long as they fit. Past that it drops idle ones, the largest and then the oldest,
// and asks the ledger for a channel when somebody wants it, or when it goes on air in the gateway's cell.
type shelf struct {
	// room is in bytes, and holds most channels if all are small.
	room, most int
	// slots shares out the places of senders, which are never dropped. When they run out, a sender that has gone loses its own.
	// If none has, the account with the most loses one, and those on air are spared.
	slots   *connlimit.Limiter
	senders int

	mu            sync.RWMutex
	held          map[string]*heldChannel
	idle, sending list.List // of *heldChannel, oldest first
	wanted        map[string]*want
	// live has the cell's channels that are on air, and whether the shelf has had each. It is empty unless the shelf is partial.
	live map[string]bool
	// withoutSecrets has those that came from a cell, until the money group sends them again.
	withoutSecrets map[string]bool
	partial        bool
	// No channel that the shelf lacks has changed between lackedVersion and the copy's version.
	lackedVersion uint64
	bytes         int
	// dropped waits for the next Update.
	dropped  []string
	deleted  tombstones
	imported importedKeys
}

// A heldChannel has a place among the sending if it has a slot, and otherwise among the idle.
type heldChannel struct {
	*Channel
	place *list.Element
	slot  *connlimit.Slot
	// version is no older than its last change.
	version uint64
	// shown is when its key last was, and admitted when it last had an admission slot.
	shown, admitted time.Time
}

// A want counts the callers that look for one name. Once it is answered, the shelf has that channel if the ledger does.
type want struct {
	callers  int
	answered bool
	// asksCell has each read of the cell tell whether the channel has left that, and stays is the last answer.
	asksCell, stays bool
}

func newShelf(bytes int) *shelf {
	most := bytes / channelBytes
	senders := min(most/2, mostSending)
	return &shelf{
		room: bytes, most: most, senders: senders, slots: connlimit.New("channels", senders), held: map[string]*heldChannel{}, wanted: map[string]*want{},
		withoutSecrets: map[string]bool{}, imported: importedKeys{map[proof.Hash]string{}, map[proof.Hash]int{}},
	}
}

// Want has the next read bring a channel, and keeps it until done is called. It does not wait: Refresh does.
func (d *Registry) Want(name string) (done func()) {
	s := d.channels
	if money.CheckName("channel", name) != nil {
		return func() {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted[name] == nil {
		s.wanted[name] = new(want)
	}
	w := s.wanted[name]
	w.callers++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if w.callers--; w.callers == 0 {
			delete(s.wanted, name)
		}
	}
}

// Knows reports whether what Channel says of a name is provably under MaxAge old. If not all channels fit, that takes a Want.
func (d *Registry) Knows(name string) bool {
	s := d.channels
	s.mu.RLock()
	defer s.mu.RUnlock()
	w := s.wanted[name]
	if s.held[name] != nil || money.CheckName("channel", name) != nil {
		return d.Covers(name)
	}
	return time.Since(d.ReadAt()) < MaxAge && (!s.partial || w != nil && w.answered) // The cell is not told of new channels.
}

// MayExist reports false only for a channel that the ledger did not have at the call.
func (d *Registry) MayExist(ctx context.Context, name string) bool {
	if d.Channel(name) != nil || !d.Fresh() {
		return true
	}
	defer d.Want(name)()
	ctx, cancel := context.WithTimeout(ctx, existenceLimit)
	defer cancel()
	confirmed := d.Confirm(ctx) // It may be moments old, and already showing at another gateway.
	return !confirmed || d.Channel(name) != nil || !d.Knows(name)
}

// IsGone reports whether the ledger has said that it has no such channel. One that Channel lacks may only have had no room.
func (d *Registry) IsGone(name string) bool {
	deleted, partial := d.channels.lacks(name)
	return d.Channel(name) == nil && (deleted || !partial || d.Knows(name))
}

// lacks says why the shelf may not have a name.
func (s *shelf) lacks(name string) (deleted, partial bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.deleted.young[name] || s.deleted.old[name], s.partial
}

// tombstones has the names that were deleted last, so that an outage of the ledger does not bring their video back.
type tombstones struct{ young, old map[string]bool }

// channelsPerTombstone keeps them to about a hundredth of the shelf's memory.
const channelsPerTombstone = 8

func (t *tombstones) note(name string, deleted bool, mostChannels int) {
	if !deleted {
		delete(t.young, name)
		delete(t.old, name)
		return
	}
	if t.young == nil || len(t.young) > mostChannels/channelsPerTombstone {
		t.young, t.old = map[string]bool{}, t.young
	}
	t.young[name] = true
}

// Keep says that a sender has just shown a channel's key. Neither viewers nor other channels' changes can then push it out.
func (d *Registry) Keep(name string) { d.channels.keep(name, false) }

// KeepOnAir says that a channel's broadcast or segment has just been admitted. Senders that only show their keys cannot then push it out either.
func (d *Registry) KeepOnAir(name string) { d.channels.keep(name, true) }

func (s *shelf) keep(name string, admitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.held[name]
	if h == nil {
		return
	}
	if h.shown = time.Now(); admitted {
		h.admitted = h.shown
	}
	if s.unplace(h); s.sending.Len() == s.senders {
		if oldest := s.sending.Front().Value.(*heldChannel); time.Since(oldest.shown) > goneAfter {
			s.makeIdle(oldest)
		}
	}
	h.slot = s.slots.Acquire(h.Account, func() { s.makeIdle(h) }) // Only this call evicts, so the lock is held.
	if h.place = s.sending.PushBack(h); time.Since(h.admitted) <= goneAfter {
		h.slot.Trust(h.Account)
	}
}

func (s *shelf) makeIdle(h *heldChannel) {
	s.unplace(h)
	h.place = s.idle.PushBack(h)
}

func (s *shelf) unplace(h *heldChannel) {
	if h.slot != nil {
		h.slot.Release()
		s.sending.Remove(h.place)
	} else {
		s.idle.Remove(h.place)
	}
	h.slot, h.place = nil, nil
}

func (s *shelf) drop(h *heldChannel) {
	s.unplace(h)
	s.imported.replace(h.Channel, nil)
	delete(s.held, h.name)
	delete(s.withoutSecrets, h.name)
	s.bytes, s.lackedVersion = s.bytes-h.bytes, max(s.lackedVersion, h.version)
	s.dropped = append(s.dropped, h.name)
}

// unanswered returns the names for the next read of the money group.
func (s *shelf) unanswered() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	names := slices.AppendSeq(s.sought(), maps.Keys(s.withoutSecrets))
	return names[:min(len(names), mostAsked)]
}

// sought returns first those that somebody waits for.
func (s *shelf) sought() (names []string) {
	for name, w := range s.wanted {
		if !w.answered {
			names = append(names, name)
		}
	}
	for name, had := range s.live {
		if !had {
			names = append(names, name)
		}
	}
	return names
}

// startOver drops the idle channels, whose changes have been missed. It returns the names of the rest.
func (s *shelf) startOver() (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.partial = true; s.idle.Len() > 0; {
		s.drop(s.idle.Front().Value.(*heldChannel))
	}
	for _, w := range s.wanted {
		w.answered = false
	}
	for name := range s.live {
		s.live[name] = false
	}
	for name := range s.held {
		names = append(names, name)
	}
	return names
}

// take stores the channels of a read that asked for these names, and notes in u what must end. The accounts have just been suspended.
func (s *shelf) take(channels []*Channel, asked []string, leftOut bool, accounts map[string]bool, u *Update) {
	s.mu.Lock()
	defer s.mu.Unlock()
	came := make(map[string]bool, len(channels))
	for _, c := range channels {
		came[c.name] = true
		s.put(c, u.GetVersion(), u)
	}
	for _, name := range asked {
		if h := s.held[name]; h != nil && !came[name] { // It was deleted, and has been forgotten.
			u.Ended = append(u.Ended, name)
			s.drop(h)
		}
		if w := s.wanted[name]; w != nil {
			w.answered = true
		}
		s.noteHad(name)
	}
	if leftOut {
		s.lackedVersion = u.GetVersion()
		for name, h := range s.held {
			if !came[name] { // The cell has sent it since the shelf started over.
				s.drop(h)
			}
		}
	}
	if len(accounts) > 0 {
		for name, h := range s.held {
			if accounts[h.Account] {
				u.Ended = append(u.Ended, name)
			}
		}
	}
	s.makeRoom()
	u.Dropped, s.dropped = s.dropped, nil
}

// makeRoom drops channels that are on air last.
func (s *shelf) makeRoom() {
	s.dropIdle(s.live)
	s.dropIdle(nil)
}

// dropIdle drops large records first, so that one account's cannot push out the channels of all others.
func (s *shelf) dropIdle(spared map[string]bool) {
	dropIfOver := func(h *heldChannel) {
		if _, isSpared := spared[h.name]; s.bytes > s.room && s.wanted[h.name] == nil && !isSpared {
			s.partial = true
			s.drop(h)
		}
	}
	if s.bytes > s.room && s.bytes > len(s.held)*channelBytes {
		for _, h := range s.largeIdle() {
			dropIfOver(h)
		}
	}
	for next := s.idle.Front(); next != nil && s.bytes > s.room; {
		h := next.Value.(*heldChannel)
		next = next.Next()
		dropIfOver(h)
	}
}

// largeIdle returns the largest first.
func (s *shelf) largeIdle() (large []*heldChannel) {
	for place := s.idle.Front(); place != nil; place = place.Next() {
		if h := place.Value.(*heldChannel); h.bytes > channelBytes {
			large = append(large, h)
		}
	}
	slices.SortStableFunc(large, func(a, b *heldChannel) int { return b.bytes - a.bytes })
	return large
}

func (s *shelf) put(c *Channel, version uint64, u *Update) {
	s.deleted.note(c.name, c.deleted, s.most)
	s.noteHad(c.name)
	h := s.held[c.name]
	switch {
	case h == nil && c.deleted:
		s.lackedVersion = max(s.lackedVersion, version)
		return
	case h == nil:
		h = new(heldChannel)
		s.held[c.name], h.place = h, s.idle.PushBack(h)
	case h.ends != c.ends:
		u.Ended = append(u.Ended, c.name)
	case h.StreamKeyHash != c.StreamKeyHash:
		u.Rotated = append(u.Rotated, c.name)
	}
	if s.bytes += c.bytes; h.Channel != nil {
		s.bytes -= h.bytes
	}
	s.imported.replace(h.Channel, c)
	if delete(s.withoutSecrets, c.name); c.withoutSecrets {
		s.withoutSecrets[c.name] = true
	}
	if h.Channel, h.version = c, version; c.deleted {
		s.drop(h)
	}
}
