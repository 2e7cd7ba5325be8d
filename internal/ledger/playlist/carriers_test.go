package playlist

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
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

// list offers the position so many after the next to be shown, without its top rungs. An encoder's start takes the place of a posted one.
func (s *sealer) list(ahead proof.Position, missingRungs int, encodersStart *proof.Cue) {
	p, posted := s.view().Next()+ahead, s.posted(ahead, 1)
	listing := listingBy("one")
	listing.Renditions = append(listing.Renditions[missingRungs:], playview.Rendition{Name: proof.AudioRendition, Bytes: 188, Codecs: "mp4a.40.2"})
	sealed, ids := posted.For(func(name string) bool { return !hasRendition(&listing, name) })
	listing.BreakCues, listing.Time = cues.BreakMarks(sealed), 1_800_000_000_000+uint64(p)*2000
	if encodersStart != nil {
		listing.BreakCues = append(slices.DeleteFunc(listing.BreakCues, func(c proof.Cue) bool { return c.Kind == proof.BreakStart }), *encodersStart)
	}
	cmd := decideOf(s.openOf("news", s.view().Broadcast, p, fmt.Sprint(p), 1, 0), listing, s.machine.Now()+30_000)
	cmd.GetDecide().SealedItems, cmd.GetDecide().Reconnect, cmd.GetDecide().Checked = ids, s.settings.Proto(), true
	r := s.apply(cmd).Results[0]
	require.Zero(s.t, r.Refusal)
	for _, c := range sealed {
		if c.Kind == proof.Metadata && !r.Entry.Gap() {
			s.items[p] = append(s.items[p], string(c.Data))
		}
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
func (s *sealer) send(missingRungs int, encodersStart *proof.Cue) {
	s.posted(0, 1)
	s.pass(2)
	s.posted(1, 1)
	s.list(0, missingRungs, encodersStart)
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
		s.send(1, nil)
	}
	s.restart(t)
	require.Empty(t, s.itemsIn(lowest))
	for range 3 {
		s.send(1, nil)
	}
	require.Equal(t, []string{"a"}, s.itemsIn(lowest))

	require.Zero(t, s.post(2, item("b")))
	for range 2 * mostPartialEntries {
		s.send(len(ladder), nil)
	}
	require.Equal(t, []string{"a"}, s.itemsIn(proof.AudioRendition), "sound alone is never enough")
	for range 3 {
		s.send(0, nil)
	}
	require.Equal(t, []string{"b"}, s.itemsIn(ladder[0].Name))
}

func TestAnItemThatAListingDoesNotNameGoesToALaterOne(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{})
	require.Zero(t, s.post(1, item("a")))
	require.Len(t, s.take(0, 1), 1)
	s.send(1)
	require.Equal(t, []proof.Cue{item("a")}, s.take(0, 1))
}

func TestEveryAcknowledgedPostIsListedOnceInEveryRung(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story := &postStory{sealer: newSealer(t), dice: rand.New(rand.NewPCG(seed, 0))}
			for range 60 {
				story.postSome()
				story.step()
			}
			for range 30 {
				story.send(0, nil)
			}
			story.check()
		})
	}
}

// A postStory has posts meet partial listings, gaps, an encoder's breaks, elections and senders that leave and return.
type postStory struct {
	*sealer
	dice   *rand.Rand
	lastID uint64
	// texts and starts are what viewers must get.
	texts  []string
	starts [][]byte
}

func (s *postStory) newBreak() proof.Cue {
	s.lastID++
	return cues.BreakStart(uint32(s.lastID), uint32(4000+s.dice.IntN(6000)))
}

func (s *postStory) postSome() {
	for range s.dice.IntN(8) {
		s.lastID++
		if text := fmt.Sprint(s.lastID); s.post(s.lastID, item(text)) == 0 {
			s.texts = append(s.texts, text)
		}
	}
	if s.dice.IntN(2) == 0 {
		if start := s.newBreak(); s.post(s.lastID, start) == 0 {
			s.starts = append(s.starts, start.Data)
		}
	}
}

func (s *postStory) step() {
	rungs := len(proof.DefaultLadder())
	switch s.dice.IntN(12) {
	case 0, 1, 2:
		s.send(1+s.dice.IntN(rungs), nil)
	case 3, 4:
		start := s.newBreak()
		s.starts = append(s.starts, start.Data)
		s.send(s.dice.IntN(2), &start)
	case 5: // A gap, behind which a listing waits.
		s.posted(0, 1)
		s.list(1, s.dice.IntN(2), nil)
		s.pass(9)
	case 6:
		s.restart(s.t)
		s.elect(100, 0)
	case 7:
		s.finish()
		s.pass(1 + s.dice.IntN(20))
		s.connect(false)
	case 8: // Another encoder takes over in the middle of a segment.
		s.connect(false)
		s.pass(9)
	default:
		s.send(0, nil)
	}
}

func (s *postStory) check() {
	for _, rung := range proof.DefaultLadder() {
		require.ElementsMatch(s.t, s.texts, s.itemsIn(rung.Name), rung.Name)
	}
	require.ElementsMatch(s.t, s.texts, s.itemsIn(proof.AudioRendition))
	var starts [][]byte
	var open *cues.Break
	for i := range s.shown {
		e := &s.shown[i]
		if e.EndedBreak != nil {
			require.Equal(s.t, open, e.EndedBreak)
			open = nil
		}
		if start := cues.Find(e.BreakCues, proof.BreakStart); start != nil {
			require.Nil(s.t, open)
			starts, open = append(starts, start.Data), &cues.Break{Position: e.Position, UnixMs: e.Time}
		}
	}
	require.Nil(s.t, open, "a break has no end")
	require.ElementsMatch(s.t, s.starts, starts)
}
