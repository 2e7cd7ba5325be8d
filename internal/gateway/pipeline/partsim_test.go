package pipeline

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// This simulation runs the gateways' sealing of parts against a real playlist group. Gateways take segments from each other, their workers'
// outputs differ from any part on, commands are delayed, repeated and unanswered, leaders change, and broadcasts end or turn private.
// A viewer reads through a relay, and checks all that it sees.

var partSeeds = flag.Int("part-seeds", 20, "seeds of the simulation of parts")

var simLadder = []proof.Profile{{Name: "high", Height: 144, Kbps: 200}, {Name: "low", Height: 144, Kbps: 100}}

type partSim struct {
	t *testing.T
	*rand.Rand
	pipeline *Pipeline
	outline  *engine.Outline
	tally    map[string]int

	machine        *playlist.Machine
	epoch, elapsed uint64
	access         playview.Access
	broadcast      playview.Broadcast
	passes         []*simPass
	delayed        []*pb.Command
	// stored has what the store would serve for each key.
	stored        map[proof.Hash][]byte
	relay, viewer *playview.View
	seen          map[proof.Position][]playview.Part
}

// A simPass is one gateway's work on one segment.
type simPass struct {
	*transcoding
	gateway   uint64
	committed []playview.Part
	// outputs has each job's parts, as its present worker makes them.
	outputs [][]*scheduler.Output
}

func TestShownPartsAreAPrefixOfTheListedRenditionOrTheRestAreGaps(t *testing.T) {
	p := &Pipeline{Network: &identity.Network{Key: keys.Network.Key()}, Incarnation: identity.Issue(keys.Network, proof.RoleRun, "gateway")}
	outline, err := engine.Begin(engine.Builtin, new(keys.Prove("news", 7, true).Source.Header()), clip.Segment(0))
	require.NoError(t, err)
	tally := map[string]int{}
	for seed := range uint64(*partSeeds) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := &partSim{
				t: t, Rand: rand.New(rand.NewPCG(seed, 0)), pipeline: p, outline: outline, tally: tally,
				machine: playlist.NewMachine(), stored: map[proof.Hash][]byte{}, seen: map[proof.Position][]playview.Part{},
			}
			s.changeLeader()
			s.startBroadcast()
			for range 1500 {
				s.step()
				s.read()
			}
		})
	}
	t.Log(tally)
	for _, outcome := range []string{"whole in parts", "parts of two gateways", "gaps in a listed rendition", "gaps in a gap", "hidden parts"} {
		require.Positive(t, tally[outcome], "no seed reached: %s", outcome)
	}
}

func (s *partSim) step() {
	switch n := s.IntN(200); {
	case n < 14 || len(s.passes) == 0:
		s.beginPass(s.broadcast.Next)
		s.broadcast.Next++
	case n < 22:
		s.beginPass(s.passes[s.IntN(len(s.passes))].Header.Position)
	case n < 170:
		s.advance(min(s.IntN(len(s.passes)), s.IntN(len(s.passes))))
	case n < 180 && len(s.delayed) > 0:
		s.apply(s.delayed[len(s.delayed)-1-s.IntN(min(len(s.delayed), 4))])
	case n < 196:
		s.elapsed += s.Uint64N(3000)
		s.apply(nil)
	case n < 198:
		s.changeLeader()
	case n < 199:
		s.startBroadcast()
	default:
		s.access.Version, s.access.Private = s.access.Version+1, !s.access.Private
		s.apply(&pb.Command{Op: &pb.Command_ChannelControl{ChannelControl: playlist.ChannelControl{Access: s.access}.Proto()}})
	}
}

func (s *partSim) apply(cmd *pb.Command) playlist.Result {
	if cmd == nil {
		cmd = new(pb.Command)
	}
	cmd.Channel = "news"
	out, err := s.machine.ApplyEntry(playlist.Encode(&pb.Batch{Version: version.Newest, Epoch: s.epoch, Elapsed: s.elapsed, Commands: []*pb.Command{cmd}}))
	require.NoError(s.t, err)
	if len(out.Changed) > 0 {
		s.push()
	}
	result, err := playlist.DecodeResult(out.Results[0].Encode())
	require.NoError(s.t, err)
	result.Behind = out.Results[0].Behind
	return result
}

// changeLeader elects a node that has only a snapshot.
func (s *partSim) changeLeader() {
	var snapshot bytes.Buffer
	require.NoError(s.t, s.machine.Freeze()(&snapshot))
	s.machine, s.epoch, s.elapsed = playlist.NewMachine(), s.epoch+1, 0
	require.NoError(s.t, s.machine.Restore(snapshot.Bytes()))
	if out := s.machine.Apply(&pb.Batch{Version: version.Newest, Epoch: s.epoch, Begins: true}); len(out.Changed) > 0 {
		s.push()
	}
	if whole, _ := s.machine.Since("news", playview.Cursor{}); whole != nil {
		require.Equal(s.t, s.merge(nil, whole), s.relay, "the changes add up to the whole view")
	}
}

func (s *partSim) startBroadcast() {
	start := &pb.Start{Nonce: fmt.Appendf(nil, "%016x", s.Uint64()), Ladder: playview.LadderProto(simLadder)}
	s.broadcast = s.apply(&pb.Command{Op: &pb.Command_Start{Start: start}}).Broadcast
}

// send reports false if no answer came. The command may then take effect at once, later, or both.
func (s *partSim) send(pass *simPass, cmd *pb.Command) (r playlist.Result, answered bool) {
	if cmd.Clock, answered = pass.gateway, s.IntN(15) > 0; !answered {
		s.delayed = append(s.delayed, cmd)
	}
	if answered || s.IntN(2) == 0 {
		r = s.apply(cmd)
	}
	if answered && len(r.Committed.Parts) > len(pass.committed) {
		pass.committed = r.Committed.Parts
	}
	return r, answered
}

func (pass *simPass) about(statement string) *pb.Segment {
	h := pass.Header
	digest := proof.Sum(fmt.Append(nil, statement, h.Broadcast, h.Position))
	return &pb.Segment{Broadcast: h.Broadcast, Position: uint64(h.Position), Digest: digest[:], DurationMs: h.NominalMs, Discontinuity: h.Discontinuity}
}

func (s *partSim) beginPass(position proof.Position) {
	const parts = 6
	pass := &simPass{gateway: 1 + s.Uint64N(3), transcoding: &transcoding{plan: &plan{makers: simLadder, channel: &registry.Channel{Ladder: simLadder, Renditions: simLadder}}}}
	pass.Header = &proof.Header{
		Channel: "news", Broadcast: s.broadcast.Number, Position: position, NominalMs: 2000, FrameRate: 30_000,
		Discontinuity: position%7 == 3, Time: 1e12 + 2500*uint64(position),
	}
	pass.Ladder, pass.outline = simLadder, s.outline
	for i := range parts {
		input := new(validate.Expectation)
		input.Info.Audio.Units = make([]mpegts.AccessUnit, 1) // Every source has a frame.
		s.pipeline.addPart(pass.transcoding, proof.Part{Source: &proof.Source{Position: position}, Last: i == parts-1}, input)
	}
	for _, profile := range simLadder {
		pass.outputs = append(pass.outputs, s.transcode(pass, profile))
	}
	lease := &pb.Command{Op: &pb.Command_Lease{Lease: &pb.Lease{Segment: pass.about("header")}}}
	r, answered := s.send(pass, lease)
	if lease.Displaces = r.Behind; r.Behind != 0 {
		r, answered = s.send(pass, lease)
	}
	if pass.Resent = r.Reopened; answered && r.Refusal == 0 && r.Entry == nil {
		s.passes = append(s.passes, pass)
	}
}

// transcode is one worker's run of a job. One in five spoils a part, and makes the later ones as an honest worker would.
func (s *partSim) transcode(pass *simPass, profile proof.Profile) (outputs []*scheduler.Output) {
	spoiled, worker := s.IntN(5*len(pass.marked)), proof.Key(proof.Sum(fmt.Append(nil, s.Uint64())))
	picture := profile.Name
	if pass.Header.Position%3 == 0 {
		picture = "the same in both renditions"
	}
	for i, part := range pass.marked {
		media := fmt.Append(make([]byte, mpegts.TablesBytes), picture, pass.Header.Broadcast, pass.Header.Position, i, i == spoiled)
		receipt := proof.Receipt{Job: proof.Job{Source: part.ID, Profile: profile}, Output: proof.Sum(media), Worker: worker}
		outputs = append(outputs, &scheduler.Output{Part: part, Data: media, Receipt: receipt})
	}
	return outputs
}

func (s *partSim) advance(which int) {
	pass, over := s.passes[which], false
	switch n := s.IntN(60); {
	case n < 1:
		over = true // Its gateway dies.
	case n < 4:
		job := s.IntN(len(simLadder))
		pass.outputs[job] = s.transcode(pass, simLadder[job])
	case n < 58 && len(pass.parts.released) <= min(len(pass.committed), len(pass.marked)-2):
		s.release(pass)
	default:
		over = s.decide(pass)
	}
	if over {
		s.passes = slices.Delete(s.passes, which, which+1)
	}
}

func (s *partSim) hold(pass *simPass, blobs []segmentstore.Blob) [2]string {
	for _, b := range blobs {
		var data []byte
		for _, slice := range b.Slices {
			data = append(data, blobs[slice.Blob].Data[slice.From:]...)
		}
		s.stored[b.Hash] = slices.Concat(data, b.Data, b.Suffix)
	}
	return [2]string{fmt.Sprint(pass.gateway)}
}

func (s *partSim) release(pass *simPass) {
	index := len(pass.parts.released)
	part := pass.marked[index]
	pass.parts.released = append(pass.parts.released, pass.makePart(part, []*scheduler.Output{pass.outputs[0][index], pass.outputs[1][index]}))
	made := continuing(pass.committed, pass.parts.released)
	if len(made) == 0 {
		return
	}
	sealed := s.pipeline.sealPart(pass.transcoding, part, made)
	if sealed.Holders = s.hold(pass, sealed.blobs); index < len(pass.committed) {
		return
	}
	add := &pb.AddPart{Segment: pass.about("header"), Part: sealed.Proto(), Input: &pb.PartInput{Engines: make([]string, len(made))}, Checked: pass.Resent}
	if r, answered := s.send(pass, &pb.Command{Op: &pb.Command_AddPart{AddPart: add}}); answered && r.Refusal == 0 {
		pass.committed = append(pass.committed, sealed.Part)
	}
}

func (s *partSim) decide(pass *simPass) (over bool) {
	var renditions []rendition
	var listing playview.Listing
	pass.result.Outputs = nil
	for job, parts := range pass.outputs {
		if trimmed := job == 0 && s.IntN(20) == 0; trimmed {
			continue
		}
		whole := scheduler.Output{Parts: parts}
		for i, part := range parts {
			whole.Data = append(whole.Data, part.Data[sliceStart(i):]...)
		}
		if n := s.IntN(30); n == 0 {
			whole.Parts = nil // A released worker made it.
		} else if n == 1 {
			whole.Parts = s.transcode(pass, simLadder[job])
		}
		whole.Receipt = proof.Receipt{Job: proof.Job{Profile: simLadder[job]}, Output: proof.Sum(whole.Data)}
		r := renditionOf(simLadder[job].Name, &whole)
		pass.result.Outputs, renditions, listing.Renditions = append(pass.result.Outputs, whole), append(renditions, r), append(listing.Renditions, r.Rendition)
	}
	made := pass.partsOfListing(renditions)
	last := s.pipeline.sealLastParts(pass.transcoding, pass.committed, made)
	listing.Time, listing.Holders = pass.Header.Time, s.hold(pass, pass.blobs(renditions, made))
	r, answered := s.send(pass, &pb.Command{Op: &pb.Command_Decide{Decide: &pb.Decide{
		Segment: pass.about("source"), Listing: listing.Proto(), Until: uint64(s.machine.Now() + 12_000), Checked: pass.Resent,
		PartsSeen: uint32(len(pass.committed)), Parts: playview.PartsProto(last),
	}}})
	return answered && r.Refusal != playview.ErrOtherParts
}

func (s *partSim) merge(old *playview.View, encoded []byte) *playview.View {
	change, err := playview.DecodeChange(encoded)
	require.NoError(s.t, err)
	view, follows := change.Merge(old)
	require.True(s.t, follows)
	return view
}

func endOf(view *playview.View) (end playview.Cursor) {
	if view != nil {
		end = view.End()
	}
	return end
}

func (s *partSim) push() {
	change, _ := s.machine.Since("news", endOf(s.relay))
	s.relay = s.merge(s.relay, change)
}

// read is the viewer's, which misses some views.
func (s *partSim) read() {
	if s.IntN(3) == 0 || s.viewer != nil && s.viewer.Revision == s.relay.Revision {
		return
	}
	before := endOf(s.viewer)
	s.viewer = s.merge(s.viewer, s.relay.Since(before))
	v := s.viewer
	require.Equal(s.t, s.relay.Parts, v.Parts)
	require.Empty(s.t, v.PartsAt(v.Next()+1), "only the first undecided position shows parts")
	require.False(s.t, v.Ended && v.End().Parts > 0)
	if public := v.Public().Parts; len(public) < len(v.Parts) {
		s.tally["hidden parts"]++
	}
	require.False(s.t, slices.ContainsFunc(v.Public().Parts, func(p playview.Part) bool { return p.Private }))
	for _, entry := range v.Entries[max(len(v.Entries)-playview.PartsKeptFor, 0):] {
		if entry.Position >= before.Position {
			s.checkEntry(&entry, s.checkParts(entry.Position))
		}
	}
	s.checkParts(v.Next())
}

func (s *partSim) checkParts(position proof.Position) []playview.Part {
	parts, earlier := s.viewer.PartsAt(position), s.seen[position]
	require.GreaterOrEqual(s.t, len(parts), len(earlier), "a part of %d has gone", position)
	for i, part := range parts {
		if i < len(earlier) {
			require.Equal(s.t, earlier[i], part)
		}
		require.Equal(s.t, i, part.Index)
		require.LessOrEqual(s.t, part.DurationMs, uint32(334))
		for _, r := range part.Renditions {
			require.True(s.t, i == 0 || parts[i-1].Find(r.Name) != nil, "a part follows a gap")
			require.Len(s.t, s.stored[part.Key(&r)], int(r.Bytes))
		}
	}
	s.seen[position] = parts
	return parts
}

func (s *partSim) checkEntry(entry *playview.Entry, parts []playview.Part) {
	var ms uint32
	for _, part := range parts {
		require.Equal(s.t, []any{entry.Time, entry.Discontinuity}, []any{part.Time, part.Discontinuity})
		require.True(s.t, entry.Private || !part.Private)
		ms += part.DurationMs
	}
	require.Contains(s.t, []uint32{0, entry.DurationMs}, ms)
	if entry.Gap() && len(parts) > 0 {
		s.tally["gaps in a gap"]++
	}
	for _, listed := range entry.Renditions {
		require.Equal(s.t, listed.Hash, proof.Sum(s.stored[listed.Hash]))
		switch played, whole := s.play(parts, listed.Name); {
		case len(parts) == 0:
		case !whole:
			s.tally["gaps in a listed rendition"]++
		default:
			require.Equal(s.t, s.stored[listed.Hash], played, "two outputs were spliced")
			if s.tally["whole in parts"]++; parts[0].Holders != entry.Holders {
				s.tally["parts of two gateways"]++
			}
		}
	}
}

// play joins a rendition's parts, up to its first gap.
func (s *partSim) play(parts []playview.Part, rendition string) (played []byte, whole bool) {
	for i, part := range parts {
		r := part.Find(rendition)
		if r == nil {
			return played, false
		}
		media, chain, err := proof.ParsePart(s.stored[part.Key(r)])
		require.NoError(s.t, err)
		require.Equal(s.t, r.Hash, proof.Sum(media))
		require.Equal(s.t, rendition, chain.Receipt.Job.Profile.Name)
		played = append(played, media[sliceStart(i):]...)
	}
	return played, true
}
