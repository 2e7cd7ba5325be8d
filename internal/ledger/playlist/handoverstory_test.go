package playlist

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

var storySeeds = flag.Int("handover-seeds", 100, "how many stories to tell with each kind of hand-over")

const (
	storySteps = 60
	// storyPauseMs is long enough for a channel to be released.
	storyPauseMs = 300_000
	storyFounded = 1_700_000_000_000
)

// A story is what befalls one channel, by a seed. Its dice do not depend on what the groups answer.
type story struct {
	t    *testing.T
	dice *rand.Rand
	*leader
	// other is the group that does not have the channel.
	other *leader
	epoch uint32

	backup  []byte
	archive []Outcome
	notices map[outbox.Notice]bool

	control     ChannelControl
	webhookDown bool
	// broadcasts has their numbers, and positions those that they have used. next is 0 unless a sender is on air.
	broadcasts []uint64
	positions  []proof.Position
	next       *proof.Position
	sessions   uint64

	// What users see.
	events  map[string][]string
	ids     map[uint64]string
	history map[uint64]string
}

func newStory(t *testing.T, seed int) *story {
	s := &story{t: t, dice: rand.New(rand.NewPCG(uint64(seed), 1)), leader: newLeader(), other: newLeader(), events: map[string][]string{}, ids: map[uint64]string{}, history: map[uint64]string{}}
	s.other.epoch = 1 << 40
	for _, l := range []*leader{s.leader, s.other} {
		l.wall = storyFounded
		l.elect(0, 0)
		l.wait(storyPauseMs)
		l.machine.Chronicle(s.chronicle)
	}
	s.backUp()
	return s
}

func (s *story) chronicle(r *v1.BroadcastRecord) {
	if r.State != nil {
		s.history[r.Number] = r.State.EndReason
	}
}

func (s *story) backUp() {
	s.backup, s.archive, s.notices = s.machine.Snapshot(), nil, map[outbox.Notice]bool{}
}

// do applies commands, and archives what a node would.
func (s *story) do(commands ...*pb.Command) []Result {
	before := s.machine.WaitingNotices()
	out := s.commit(&pb.Batch{Hour: 1 + uint32(len(s.broadcasts)/2), Commands: commands})
	s.archive = append(s.archive, out)
	for _, n := range before {
		s.notices[n] = false
	}
	for _, n := range s.machine.WaitingNotices() {
		s.notices[n] = true
	}
	return out.Results
}

func (s *story) pass(ms int64) {
	s.real, s.other.real = s.real+ms, s.other.real+ms
	s.do()
	s.other.apply()
}

func (s *story) broadcast() uint64 { return s.broadcasts[len(s.broadcasts)-1] }

func (s *story) start() {
	s.sessions++
	cmd := s.startWith(s.sessions)
	started := s.do(cmd)[0]
	require.Zero(s.t, started.Refusal)
	require.Greater(s.t, started.Broadcast.Number, slices.Max(append([]uint64{0}, s.broadcasts...)))
	s.broadcasts, s.next = append(s.broadcasts, started.Broadcast.Number), new(started.Broadcast.Next)
	s.send(listingBy("gateway-1"))
}

func (s *story) startWith(session uint64) *pb.Command {
	cmd := s.from(newStart(moved, fmt.Sprint(session, " ", s.real)), 1, 0)
	start := cmd.GetStart()
	start.Session, start.Announce, start.LeastNumber, start.Sender = session, uint32(AnnounceAll), s.machine.RestoreEpoch(), &pb.Sender{Ends: s.control.Ends}
	start.Creation = playview.Creation{Account: "acme", ID: 7}.Proto()
	return cmd
}

func (s *story) send(listing playview.Listing) {
	if len(s.positions) > 0 {
		require.Greater(s.t, *s.next, slices.Max(s.positions))
	}
	decide := decideOf(s.openOf(moved, s.broadcast(), *s.next, "source", 1, 400), listing, s.machine.Now()+30_000)
	decide.GetDecide().Price = 7
	require.Zero(s.t, s.do(decide)[0].Refusal)
	s.positions = append(s.positions, *s.next)
	*s.next++
}

// deliver has the webhook take all that waits in either group, the channel's own first.
func (s *story) deliver() {
	for _, collect := range []func(...*pb.Command) []Result{s.do, func(c ...*pb.Command) []Result { return s.other.apply(c...).Results }} {
		var answers []outbox.Answer
		for first := true; first || len(answers) > 0; first = false {
			notices := collect(newCollect(1, answers))[0].Notices
			answers = nil
			for _, n := range notices {
				answers = append(answers, outbox.Answer{Number: n.Number, Taken: true})
				s.hear(n)
			}
		}
	}
}

// hear names broadcasts and positions by their order, since a leap changes their numbers.
func (s *story) hear(n outbox.Notice) {
	lane, event := "broadcasts", fmt.Sprint(n.Turn, " of ", slices.Index(s.broadcasts, n.Broadcast), " ", n.Times, n.Creation)
	switch n.Turn {
	case outbox.Gapped:
		lane, event = "gaps", fmt.Sprint(slices.Index(s.positions, n.Position), n.Creation)
	case outbox.RestreamLive:
		lane, event = "restreams", n.Restream
		require.Equal(s.t, cmp.Or(s.ids[n.ID], event), event, "two events have one id")
		s.ids[n.ID] = event
	}
	s.events[lane] = append(s.events[lane], event)
}

func (s *story) step() {
	switch roll := s.dice.IntN(20); {
	case roll == 0:
		s.webhookDown = !s.webhookDown
	case roll == 1:
		s.backUp()
	case roll == 2:
		s.next = nil
		s.pass(20_000)
	case roll < 6 || s.next == nil && roll < 10:
		s.start()
	case s.next == nil:
	case roll < 8:
		s.do(newEnd(moved, s.broadcast(), *s.next))
		s.next = nil
	case roll == 8:
		s.control.Ends++
		s.do(newControl(moved, s.control))
		s.next = nil
	case roll == 9:
		s.do(&pb.Command{Channel: moved, Op: &pb.Command_Withdraw{Withdraw: &pb.Withdraw{Position: uint64(*s.next - 1), ResultIds: [][]byte{new(playview.ResultID{7})[:]}}}})
	case roll == 10:
		report := outbox.Report{Turn: outbox.RestreamLive, Times: s.dice.Uint32(), Restream: fmt.Sprint(len(s.positions))}
		s.do(&pb.Command{Channel: moved, Op: &pb.Command_Report{Report: report.Proto()}})
	case roll < 13:
		s.send(playview.Listing{})
	default:
		s.send(listingBy("gateway-1"))
	}
	if s.next != nil {
		s.send(listingBy("gateway-1"))
	}
	if s.pass(2000); !s.webhookDown {
		s.deliver()
	}
}

func (s *story) stay() { s.pass(storyPauseMs) }

func (s *story) move() {
	s.pass(storyPauseMs)
	s.epoch++
	require.Zero(s.t, s.do(newRelease(s.epoch))[0].Refusal)
	s.adopt(&pb.Adopt{Epoch: s.epoch, Handover: s.machine.Handover(moved)})
}

func (s *story) adopt(adopt *pb.Adopt) {
	s.leader, s.other = s.other, s.leader
	s.backUp()
	require.Zero(s.t, s.do(&pb.Command{Channel: moved, Op: &pb.Command_Adopt{Adopt: adopt}})[0].Refusal)
}

// replay does what package restore does with the archive, whose files may come in any order.
func (s *story) replay() *Machine {
	m := NewMachine()
	require.NoError(s.t, m.Restore(s.backup))
	var delivered []outbox.DeliveredEvent
	for _, i := range rand.New(rand.NewPCG(uint64(s.real), 2)).Perm(len(s.archive)) {
		for _, a := range s.archive[i].Adopted {
			require.NoError(s.t, m.AdoptOffline(a))
		}
		delivered = append(delivered, s.archive[i].Delivered...)
	}
	_, usage := s.machine.Describe(moved)
	for _, total := range usage.ByHour() {
		m.RaiseUsage(moved, usage.Account, total)
	}
	for _, n := range slices.SortedFunc(maps.Keys(s.notices), func(a, b outbox.Notice) int { return int(a.Number - b.Number) }) {
		if s.notices[n] {
			m.Repost(n)
		} else {
			m.Unpost(n)
		}
	}
	m.ResumeOffline(moved)
	if len(delivered) > 0 {
		m.CatchUp(slices.MaxFunc(delivered, outbox.DeliveredEvent.Compare))
	}
	for _, out := range s.archive {
		for _, shown := range out.Sessions {
			m.NoteSessionOffline(shown)
		}
	}
	return m
}

func (s *story) today() *pb.Restored {
	return &pb.Restored{Epoch: uint64(s.wall + s.real), Founded: storyFounded}
}

func (s *story) empty() {
	s.epoch++
	s.adopt(&pb.Adopt{Epoch: s.epoch, Handover: s.replay().Handover(moved), Lost: s.today()})
	s.other.machine = NewMachine()
	s.other.elect(0, 0)
	s.do(&pb.Command{Channel: moved, Op: &pb.Command_ResetControl{ResetControl: s.control.Proto()}})
	s.pass(storyPauseMs)
}

func (s *story) restore() {
	s.machine = s.replay()
	s.restart(s.t)
	s.leader.epoch, s.began = s.leader.epoch+1<<20, s.real
	s.commit(&pb.Batch{Begins: true, Restored: s.today()})
	s.do(newControl(moved, s.control))
	s.pass(storyPauseMs)
}

// tell has the channel move to its group after some steps, so that the other has an old copy. At a later step it is handed over.
// It returns what users have seen.
func (s *story) tell(at int, handOver func(*story)) map[string]any {
	for i := range storySteps {
		switch i {
		case at:
			s.next = nil
			handOver(s)
		case at / 2:
			s.next = nil
			s.move()
		}
		s.step()
	}
	s.pass(storyPauseMs)
	s.deliver()
	for session := range s.sessions {
		require.Equal(s.t, playview.ErrReplayed, s.do(s.startWith(session + 1))[0].Refusal)
	}
	_, usage := s.machine.Describe(moved)
	var wrong []int
	for _, w := range s.machine.channels[moved].wrongOutputs {
		wrong = append(wrong, slices.Index(s.positions, w.Position))
	}
	return map[string]any{
		"broadcasts": s.events["broadcasts"], "gaps": s.events["gaps"], "usage": usage.ByHour(), "account": usage.Account, "wrong outputs": slices.Compact(slices.Sorted(slices.Values(wrong))),
	}
}

func TestAStoryIsTheSameWithAHandOverAtAnyPoint(t *testing.T) {
	for name, handOver := range map[string]func(*story){"move": (*story).move, "emptying": (*story).empty, "restore": (*story).restore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *storySeeds {
				with, without, at := newStory(t, seed), newStory(t, seed), 1+seed%(storySteps-1)
				require.Equal(t, without.tell(at, (*story).stay), with.tell(at, handOver), "seed %d", seed)
				if name != "move" {
					continue
				}
				// Only a move keeps the numbers, and the events of restreams, which no archive has.
				require.Equal(t, []any{without.broadcasts, without.positions, without.history, without.events}, []any{with.broadcasts, with.positions, with.history, with.events}, "seed %d", seed)
				stayed, went := without.machine.channels[moved].shown.Header, with.machine.channels[moved].shown.Header
				went.Revision, went.Withdrawals = stayed.Revision, stayed.Withdrawals // The second is empty.
				require.Equal(t, stayed, went, "seed %d", seed)
			}
		})
	}
}
