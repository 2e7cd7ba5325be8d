package playlist

import (
	"bytes"
	"cmp"
	"io"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

const testGateways = 3

// A leader drives a machine on a fake clock. Each gateway's clock is far off from the others.
type leader struct {
	machine     *Machine
	real, began int64
	// wall is what the leader's wall clock read when real was 0. It tells nothing if it is 0.
	wall  int64
	epoch uint64
	log   [][]byte
	// version is the newest if it is 0.
	version uint32
}

func newLeader() *leader {
	l := &leader{machine: NewMachine()}
	l.elect(0, 0)
	return l
}

func (l *leader) reading(gateway uint64, ageMs int64) Reading {
	return Reading{Clock: gateway, Ms: l.real - ageMs + int64(gateway)*1e9}
}

// commit applies a batch by way of its entry in the log.
func (l *leader) commit(b *pb.Batch) Outcome {
	b.Version, b.Epoch, b.Elapsed = cmp.Or(l.version, version.Newest), l.epoch, uint64(l.real-l.began)
	if l.wall != 0 {
		b.UnixMs = uint64(l.wall + l.real)
	}
	l.log = append(l.log, Encode(b))
	out, err := l.machine.ApplyEntry(l.log[len(l.log)-1])
	if err != nil {
		panic(err)
	}
	return out
}

func (l *leader) apply(commands ...*pb.Command) Outcome {
	return l.commit(&pb.Batch{Commands: commands})
}

func (l *leader) holder(channel string, p proof.Position) uint64 {
	if ch := l.machine.channels[channel]; ch != nil && ch.slot(p) != nil {
		return ch.slot(p).holder
	}
	return 0
}

func (l *leader) wait(ms int64) Outcome {
	l.real += ms
	return l.apply()
}

// elect begins an epoch after an outage, under a leader that knows all clocks but the lost one.
func (l *leader) elect(outageMs int64, lost uint64) Outcome {
	l.real += outageMs
	l.epoch, l.began = l.epoch+1, l.real
	b := pb.Batch{Begins: true}
	for gateway := uint64(1); gateway <= testGateways; gateway++ {
		if gateway != lost {
			b.Readings = append(b.Readings, l.reading(gateway, 0).Proto())
		}
	}
	return l.commit(&b)
}

func written(encode func(io.Writer) error) []byte {
	var b bytes.Buffer
	_ = encode(&b) // A buffer takes everything.
	return b.Bytes()
}

func (m *Machine) Snapshot() []byte { return written(m.Freeze()) }

// change returns what a gateway that has every position before next is sent.
func (m *Machine) change(channel string, next proof.Position) *playview.Change {
	encoded, _ := m.Since(channel, playview.Cursor{Position: next})
	if encoded == nil {
		return nil
	}
	change, err := playview.DecodeChange(encoded)
	if err != nil {
		panic(err)
	}
	return change
}

func (m *Machine) View(channel string) (v *playview.View) {
	if change := m.change(channel, 0); change != nil {
		v, _ = change.Merge(nil)
	}
	return v
}

// restart swaps the machine for one made from its snapshot.
func (l *leader) restart(t require.TestingT) {
	restored := NewMachine()
	require.NoError(t, restored.Restore(l.machine.Snapshot()))
	l.machine = restored
}

func newStart(channel, name string) *pb.Command {
	var n nonce
	copy(n[:], name)
	return &pb.Command{Channel: channel, Op: &pb.Command_Start{Start: &pb.Start{Nonce: n[:], Ladder: playview.LadderProto(proof.DefaultLadder())}}}
}

func newEnd(channel string, broadcast uint64, next proof.Position) *pb.Command {
	return &pb.Command{Channel: channel, Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}}
}

func newSkip(channel string, broadcast uint64, next proof.Position) *pb.Command {
	return &pb.Command{Channel: channel, Op: &pb.Command_Skip{Skip: &pb.Skip{Broadcast: broadcast, Next: uint64(next)}}}
}

func newLeap(channel string, broadcast uint64, to proof.Position) *pb.Command {
	return &pb.Command{Channel: channel, Op: &pb.Command_Leap{Leap: &pb.Leap{Broadcast: broadcast, Position: uint64(to)}}}
}

func newControl(channel string, control ChannelControl) *pb.Command {
	return &pb.Command{Channel: channel, Op: &pb.Command_ChannelControl{ChannelControl: control.Proto()}}
}

func newCollect(gateway uint64, answers []outbox.Answer) *pb.Command {
	return &pb.Command{Clock: gateway, Op: &pb.Command_Collect{Collect: outbox.Round{Answers: answers}.Proto()}}
}

// from has a command come from a gateway, about a moment that was ageMs ago.
func (l *leader) from(cmd *pb.Command, gateway uint64, ageMs int64) *pb.Command {
	cmd.Clock, cmd.ClockMs, cmd.AgeMs = gateway, l.reading(gateway, ageMs).Ms, uint32(ageMs)
	return cmd
}

func (l *leader) openOf(channel string, broadcast uint64, p proof.Position, source string, gateway uint64, ageMs int64) *pb.Command {
	seg := &pb.Segment{Broadcast: broadcast, Position: uint64(p), Digest: new(proof.Sum([]byte(source)))[:], DurationMs: 2000}
	return l.from(&pb.Command{Channel: channel, Op: &pb.Command_Open{Open: &pb.Open{Segment: seg}}}, gateway, ageMs)
}

// as returns another operation on the segment of an Open. Its "gap" is a Decide.
func as(op string, open *pb.Command) *pb.Command {
	cmd := proto.CloneOf(open)
	switch seg := SegmentOf(cmd); op {
	case "lease":
		cmd.Op = &pb.Command_Lease{Lease: &pb.Lease{Segment: seg}}
	case "note":
		cmd.Op = &pb.Command_GapReport{GapReport: &pb.GapReport{Segment: seg}}
	case "dispute":
		cmd.Op = &pb.Command_Dispute{Dispute: &pb.Dispute{Segment: seg}}
	case "abort":
		cmd.Op = &pb.Command_Abort{Abort: &pb.Abort{Segment: seg}}
	case "gap":
		cmd.Op = &pb.Command_Decide{Decide: &pb.Decide{Segment: seg}}
	}
	return cmd
}

// decideOf returns the Decide that follows an Open.
func decideOf(open *pb.Command, listing playview.Listing, until playview.Time) *pb.Command {
	cmd := as("gap", open)
	cmd.GetDecide().Listing, cmd.GetDecide().Until = listing.Proto(), uint64(until)
	return cmd
}

func listingBy(holder string) playview.Listing {
	l := playview.Listing{Proof: proof.Sum([]byte(holder)), Holders: [2]string{holder, "other"}}
	for _, p := range proof.DefaultLadder() {
		l.Renditions = append(l.Renditions, playview.Rendition{Name: p.Name, Hash: l.Proof, Bytes: 188, Height: p.Height, Codecs: "avc1.64001f,mp4a.40.2"})
	}
	return l
}
