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

func (s *streamer) posted(ahead proof.Position, gateway uint64) PostedCues {
	p := s.view().Next() + ahead
	lease := as("lease", s.openOf("news", s.view().Broadcast, p, fmt.Sprint(p), gateway, 0))
	lease.Displaces = 1
	r, err := DecodeResult(s.apply(lease).Results[0].Encode())
	require.NoError(s.t, err)
	return r.PostedCues
}

// listWith lists the next position with the marks that it is to carry, and an encoder's. The one after it has begun by then.
func (s *streamer) listWith(own ...proof.Cue) playview.Entry {
	listing := listingBy("one")
	listing.BreakCues, listing.Time = slices.Concat(own, cues.BreakMarks(s.take(0, 1))), 1_800_000_000_000+uint64(s.machine.Now())
	s.wait(2000)
	s.take(1, 1)
	require.Zero(s.t, s.apply(decideOf(s.nextOpen(), listing, s.machine.Now()+12_000)).Results[0].Refusal)
	s.restart(s.t)
	return *s.view().EntryAt(s.view().Next() - 1)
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
	decide := decideOf(s.nextOpen(), listingBy("one"), s.machine.Now()+12_000)
	decide.GetDecide().SealedItems = s.posted(0, 1).ItemIDs
	s.apply(decide)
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
	require.Len(t, s.take(1, 1), 5)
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
			if marks += "."; e.EndedBreak != nil {
				marks += ")"
			}
			if cues.Find(e.BreakCues, proof.BreakStart) != nil {
				marks += "("
			}
		}
		return marks
	}
	start, end := cues.BreakStart(1, 6000), proof.Cue{Kind: proof.BreakEnd, Data: []byte{0xfc}}
	require.Zero(t, s.post(1, start))
	require.Equal(t, playview.ErrInBreak, s.post(2, start))
	require.Equal(t, ".(...)...", story(nil))
	require.Equal(t, ".(.).....", story(map[int]proof.Cue{0: start, 1: end}))
	require.Equal(t, ".(...)...", story(map[int]proof.Cue{0: start, 4: end}), "an end after the planned one is no second end")
	require.Equal(t, ".(..)(...).", story(map[int]proof.Cue{0: start, 2: start}), "the first one's planned end is not the second's")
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
