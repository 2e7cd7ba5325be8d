package playlist

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// A node keeps the entries that a playlist has forgotten, for recorders that are late. They are no part of the group's state.

type forgottenEntry struct {
	until playview.Time
	// encoded is as in a window.
	encoded []byte
}

// remember comes just before a window forgets its first n entries.
func (s *window) remember(n int) {
	if s.forgotten == nil {
		return
	}
	rest := s.encoded[s.start:]
	for _, info := range s.infos[:n] {
		*s.forgotten = append(*s.forgotten, forgottenEntry{info.until, slices.Clone(rest[:info.bytes])})
		rest = rest[info.bytes:]
	}
}

func (m *Machine) keepForgotten(ch *channel) {
	if m.withForgotten != nil && ch.shown.forgotten == nil {
		ch.shown.forgotten, m.withForgotten[ch.name] = new([]forgottenEntry), ch
	}
}

// TrimForgotten drops the forgotten entries that were listed longer ago than an age. A machine keeps none until this is first called.
func (m *Machine) TrimForgotten(age func(channel string) time.Duration) {
	if m.withForgotten == nil {
		m.withForgotten = map[string]*channel{}
		for _, ch := range m.timerHeap {
			m.keepForgotten(ch)
		}
	}
	for name, ch := range m.withForgotten {
		kept := *ch.shown.forgotten
		for len(kept) > 0 && kept[0].until.Add(age(name)) <= m.now+ch.lifetime {
			kept[0], kept = forgottenEntry{}, kept[1:]
		}
		if *ch.shown.forgotten = kept; len(kept) == 0 && ch.place == 0 {
			ch.shown.forgotten = nil
			delete(m.withForgotten, name)
		}
	}
}

// appendWithForgotten appends the channels that have nothing else for a feed.
func (m *Machine) appendWithForgotten(names []string) []string {
	for name, ch := range m.withForgotten {
		if ch.place == 0 && len(*ch.shown.forgotten) > 0 && m.withWrongOutputs[name] == nil {
			names = append(names, name)
		}
	}
	return names
}

// withForgottenFrom puts those from a position on before the entries of an encoded change. They skip the positions of a leap.
func (s *window) withForgottenFrom(next proof.Position, change []byte) []byte {
	if s.forgotten == nil || next >= s.oldest() {
		return change
	}
	var earlier []byte
	for _, e := range *s.forgotten {
		earlier = append(earlier, e.encoded...)
	}
	var whole pb.Change
	if err := proto.Unmarshal(append(earlier, change...), &whole); err != nil {
		panic(err) // The window encoded it.
	}
	whole.Entries = slices.DeleteFunc(whole.Entries, func(e *pb.Entry) bool { return e.Position < uint64(next) })
	if len(whole.Entries) > 0 {
		whole.From = whole.Entries[0].Position
	}
	return pbconv.Append(nil, &whole)
}
