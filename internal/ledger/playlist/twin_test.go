package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/proof"
)

// timers returns when each channel on the heap is due.
func (m *Machine) timers() map[string]Time {
	due := map[string]Time{}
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

func TestAChannelThatWasBarredBeforeItEverBroadcastSurvivesASnapshot(t *testing.T) {
	l := newLeader()
	l.apply(Command{Op: OpBar, Channel: "unused", Bar: Bar{Ends: 1, Suspended: true}})
	twin := l.twin(t)
	twin.wait(2 * Silence.Milliseconds())
	require.Equal(t, ErrSuspended, twin.apply(startOf("unused", "nonce")).Results[0].Refusal)
}

func TestReplicasNumberTheNoticesOfOneMomentAlike(t *testing.T) {
	l := newLeader()
	for i := range 40 {
		start := startOf(fmt.Sprint("channel-", i), "nonce")
		start.Announce = announceEnds
		l.apply(start)
	}
	twin := l.twin(t)
	l.wait(OffAir.Milliseconds())
	twin.wait(OffAir.Milliseconds())
	notices := l.deliver(broadcastQueue)
	require.Len(t, notices, 40)
	require.Equal(t, notices, twin.deliver(broadcastQueue))
}

// anyCommand draws from every operation, whether or not a gateway would send it now.
func (l *leader) anyCommand(t *rapid.T) Command {
	name := rapid.SampledFrom([]string{"a", "b", "c", "d", "e"}).Draw(t, "channel")
	var broadcast uint64
	var next proof.Position
	if ch := l.machine.channels[name]; ch != nil {
		broadcast, next = ch.broadcast.Number, ch.next()
	}
	p := next - min(next, proof.Position(rapid.IntRange(0, 2).Draw(t, "back")))
	cmd := l.openOf(name, broadcast, p, fmt.Sprint(p), rapid.Uint64Range(1, testGateways).Draw(t, "gateway"), 0)
	cmd.Op = rapid.OneOf(rapid.SampledFrom([]Op{OpStart, OpDecide, OpAttribute}), rapid.Map(rapid.Uint8Range(1, uint8(OpLeap)+1), func(n uint8) Op { return Op(n) })).Draw(t, "op")
	cmd.Ladder, cmd.Nonce[0], cmd.Announce = proof.DefaultLadder(), rapid.Byte().Draw(t, "nonce"), Announcement(rapid.IntRange(0, 2).Draw(t, "announce"))
	cmd.Listing, cmd.Until = listingBy("gateway"), l.machine.Now()+30_000
	cmd.Upload = Upload{Number: uint64(p), Sum: rapid.Uint32Range(0, 1).Draw(t, "sum")}
	cmd.UploadHash, cmd.Segments = rapid.Uint64Range(1, 2).Draw(t, "hash"), 1
	cmd.Marks = Marks{Name: rapid.Uint32Range(0, 1).Draw(t, "name"), First: Stamp(p * 90_000), Last: Stamp(p*90_000 + 90_000)}
	cmd.Sender = Sender{UnreadMs: rapid.SampledFrom([]uint32{0, 0, 2000}).Draw(t, "unread"), Follows: rapid.Uint64Range(0, broadcast).Draw(t, "follows")}
	cmd.Bar = Bar{Ends: rapid.Uint64Range(0, 3).Draw(t, "ends"), Suspended: rapid.Bool().Draw(t, "suspended")}
	if cmd.Upload.Sum == 0 {
		cmd.Upload = Upload{}
	}
	if cmd.Op == OpCollect {
		answer := rapid.Custom(func(t *rapid.T) Answer {
			return Answer{rapid.Uint64Range(0, l.machine.outbox.next).Draw(t, "number"), rapid.Bool().Draw(t, "taken"), rapid.Uint32Range(0, 3000).Draw(t, "wait")}
		})
		cmd.Channel, cmd.Round = "", &Round{Answers: rapid.SliceOfN(answer, 0, 3).Draw(t, "answers")}
	}
	if cmd.Op == OpAnnounce {
		cmd.Channel = ""
	}
	if cmd.Op == OpReport || cmd.Op == OpTold {
		cmd.Report = &Report{Turn: rapid.SampledFrom([]Turn{FundsLow, FundsEmpty, Convicted}).Draw(t, "turn")}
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
			everywhere(func(r *leader) Outcome { return r.wait(Silence.Milliseconds()) })
		}
	})
}
