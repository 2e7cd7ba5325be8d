package playlist

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func (s *streamer) post(id uint64, cue proof.Cue) playview.Refusal {
	return s.apply(&pb.Command{Channel: "news", Op: &pb.Command_Post{Post: &pb.Post{Id: id, Cue: playview.CueProto(cue)}}}).Results[0].Refusal
}

func item(text string) proof.Cue { return proof.Cue{Kind: proof.Metadata, Data: []byte(text)} }

// take leases the position so many after the next to be shown, and returns its cues as a gateway gets them.
func (s *streamer) take(ahead proof.Position, gateway uint64) []proof.Cue {
	return s.posted(ahead, gateway).Cues
}

func (s *streamer) posted(ahead proof.Position, gateway uint64) DueCues {
	p := s.view().Next() + ahead
	lease := as("lease", s.openOf("news", s.view().Broadcast, p, fmt.Sprint(p), gateway, 0))
	lease.Displaces = 1
	r, err := DecodeResult(s.apply(lease).Results[0].Encode())
	require.NoError(s.t, err)
	return r.DueCues
}

// listWith lists the next position with the cues that are due, and an encoder's marks. The one after it has begun by then.
func (s *streamer) listWith(own ...proof.Cue) playview.Entry {
	due := s.posted(0, 1)
	s.wait(2000)
	s.take(1, 1)
	require.Zero(s.t, s.offer(s.nextOpen(), listingBy("one"), due, own...).Refusal)
	s.restart(s.t)
	return *s.view().EntryAt(s.view().Next() - 1)
}

// offer seals a listing as a gateway does, and again if the group asks for that.
func (s *streamer) offer(open *pb.Command, listing playview.Listing, due DueCues, own ...proof.Cue) Result {
	listing.BreakCues, listing.Time = cues.BreakMarks(due.Cues), 1_800_000_000_000+uint64(s.machine.Now())
	if !due.PlansBreaks {
		listing.BreakCues = slices.Concat(own, listing.BreakCues)
	}
	cmd := decideOf(open, listing, s.machine.Now()+30_000)
	decide := cmd.GetDecide()
	decide.Reconnect, decide.Checked, decide.HoldsBackItems = s.settings.Proto(), true, lacksRung(&listing, due.ItemRenditions)
	if !decide.HoldsBackItems {
		decide.SealedItems = due.ItemIDs
	}
	for i, c := range own {
		decide.Marks = append(decide.Marks, playview.MarkProto(proof.BreakMark{ID: decide.Segment.Position<<8 + uint64(i), Cue: c}))
	}
	r := s.apply(cmd).Results[0]
	if r.Refusal == playview.ErrOtherCues {
		return s.offer(open, listing, r.DueCues, own...)
	}
	if r.Refusal == 0 && !decide.HoldsBackItems {
		r.DueCues = due
	}
	return r
}

func lacksRung(l *playview.Listing, names []string) bool {
	return slices.ContainsFunc(proof.DefaultLadder(), func(rung proof.Profile) bool {
		return (names == nil || slices.Contains(names, rung.Name)) && !hasRendition(l, rung.Name)
	})
}

func TestAPostIsCarriedOnceWhateverBecomesOfItsSegment(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{})
	require.Empty(t, s.take(0, 1))
	require.Zero(t, s.post(1, item("a")))
	require.Zero(t, s.post(1, item("a")))
	require.Empty(t, s.take(0, 2), "its first gateway may be sealing that one")
	require.Equal(t, []proof.Cue{item("a")}, s.take(1, 1))
	require.Zero(t, s.post(2, item("b")))
	s.restart(t)
	require.Equal(t, []proof.Cue{item("a")}, s.take(1, 2), "a gateway that takes it over gets the same")

	s.wait(9000) // Both become gaps.
	require.Equal(t, []proof.Cue{item("a"), item("b")}, s.take(0, 1))
	s.offer(s.nextOpen(), listingBy("one"), s.posted(0, 1))
	require.Zero(t, s.post(1, item("a")))
	require.Empty(t, s.take(0, 1))
}

func TestAPositionThatWasOnlyReportedCarriesThePosts(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{})
	p := s.view().Next()
	require.Zero(t, s.apply(as("note", s.openOf("news", s.view().Broadcast, p, fmt.Sprint(p), 1, 0))).Results[0].Refusal)
	require.Zero(t, s.post(1, item("a")))
	s.restart(t)
	require.Equal(t, []proof.Cue{item("a")}, s.take(0, 1))
}

func TestPostsHaveLimits(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{Window: time.Minute})
	for id := range uint64(20) {
		s.wait(200)
		require.Zero(t, s.post(100+id, item("steady")))
	}
	require.Zero(t, s.post(1, item("one more")))
	require.Equal(t, playview.ErrTooManyPosts, s.post(2, item("too many")))
	require.Len(t, s.take(0, 1), 16)
	s.offer(s.nextOpen(), listingBy("one"), s.posted(0, 1))
	require.Len(t, s.take(0, 1), 5)
	s.wait(1000)
	s.finish()
	require.Equal(t, playview.ErrOffAir, s.post(3, item("late")))
}

func TestABreakEndsOnceAtItsTimeOrWhenItsEncoderSays(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{})
	story := func(own map[int]proof.Cue) (marks string) {
		for i := range 7 {
			var e playview.Entry
			if cue, ok := own[i]; ok {
				e = s.listWith(cue)
			} else {
				e = s.listWith()
			}
			marks += edgesOf(e)
		}
		return marks
	}
	start, end := cues.BreakStart(1, 6000), proof.Cue{Kind: proof.BreakEnd, Data: []byte{0xfc}}
	require.Zero(t, s.post(1, start))
	require.Equal(t, playview.ErrInBreak, s.post(2, start))
	require.Equal(t, ".(...)...", story(nil))
	require.Equal(t, ".(.).....", story(map[int]proof.Cue{0: start, 1: end}))
	require.Equal(t, ".(...)...", story(map[int]proof.Cue{0: start, 4: end}), "an end after the planned one is no second end")
	require.Equal(t, ".(..)(...).", story(map[int]proof.Cue{0: start, 2: cues.BreakStart(2, 6000)}), "the first one's planned end is not the second's")
}

func TestABreakDoesNotRunOnIntoALaterBroadcastOrPastALongAbsence(t *testing.T) {
	for _, plannedMs := range []uint32{0, 600_000} {
		s := newStreamer(t, ReconnectSettings{})
		s.listWith(cues.BreakStart(1, plannedMs))
		s.apply(newControl("news", ChannelControl{Ends: 1}))
		s.restart(t)
		s.connect(false)
		require.Zero(t, s.post(1, cues.BreakStart(2, 4000)))
		e := s.listWith()
		require.NotNil(t, e.EndedBreak)
		require.Len(t, e.BreakCues, 2)

		s.finish()
		s.pass(2 * time.Minute)
		s.connect(false)
		require.Empty(t, s.listWith().BreakCues, "no playlist has its start any more")
	}
	s := newStreamer(t, ReconnectSettings{Window: time.Minute})
	s.listWith(cues.BreakStart(1, 20_000))
	s.pass(30 * time.Second)
	s.connect(false)
	require.NotNil(t, s.listWith().EndedBreak)
}

func TestABreakOutlastsItsPlaylistWhileARecordingCanGoOn(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{})
	start := s.listWith(cues.BreakStart(1, 20_000))
	s.apply(newControl("news", ChannelControl{Ends: 1}))
	open := &cues.Break{Position: start.Position, UnixMs: start.Time}
	require.Equal(t, open, s.view().CutBreak)
	s.pass(65 * time.Second)
	s.connect(false)
	require.Nil(t, s.view().CutBreak)
	require.Equal(t, open, s.listWith().EndedBreak)
}

func TestCuesGoOnThroughAnUpgradeAtAnyMoment(t *testing.T) {
	for upgradeAt := range 8 {
		s := &streamer{leader: &leader{machine: NewMachine(), version: version.V8}, t: t}
		s.elect(0, 0)
		s.connect(false)
		s.send(5)
		require.Zero(t, s.post(1, cues.BreakStart(1, 6000)))
		require.Zero(t, s.post(2, item("a")))
		marks := ""
		for i := range 8 {
			due := s.posted(0, 1)
			if s.wait(2000); i == upgradeAt {
				s.version = version.V9
			}
			s.take(1, 1)
			if r := s.offer(s.nextOpen(), listingBy("one"), due); slices.ContainsFunc(r.Cues, func(c proof.Cue) bool { return c.Kind == proof.Metadata }) {
				marks += "a"
			}
			marks += edgesOf(*s.view().EntryAt(s.view().Next() - 1))
			s.restart(t)
		}
		require.Equal(t, "a.(...)....", marks, "upgraded at %d", upgradeAt)
	}
}

func edgesOf(e playview.Entry) string {
	edges := "."
	if e.EndedBreak != nil {
		edges += ")"
	}
	if cues.Find(e.BreakCues, proof.BreakStart) != nil {
		edges += "("
	}
	return edges
}
