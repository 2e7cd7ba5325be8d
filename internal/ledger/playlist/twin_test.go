package playlist

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// timers returns when each channel on the heap is due.
func (m *Machine) timers() map[string]playview.Time {
	due := map[string]playview.Time{}
	for _, ch := range m.timerHeap {
		due[ch.name] = ch.due
	}
	return due
}

// twin returns a group that is restored from this one's snapshot.
func (l *leader) twin(t require.TestingT) *leader {
	twin := *l
	twin.log = nil
	twin.restart(t)
	require.Equal(t, l.machine.timers(), twin.machine.timers(), "a snapshot gives the timers that the log gave")
	return &twin
}

func TestAChannelThatWasSuspendedBeforeItEverBroadcastSurvivesASnapshot(t *testing.T) {
	l := newLeader()
	l.apply(newControl("unused", ChannelControl{Ends: 1, Suspended: true}))
	twin := l.twin(t)
	twin.wait(2 * playview.Silence.Milliseconds())
	require.Equal(t, playview.ErrSuspended, twin.apply(newStart("unused", "nonce")).Results[0].Refusal)
}

func TestReplicasNumberTheNoticesOfOneMomentAlike(t *testing.T) {
	l := newLeader()
	for i := range 40 {
		start := newStart(fmt.Sprint("channel-", i), "nonce")
		start.GetStart().Announce = uint32(announceEnds)
		l.apply(start)
	}
	twin := l.twin(t)
	l.wait(playview.OffAir.Milliseconds())
	twin.wait(playview.OffAir.Milliseconds())
	notices := l.deliver(outbox.BroadcastQueue)
	require.Len(t, notices, 40)
	require.Equal(t, notices, twin.deliver(outbox.BroadcastQueue))
}

// anyCommand draws from every operation, whether or not a gateway would send it now.
func (l *leader) anyCommand(t *rapid.T) *pb.Command {
	name := rapid.SampledFrom([]string{"a", "b", "c", "d", "e"}).Draw(t, "channel")
	var broadcast uint64
	var next proof.Position
	if ch := l.machine.channels[name]; ch != nil {
		broadcast, next = ch.broadcast.Number, ch.next()
	}
	p := next - min(next, proof.Position(rapid.IntRange(0, 2).Draw(t, "back")))
	gateway := rapid.Uint64Range(1, testGateways).Draw(t, "gateway")
	cmd := l.openOf(name, broadcast, p, fmt.Sprint(p), gateway, 0)
	part := &UploadPart{
		Epoch: rapid.Uint64Range(0, 2).Draw(t, "epoch"), Serial: rapid.Uint64Range(0, 1).Draw(t, "upload") * uint64(p+1), Last: rapid.Bool().Draw(t, "last"),
		File: UploadFile{Sender: 1, Host: 2, Stem: 3, Pattern: 4, Number: uint64(p), Opening: 5, Hash: rapid.Uint64Range(0, 1).Draw(t, "hash"), Begin: 6, End: 7, Counters: 8, NextCounters: 9},
	}
	SegmentOf(cmd).Part = part.Proto()
	control := ChannelControl{Ends: rapid.Uint64Range(0, 3).Draw(t, "ends"), Suspended: rapid.Bool().Draw(t, "suspended")}
	turn := uint32(rapid.SampledFrom([]outbox.Turn{outbox.FundsLow, outbox.FundsEmpty, outbox.Convicted}).Draw(t, "turn"))
	rare := strings.Fields("start list claim open lease note dispute abort end skip leap bar forget collect announce report told none")
	switch op := rapid.OneOf(rapid.SampledFrom(rare[:3]), rapid.SampledFrom(rare)).Draw(t, "op"); op {
	case "start":
		cmd.Op = newStart(name, fmt.Sprint(rapid.Byte().Draw(t, "nonce"))).Op
		start := cmd.GetStart()
		start.Announce, start.UploadEpoch = rapid.Uint32Range(0, 2).Draw(t, "announce"), part.Epoch
		start.Sender = &pb.Sender{UnreadMs: rapid.SampledFrom([]uint32{0, 0, 2000}).Draw(t, "unread"), Follows: rapid.Uint64Range(0, broadcast).Draw(t, "follows")}
	case "list":
		return decideOf(cmd, listingBy("gateway"), l.machine.Now()+30_000)
	case "claim":
		claim := UploadClaim{fmt.Sprint(gateway), fmt.Sprint(rapid.Uint64Range(0, testGateways).Draw(t, "displaces")), rapid.Bool().Draw(t, "renew"), nil, nil}
		if rapid.Bool().Draw(t, "first try") {
			claim.FirstTry = &FirstTry{part.Serial, part.File.Hash, deadlines.Gap / 2}
		}
		cmd.Op = &pb.Command_UploadClaim{UploadClaim: claim.Proto()}
	case "end":
		return newEnd(name, broadcast, p)
	case "skip":
		return newSkip(name, broadcast, p)
	case "leap":
		return newLeap(name, broadcast, p)
	case "bar":
		return newControl(name, control)
	case "forget":
		cmd.Op = &pb.Command_Forget{Forget: &pb.Forget{Ends: control.Ends}}
	case "collect":
		answer := rapid.Custom(func(t *rapid.T) outbox.Answer {
			return outbox.Answer{Number: rapid.Uint64Range(0, l.machine.outbox.Proto().Next).Draw(t, "number"), Taken: rapid.Bool().Draw(t, "taken"), WaitMs: rapid.Uint32Range(0, 3000).Draw(t, "wait")}
		})
		return newCollect(gateway, rapid.SliceOfN(answer, 0, 3).Draw(t, "answers"))
	case "announce":
		return &pb.Command{Op: &pb.Command_Announce{}}
	case "report":
		cmd.Op = &pb.Command_Report{Report: &pb.Report{Turn: turn}}
	case "told":
		cmd.Op = &pb.Command_DeliveredEvent{DeliveredEvent: &pb.DeliveredEvent{Broadcast: broadcast, Turn: turn}}
	case "none":
		cmd.Op = nil
	default:
		return as(op, cmd)
	}
	return cmd
}

func TestAReplicaRestoredAtAnyMomentGoesOnLikeTheOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLeader()
		var twins []*leader
		everywhere := func(step func(*leader) Outcome) {
			twins = append(twins, l.twin(t))
			want, state := step(l), l.machine.Snapshot()
			for _, twin := range twins {
				require.Equal(t, want, step(twin))
				require.Equal(t, state, twin.machine.Snapshot())
			}
		}
		for range rapid.IntRange(5, 30).Draw(t, "steps") {
			switch ms := rapid.SampledFrom([]int64{0, 0, 0, 0, 1, 2000, 7000, 13_000}).Draw(t, "ms"); ms {
			case 0:
				commands := rapid.SliceOfN(rapid.Custom(l.anyCommand), 1, 6).Draw(t, "commands")
				everywhere(func(r *leader) Outcome { return r.apply(commands...) })
			case 1:
				everywhere(func(r *leader) Outcome { return r.elect(3000, 1) })
			default:
				everywhere(func(r *leader) Outcome { return r.wait(ms) })
			}
		}
		for range 3 {
			everywhere(func(r *leader) Outcome { return r.wait(playview.Silence.Milliseconds()) })
		}
	})
}
