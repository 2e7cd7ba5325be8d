package playlist

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A sealer does with cues what a gateway does, and keeps what viewers get.
type sealer struct {
	*streamer
	// items has the texts that each position's listing was sealed with.
	items map[proof.Position][]string
	// shown has every entry so far, in order.
	shown []playview.Entry
	next  proof.Position
}

func newSealer(t *testing.T) *sealer {
	s := &sealer{streamer: newStreamer(t, ReconnectSettings{Window: time.Minute}), items: map[proof.Position][]string{}}
	s.next = s.view().Next()
	return s
}

// list offers the position so many after the next to be shown, without its top rungs.
func (s *sealer) list(ahead proof.Position, missingRungs int) {
	p, listing := s.view().Next()+ahead, listingBy("one")
	listing.Renditions = append(listing.Renditions[missingRungs:], playview.Rendition{Name: proof.AudioRendition, Bytes: 188, Codecs: "mp4a.40.2"})
	r := s.offer(s.openOf("news", s.view().Broadcast, p, fmt.Sprint(p), 1, 0), listing, s.posted(ahead, 1))
	require.Zero(s.t, r.Refusal)
	for _, c := range r.Cues {
		s.items[p] = append(s.items[p], string(c.Data))
	}
	s.watch()
}

func hasRendition(l *playview.Listing, name string) bool {
	return slices.ContainsFunc(l.Renditions, func(r playview.Rendition) bool { return r.Name == name })
}

func (s *sealer) watch() {
	for v := s.view(); s.next < v.Next(); s.next++ {
		s.shown = append(s.shown, *v.EntryAt(s.next))
	}
}

func (s *sealer) pass(seconds int) {
	for range seconds {
		s.wait(1000)
		s.watch()
	}
}

// send lists a segment while the next is arriving.
func (s *sealer) send(missingRungs int) {
	s.posted(0, 1)
	s.pass(2)
	s.posted(1, 1)
	s.list(0, missingRungs)
}

func (s *sealer) itemsIn(rendition string) (texts []string) {
	for i := range s.shown {
		if e := &s.shown[i]; hasRendition(&e.Listing, rendition) {
			texts = append(texts, s.items[e.Position]...)
		}
	}
	return texts
}

func TestItemsWaitForAMissingRungButNotThroughALastingShortage(t *testing.T) {
	s, ladder := newSealer(t), proof.DefaultLadder()
	lowest := ladder[len(ladder)-1].Name
	require.Zero(t, s.post(1, item("a")))
	for range mostPartialEntries {
		s.send(1)
	}
	s.restart(t)
	require.Empty(t, s.itemsIn(lowest))
	for range 3 {
		s.send(1)
	}
	require.Equal(t, []string{"a"}, s.itemsIn(lowest))

	require.Zero(t, s.post(2, item("b")))
	for range 2 * mostPartialEntries {
		s.send(len(ladder))
	}
	require.Equal(t, []string{"a"}, s.itemsIn(proof.AudioRendition), "sound alone is never enough")
	for range 3 {
		s.send(0)
	}
	require.Equal(t, []string{"b"}, s.itemsIn(ladder[0].Name))
}

func TestAListingStandsOnlyWithTheItemsThatAreDue(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{})
	require.Zero(t, s.post(1, item("a")))
	r := s.decide(s.nextOpen())
	require.Equal(t, playview.ErrOtherCues, r.Refusal)
	require.Equal(t, []proof.Cue{item("a")}, r.Cues)
}

func TestAListingThatOvertakesAnotherTakesItsItemsOnlyToKeepTheirOrder(t *testing.T) {
	s := newSealer(t)
	first := s.view().Next()
	require.Zero(t, s.post(1, item("a")))
	s.take(0, 1)
	s.list(1, 0)
	require.Zero(t, s.post(2, item("b")))
	s.list(2, 0)
	s.list(0, 0)
	require.Equal(t, map[proof.Position][]string{first + 2: {"a", "b"}}, s.items)
}
