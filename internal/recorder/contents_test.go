package recorder_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const withSound, withoutSound = "avc1.64001f,mp4a.40.2", "avc1.64001f"

var otherLadder = []proof.Profile{{Name: "480p", Height: 480}, {Name: "240p", Height: 240}}

// A deletion has how many positions its channel had listed when it was asked for, and when it returned.
type deletion struct{ asked, done proof.Position }

func (w *world) listedCount(name string) (count proof.Position) {
	w.with(func() { count = proof.Position(len(w.channel(name).playlist)) })
	return count
}

// delete asks one recorder after another, as an admin does.
func (w *world) delete(ref recording.Ref) {
	asked := w.listedCount(ref.Channel.Name)
	for ; ; time.Sleep(time.Second) {
		var runs []*run
		w.with(func() { runs = slices.Collect(maps.Values(w.runs)) })
		for _, r := range runs {
			if r.answers() && r.Store.Delete(r.alive, ref) == nil {
				done := w.listedCount(ref.Channel.Name)
				w.with(func() { w.deletions[ref] = deletion{asked, done} })
				return
			}
		}
	}
}

func (w *world) recordOnly(name string, renditions ...string) {
	w.with(func() {
		c := w.channel(name)
		c.settings = proto.CloneOf(c.settings)
		c.settings.Renditions = &v1.RecordedRenditions{Names: renditions}
		w.logSettings(c)
	})
}

func oneOf[T any](s story, choices ...T) T { return choices[s.random.IntN(len(choices))] }

// meddle does what channels' owners, their encoders and late workers may, for that long.
func (s story) meddle(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(s.upTo(15 * time.Second)) {
		name := oneOf(s, "a", "b", "c")
		switch s.random.IntN(6) {
		case 0:
			s.recordOnly(name, oneOf(s, nil, []string{"720p"}, []string{"480p"}, []string{"360p", "240p"})...)
		case 1:
			s.with(func() { s.channel(name).nextLadder = oneOf(s, ladder, otherLadder) })
		case 2:
			s.with(func() { s.channel(name).nextCodecs = oneOf(s, withSound, withoutSound) })
		case 3:
			s.with(func() { s.channel(name).late = oneOf(s, "", "720p", "240p") })
		case 4:
			s.with(func() { s.channel(name).private = oneOf(s, true, false) })
		default:
			if tip, _ := s.store.direct().Newest(s.t.Context(), refOf(name, 0).Channel); tip.Head != nil && !tip.Deleted {
				s.t.Logf("%v: recording %d of %s is deleted", time.Now(), tip.Ref.Number, name)
				s.delete(tip.Ref)
			}
		}
	}
}

// deceive gives the store one fault after another, with no time between them or a little.
func (s story) deceive(length time.Duration) {
	faults := append([]storeFault{{unmounted: true}, {unmounted: true}, {swapped: true}, {swapped: true}, {lateAnswers: 55 * time.Second}}, storeFaults...)
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(oneOf(s, 0, s.upTo(time.Minute))) {
		fault, length := oneOf(s, faults...), s.shortOrLong(2*time.Minute)
		s.t.Logf("%v: store %+v for %v", time.Now(), fault, length)
		s.store.set(fault)
		time.Sleep(length)
		s.store.set(storeFault{})
	}
}

func TestEachListedPositionPlaysInOneRecordingUnlessItsOwnerDeletedIt(t *testing.T) {
	tell(t, func(s story) {
		s.together(func(s story) { s.deceive(8 * time.Minute) }, func(s story) { s.meddle(10 * time.Minute) }, story.breakOthers, func(s story) {
			for range 5 {
				s.breakRecorder(oneOf(s, s.nodes...), false)
				time.Sleep(30*time.Second + s.upTo(time.Minute))
			}
		})
		time.Sleep(2 * time.Minute)
	}, func(w *world, channels []string) { w.requirePlayable(channels...) })
}

// requirePlayable waits until the recordings should be ready, and requires that they and their tombstones share out all that was listed.
func (w *world) requirePlayable(names ...string) {
	time.Sleep(75 * time.Second)
	for _, name := range names {
		var next proof.Position
		var history []listing
		w.with(func() { history = w.channel(name).history })
		for _, r := range w.recordings(name) {
			require.Less(w.t, next, r.Next.Position, "recording %d of %s overlaps another", r.Ref.Number, name)
			own, rest := history[next:r.Next.Position], history[r.Next.Position:]
			for _, l := range withVideo(own) {
				require.True(w.t, alike(l, withVideo(own)[0]), "recording %d of %s goes past its boundary at %d", r.Ref.Number, name, l.Position)
			}
			if next = r.Next.Position; r.Deleted {
				w.checkTombstone(r, withVideo(own), withVideo(rest))
			} else {
				w.checkPlayable(r, own)
			}
		}
		require.Len(w.t, history, int(next), "the end of %s is in no recording", name)
	}
}

func withVideo(all []listing) []listing {
	return slices.DeleteFunc(slices.Clone(all), func(l listing) bool { return l.entry.Gap() })
}

// alike reports whether two segments may be in one recording.
func alike(a, b listing) bool {
	return a.entry.Private == b.entry.Private && a.entry.Renditions[0].Codecs == b.entry.Renditions[0].Codecs
}

func (w *world) checkTombstone(r recorded, own, rest []listing) {
	d, deleted := w.deletions[r.Ref]
	require.True(w.t, deleted, "nobody deleted %v", r.Ref)
	require.LessOrEqual(w.t, r.Next.Position, d.done, "the deletion of %v took later video", r.Ref)
	if len(own) > 0 && len(rest) > 0 && rest[0].Position < d.asked {
		last := own[len(own)-1]
		offAir := time.Duration(rest[0].entry.Until-last.entry.Until) * time.Millisecond
		require.True(w.t, !alike(last, rest[0]) || offAir > time.Minute, "position %d of the deleted %v came back", rest[0].Position, r.Ref)
	}
}

func (w *world) checkPlayable(r recorded, listed []listing) {
	t := w.t
	require.True(t, r.Manifest.Ready, "%v never ended", r.Ref)
	require.Equal(t, len(listed), len(r.entries), "positions before %v are in no recording", r.Ref)
	for i, e := range r.entries {
		require.Equal(t, listed[i].Cursor, e.Cursor)
		if listed[i].entry.Gap() {
			require.Equal(t, proof.GapListed, e.Gap)
			continue
		}
		require.Zero(t, e.Gap, "position %d is a gap in %v", e.Position, r.Ref)
		require.Equal(t, listed[i].entry.Private, r.Private)
		require.Subset(t, listed[i].entry.Renditions, e.Listing.Renditions)
		for _, rung := range r.Ladder {
			require.NotNil(t, recording.Choose(e.Listing, recording.ChoicesFor(r.Ladder, rung.Name)), "%s of %v has a gap at %d", rung.Name, r.Ref, e.Position)
		}
	}
}

func TestARenditionThatIsNotListedHasAStandIn(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.recordOnly("a", "720p")
		w.during(6*time.Second, func() {
			time.Sleep(3 * time.Second)
			w.with(func() { w.channel("a").late = "720p" })
			time.Sleep(2 * time.Second)
			w.with(func() { w.channel("a").late = "" })
			w.recordOnly("a", "480p") // It is of the next broadcast's ladder.
		})
		w.requirePlayable("a")
		for i, want := range [][]proof.RenditionName{{"720p"}, {"360p"}, {"720p", "360p"}} {
			require.Equal(t, want, recording.Public(w.recordings("a")[0].entries)[i].Renditions)
		}
	})
}

func TestADeletionTakesWhatIsNotStoredYet(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		w.broadcast("a", 18*time.Second)
		w.delete(refOf("a", 1))
		w.requirePlayable("a")
		require.Len(t, w.recordings("a"), 1)
	})
}

func TestANewRecordingBeginsAtOnceWhereTracksOrPrivacyChange(t *testing.T) {
	for name, change := range map[string]func(*channel){
		"tracks":  func(c *channel) { c.nextCodecs = withoutSound },
		"privacy": func(c *channel) { c.private = true },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.broadcast("a", 32*time.Second)
				w.with(func() { change(w.channel("a")) })
				w.broadcast("a", 4*time.Second) // It begins with a gap.
				time.Sleep(1500 * time.Millisecond)
				require.Len(t, w.recordings("a"), 2)
				w.requirePlayable("a")
			})
		})
	}
}

func TestALastSegmentWithoutSoundStaysInItsRecording(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.during(6*time.Second, func() {
			time.Sleep(5 * time.Second)
			w.with(func() { w.channel("a").codecs = withoutSound })
		})
		w.broadcast("a", 6*time.Second)
		w.requireWhole("a")
		require.Len(t, w.recordings("a"), 1)
	})
}

func TestASegmentThatIsListedJustAfterRecordingIsTurnedOnIsRecorded(t *testing.T) {
	inWorld(t, 1, func(_ *testing.T, w *world) {
		w.setRecording("a", true)
		w.with(func() {
			w.list("a")
			w.channel("a").playlist[0].Until -= 200 // Its gateway's reading of the group's clock was that old.
		})
		time.Sleep(2 * time.Second)
		w.with(func() { w.list("a") })
		w.requireWhole("a")
	})
}
