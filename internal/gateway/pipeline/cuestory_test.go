package pipeline

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file plays real segmenters, a gateway's choice of cues and a playlist group through faults, on a fake clock.

var cueSeeds = flag.Uint64("cue-seeds", 40, "how many stories of cues to play")

func TestEachCueIsListedOnceAndEachBreakEndsOnTime(t *testing.T) {
	for seed := range *cueSeeds {
		for _, window := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(seed, " window ", window), func(t *testing.T) {
				t.Parallel()
				s := newCueStory(t, seed, window)
				s.playToTheEnd()
				s.checkItems()
				s.checkPairs()
				s.checkTimes()
				if seed%8 == 0 {
					s.checkRecording()
				}
			})
		}
	}
}

const (
	frameMs = 64
	// Nothing is sent or fails in the story's last calmMs.
	storyMs, calmMs = 200_000, 50_000
)

var silence16kHz = aac.SilenceLike([]byte{0xff, 0xf1, 0x60, 0x40})

type cueStory struct {
	*testing.T
	dice  *rand.Rand
	group *playlist.Machine
	nowMs int
	// faults is in how many of 100 segments something goes wrong.
	faults    int
	reconnect playlist.ReconnectSettings
	// Elections have dice of their own, so that a story can be compared with the same one without them.
	electionDice *rand.Rand
	epoch        uint64
	electedMs    int

	programme         *programme
	meant             []meantBreak
	said              []message
	lastEvent         uint32
	onAir, standby    *storyEncoder
	broadcast         playview.Broadcast
	leftMs, awayUntil int
	leased            *storyFlight
	flights, arrived  []*storyFlight

	// What viewers must get, and whether they may do without it.
	items, postedItems []string
	posted             map[uint32]int
	mayLack            map[string]bool
	posts              []storyPost // Those since the playlist last ended.
	shown              []storyEntry
	endedAt            proof.Position
}

type storyPost struct {
	kind proof.CueKind
	key  string // In mayLack.
	ms   int
}

// A storyEncoder has a clock of its own. cutMs is the time up to which it has cut segments.
type storyEncoder struct {
	*segmenter.Segmenter
	clock  mpegts.Time
	cutMs  int
	spares []segmenter.Chunk
	begun  bool
}

type storyFate int

const (
	listedWhole storyFate = iota
	listedInPart
	becomesGap
	isRefused
)

type storyFlight struct {
	position                proof.Position
	broadcast               uint64
	discontinuity           bool
	fromMs, leasedMs, dueMs int
	fate                    storyFate
	missingRungs            int
	encoder                 *storyEncoder
	chunk                   segmenter.Chunk
	due                     playlist.DueCues
	sealed                  []proof.Cue
	// inDoubt says that it was sealed while an earlier one was undecided that became a gap, or was another segmenter's.
	inDoubt bool
	// overtakesFault says that it was sealed while an earlier one was undecided that is not listed whole.
	overtakesFault bool
}

type storyEntry struct {
	playview.Entry
	*storyFlight
}

func newCueStory(t *testing.T, seed uint64, window time.Duration) *cueStory {
	s := &cueStory{
		T: t, dice: rand.New(rand.NewPCG(seed, 1)), electionDice: rand.New(rand.NewPCG(seed, 2)), group: playlist.NewMachine(),
		faults: []int{0, 10, 25}[seed%3], reconnect: playlist.ReconnectSettings{Window: window},
		posted: map[uint32]int{}, mayLack: map[string]bool{},
	}
	t.Cleanup(s.tellIfFailed)
	s.elect()
	s.restart()
	return s
}

func (s *cueStory) playToTheEnd() {
	for s.nowMs < storyMs+calmMs {
		s.playFrame()
	}
	s.meant = append(s.meant, s.programme.breaks...)
}

func (s *cueStory) playFrame() {
	if s.nowMs < storyMs && s.electionDice.IntN(400) == 0 {
		s.restoreGroup()
		s.elect()
	}
	if s.nowMs >= s.awayUntil && s.onAir == nil {
		s.restart()
	}
	if s.onAir != nil {
		s.send()
	}
	if s.onAir != nil && s.nowMs < storyMs {
		s.disturb()
	}
	s.decideDue()
	s.watch()
	s.nowMs += frameMs
}

func (s *cueStory) restoreGroup() {
	var snapshot bytes.Buffer
	require.NoError(s, s.group.Freeze()(&snapshot))
	s.group = playlist.NewMachine()
	require.NoError(s, s.group.Restore(snapshot.Bytes()))
}

// elect begins an epoch, under a leader that knows the gateway's clock. The group's own loses the time since its last batch.
func (s *cueStory) elect() {
	s.epoch, s.electedMs = s.epoch+1, s.nowMs
	first := s.batch()
	first.Begins, first.Readings = true, []*pb.Reading{playlist.Reading{Clock: 1, Ms: int64(s.nowMs)}.Proto()}
	s.group.Apply(first)
}

func (s *cueStory) batch(commands ...*pb.Command) *pb.Batch {
	return &pb.Batch{Version: version.Newest, Epoch: s.epoch, Elapsed: uint64(s.nowMs - s.electedMs), Commands: commands}
}

func (s *cueStory) apply(cmd *pb.Command) playlist.Result {
	cmd.Channel, cmd.Clock, cmd.ClockMs = "news", 1, int64(s.nowMs)
	out, err := s.group.ApplyEntry(playlist.Encode(s.batch(cmd)))
	require.NoError(s, err)
	r, err := playlist.DecodeResult(out.Results[0].Encode())
	require.NoError(s, err)
	return r
}

func (s *cueStory) start(why playlist.Switch) {
	nonce := proof.Sum(fmt.Append(nil, s.nowMs))
	r := s.apply(&pb.Command{Op: &pb.Command_Start{Start: &pb.Start{
		Nonce: nonce[:16], Ladder: playview.LadderProto(proof.DefaultLadder()), Sender: playlist.Sender{Switch: why}.Proto(),
	}}})
	require.Zero(s, r.Refusal)
	s.broadcast, s.leased = r.Broadcast, nil
}

// restart has an encoder connect, with a programme of its own.
func (s *cueStory) restart() {
	s.start(playlist.Switch{})
	s.programme, s.onAir, s.standby = newProgramme(s.dice, &s.lastEvent, s.nowMs, storyMs), s.newEncoder(), nil
}

func (s *cueStory) newEncoder() *storyEncoder {
	e := &storyEncoder{clock: mpegts.Time(s.dice.Int64N(1 << 33)), cutMs: s.nowMs}
	e.Segmenter = segmenter.New(func(c segmenter.Chunk) error {
		if e.cutMs += int(c.Ms); e == s.onAir {
			s.submit(c, e.cutMs)
		} else {
			e.spares = append(e.spares, c)
		}
		return nil
	})
	return e
}

// send gives both encoders a frame, and what the programme says then.
func (s *cueStory) send() {
	if s.standby == nil && s.nowMs > s.onAir.cutMs && s.programme.isQuietAt(s.nowMs) {
		s.standby = s.newEncoder()
	}
	var sent []message
	for p := s.programme; len(p.messages) > 0 && p.messages[0].sent < s.nowMs+frameMs; p.messages = p.messages[1:] {
		sent, s.said = append(sent, p.messages[0]), append(s.said, p.messages[0])
	}
	text := ""
	if s.nowMs < storyMs && s.dice.IntN(25) == 0 {
		text = fmt.Sprint("sent at ", s.nowMs)
		s.items = append(s.items, text)
	}
	for _, e := range []*storyEncoder{s.standby, s.onAir} {
		if e == nil {
			continue
		}
		stamp := func(ms int) mpegts.Time { return e.clock.Add(int64(ms) * mpegts.TicksPerMs) }
		require.NoError(s, e.Add(mpegts.AAC, mpegts.Frame{PTS: stamp(s.nowMs), DTS: stamp(s.nowMs), Data: silence16kHz}))
		for _, m := range sent {
			if m.at != 0 {
				m.At = new(stamp(m.at))
			}
			require.NoError(s, e.AddCue(mpegts.SCTE35, mpegts.Frame{Data: m.Section()}))
		}
		if text != "" {
			require.NoError(s, e.AddCue(mpegts.ID3, mpegts.Frame{PTS: stamp(s.nowMs + 10), Data: cues.TextTag("", text)}))
		}
	}
	s.lease()
}

// isQuietAt reports whether an encoder that connects then has missed nothing that still counts.
func (p *programme) isQuietAt(ms int) bool {
	return !slices.ContainsFunc(p.breaks, func(b meantBreak) bool { return ms > b.from-7000 && ms < b.to }) && (len(p.messages) == 0 || !p.messages[0].Cancels)
}

func (s *cueStory) disturb() {
	s.postSome()
	if s.dice.IntN(300) == 0 {
		s.restoreGroup()
	}
	if s.faults == 0 || s.nowMs-s.onAir.cutMs < 500 || !s.onAir.begun {
		return
	}
	switch s.dice.IntN(1500) {
	case 0, 1, 2:
		s.failOver()
	case 3, 4: // An uploader's gateway stops between two files, and another goes on.
		if !slices.ContainsFunc(s.programme.breaks, func(b meantBreak) bool {
			return s.nowMs > b.from-500 && s.nowMs < b.to && slices.Contains(b.events, immediate)
		}) {
			s.flush()
			clock := s.onAir.clock
			s.onAir = s.newEncoder()
			s.onAir.clock, s.onAir.cutMs = clock, s.nowMs+frameMs
		}
	case 5:
		s.leave(1000 + s.dice.IntN(15_000))
	case 6:
		s.leave(1000 + s.dice.IntN(60_000))
		s.apply(&pb.Command{Op: &pb.Command_End{End: &pb.End{Broadcast: s.broadcast.Number, Next: uint64(s.broadcast.Next)}}})
	}
}

func (s *cueStory) postSome() {
	var cue proof.Cue
	id := s.dice.Uint64() | 1<<31
	text, ms := fmt.Sprint("posted at ", s.nowMs), 4000+s.dice.IntN(6000)
	switch n := s.dice.IntN(1000); {
	case n < 30:
		cue = proof.Cue{Kind: proof.Metadata, Data: cues.TextTag("", text)}
	case n < 33:
		cue = cues.BreakStart(uint32(id), uint32(ms))
	default:
		return
	}
	if s.apply(&pb.Command{Op: &pb.Command_Post{Post: &pb.Post{Id: id, Cue: playview.CueProto(cue)}}}).Refusal != 0 {
		return
	}
	if cue.Kind == proof.Metadata {
		s.postedItems, s.posts = append(s.postedItems, text), append(s.posts, storyPost{cue.Kind, string(cue.Data), s.nowMs})
	} else {
		s.posted[uint32(id)], s.posts = ms, append(s.posts, storyPost{cue.Kind, fmt.Sprint(uint32(id)), s.nowMs})
	}
}

// flush ends the segment in the making, which gets through.
func (s *cueStory) flush() {
	s.leased.fate, s.leased.missingRungs = listedWhole, 0
	require.NoError(s, s.onAir.Flush())
}

func (s *cueStory) leave(ms int) {
	s.flush()
	s.meant = append(s.meant, s.programme.cutAt(s.nowMs)...)
	s.onAir, s.leftMs, s.awayUntil = nil, s.nowMs, min(s.nowMs+ms, storyMs+10_000)
}

// failOver loses the segment in the making, and has the standby go on from the frame after the last that was cut.
func (s *cueStory) failOver() {
	if s.standby == nil {
		return
	}
	var spares []segmenter.Chunk
	skipMs := s.onAir.cutMs - s.standby.cutMs
	for i := len(s.standby.spares) - 1; i >= 0 && skipMs < 0; i-- {
		spares, skipMs = s.standby.spares[i:], skipMs+int(s.standby.spares[i].Ms)
	}
	if len(spares) == 0 || skipMs < 0 || int(spares[0].Ms)-skipMs < 2*segmenter.ShortestFirstMs {
		return
	}
	recut, endMs := segmenter.Recut(spares, uint32(skipMs+2), s.dice.IntN(2) == 0), s.standby.cutMs
	for _, c := range recut {
		endMs -= int(c.Ms)
	}
	sentAgain := func(text string) bool {
		var ms int
		_, err := fmt.Sscanf(text, "sent at %d", &ms)
		return err == nil && ms >= endMs-frameMs && ms < s.onAir.cutMs
	}
	if slices.ContainsFunc(s.items, sentAgain) {
		return // A moment that both encoders list has its items twice.
	}
	s.start(playlist.Switch{Reason: playlist.Failover, Replaces: s.broadcast.Number})
	s.onAir, s.standby = s.standby, nil
	for _, c := range recut {
		endMs += int(c.Ms)
		s.submit(c, endMs)
	}
}

func (s *cueStory) about(f *storyFlight, name string, ms uint32) *pb.Segment {
	digest := proof.Sum(fmt.Append(nil, name, f.broadcast, f.position))
	return &pb.Segment{Broadcast: f.broadcast, Position: uint64(f.position), Digest: digest[:], DurationMs: ms, Discontinuity: f.discontinuity}
}

// lease gives the segment in the making its position and its fate.
func (s *cueStory) lease() {
	if s.leased != nil {
		return
	}
	f := &storyFlight{position: s.broadcast.Next, broadcast: s.broadcast.Number, discontinuity: !s.onAir.begun, encoder: s.onAir, leasedMs: s.nowMs}
	if s.nowMs < storyMs && s.dice.IntN(100) < s.faults {
		if f.fate = storyFate(1 + s.dice.IntN(3)); f.fate == listedInPart {
			f.missingRungs = 1 + int(f.position)%len(proof.DefaultLadder())
		}
	}
	s.leased, s.onAir.begun = f, true
	f.due = s.apply(&pb.Command{Op: &pb.Command_Lease{Lease: &pb.Lease{Segment: s.about(f, "header", 2000)}}}).DueCues
}

func (s *cueStory) submit(c segmenter.Chunk, endMs int) {
	s.lease()
	f := s.leased
	if f.chunk, f.fromMs, f.dueMs = c, endMs-int(c.Ms), s.nowMs+300; s.dice.IntN(5) == 0 {
		f.dueMs += s.dice.IntN(5000) // So that it is overtaken.
	}
	if f.fate == isRefused && max(c.Ms, 2000)-min(c.Ms, 2000) > frameMs {
		f.fate = becomesGap // The group could only guess its length.
	}
	if f.fate >= becomesGap {
		f.dueMs = max(s.nowMs, f.leasedMs+2000) + 6100
	}
	if f.fate != isRefused {
		f.due = s.apply(&pb.Command{Op: &pb.Command_Open{Open: &pb.Open{Segment: s.about(f, "source", c.Ms)}}}).DueCues
	}
	s.flights, s.arrived, s.leased = append(s.flights, f), append(s.arrived, f), nil
	s.broadcast.Next++
}

func (s *cueStory) decideDue() {
	for _, f := range slices.Clone(s.flights) {
		if f.dueMs <= s.nowMs {
			f.inDoubt = slices.ContainsFunc(s.flights, func(other *storyFlight) bool {
				return other.position < f.position && (other.fate >= becomesGap || other.encoder != f.encoder)
			})
			f.overtakesFault = slices.ContainsFunc(s.flights, func(other *storyFlight) bool { return other.position < f.position && other.fate != listedWhole })
			s.decide(f)
			s.flights = slices.DeleteFunc(s.flights, func(other *storyFlight) bool { return other == f })
		}
	}
}

// decide does as Pipeline.list and passOnCues do.
func (s *cueStory) decide(f *storyFlight) {
	seg, ladder := s.about(f, "source", f.chunk.Ms), proof.DefaultLadder()
	source := &fleet.Source{Digest: proof.Hash(seg.Digest), Expect: &validate.Expectation{Data: f.chunk.Data}}
	source.Source.Broadcast = f.broadcast
	offer := func(listing playview.Listing, told playlink.OfferedCues) playlist.Result {
		cmd := &pb.Decide{Segment: seg, Listing: listing.Proto(), Until: uint64(s.group.Now() + 30_000), Checked: true, Reconnect: s.reconnect.Proto()}
		told.AddTo(cmd)
		return s.apply(&pb.Command{Op: &pb.Command_Decide{Decide: cmd}})
	}
	if f.fate == isRefused {
		for _, c := range proof.CuesOfSource(f.chunk.Data) {
			s.mayLack[string(c.Data)] = true // It is lost with its video.
		}
		return
	}
	if f.fate == becomesGap {
		told, needed := cuesOfGap(source, f.due.LastMark)
		for range 2 {
			require.True(s, !needed || offer(playview.Listing{}, told).Entry.Gap())
		}
		return
	}
	sound := playview.Rendition{Name: proof.AudioRendition}
	listing, made := playview.Listing{Time: prooftest.Time + uint64(f.fromMs)}, []rendition{{Rendition: sound}}
	for _, rung := range ladder[f.missingRungs:] {
		r := playview.Rendition{Name: rung.Name, Height: rung.Height, ResultID: playview.ResultIDFromBytes(s.about(f, rung.Name, 0).Digest[:playview.ResultIDBytes])}
		listing.Renditions, made = append(listing.Renditions, r), append(made, rendition{Rendition: r})
	}
	listing.Renditions = append(listing.Renditions, sound)
	t := &transcoding{plan: &plan{channel: &registry.Channel{Renditions: ladder}}}
	for tries := 1; ; tries++ {
		chosen := t.chooseCues(f.due, source, made)
		f.sealed, listing.BreakCues = chosen.all, cues.BreakMarks(chosen.all)
		r := offer(listing, chosen.told)
		if r.Refusal != playview.ErrOtherCues {
			require.Zero(s, r.Refusal)
			require.False(s, r.Entry.Gap())
			return
		}
		require.Equal(s, 1, tries, "what the group asks for is refused")
		f.due = r.DueCues
	}
}

func (s *cueStory) view() *playview.View {
	encoded, _ := s.group.Since("news", playview.Cursor{})
	change, err := playview.DecodeChange(encoded)
	require.NoError(s, err)
	view, _ := change.Merge(nil)
	return view
}

func (s *cueStory) watch() {
	s.group.Apply(s.batch())
	if s.nowMs%(8*frameMs) != 0 && s.onAir != nil {
		return
	}
	view := s.view()
	for p := proof.Position(len(s.shown)); p < view.Next(); p++ {
		s.shown = append(s.shown, storyEntry{*view.EntryAt(p), s.arrived[p]})
	}
	if view.Ended {
		s.noteEnd(view)
	}
}
