package playlist

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func (l *leader) startAnnounced(nonce string) {
	cmd := newStart("news", nonce)
	cmd.GetStart().Announce = uint32(announceEnds)
	l.apply(cmd, cmd)
	l.wait(1)
}

func TestEveryEndOfABroadcastIsAnnouncedOnce(t *testing.T) {
	l := newLeader()
	onAir := func() bool {
		summary, _ := l.machine.Describe("news")
		return summary.OnAir
	}
	l.apply(newStart("unannounced", "nonce"))
	l.startAnnounced("first")
	l.wait(playview.OffAir.Milliseconds() - 2)
	require.True(t, onAir())
	l.restart(t)
	l.wait(1)
	require.False(t, onAir())
	l.list("news", 30_000)
	require.True(t, onAir())
	l.startAnnounced("second")
	stop := newEnd("news", 2, 0)
	stop.GetEnd().Stopped = true
	l.apply(stop, stop)
	require.False(t, onAir())
	l.startAnnounced("third")
	l.apply(stop, newEnd("news", 3, 0))
	l.wait(2 * playview.Silence.Milliseconds())
	l.restart(t)

	var turns []string
	for _, n := range l.deliver(outbox.BroadcastQueue) {
		turns = append(turns, fmt.Sprint(n.Broadcast, n.Turn, n.Times))
	}
	require.Equal(t, []string{
		fmt.Sprint(1, outbox.Lost, 0), fmt.Sprint(1, outbox.Resumed, 1), fmt.Sprint(1, outbox.Replaced, 1), fmt.Sprint(2, outbox.Stopped, 0), fmt.Sprint(3, outbox.Finished, 0),
	}, turns)
}

func TestABroadcastIsAnnouncedOnceItHasListedASegment(t *testing.T) {
	l := newLeader()
	var broadcast uint64
	start := func() {
		broadcast++
		cmd := newStart("news", fmt.Sprint(broadcast))
		cmd.GetStart().Announce = uint32(AnnounceAll)
		l.apply(cmd, cmd)
	}
	decide := func(listing playview.Listing) {
		cmd := l.openOf("news", broadcast, l.machine.channels["news"].shown.next(), fmt.Sprint("source", broadcast), 1, 400)
		cmd = decideOf(cmd, listing, l.machine.Now()+30_000)
		require.Zero(t, l.apply(cmd).Results[0].Refusal)
	}
	end := func(next proof.Position) {
		l.apply(newEnd("news", broadcast, next))
	}

	start() // Its only segment is refused.
	decide(playview.Listing{})
	end(1)
	start() // It ends while its only segment is on its way.
	end(2)
	l.restart(t)
	decide(listingBy("gateway-1"))
	start()
	decide(listingBy("gateway-1"))
	decide(listingBy("gateway-1"))
	start() // Its gateway restarts, and the encoder needs two tries.
	start()
	decide(listingBy("gateway-2"))
	l.wait(playview.OffAir.Milliseconds())
	start()
	decide(listingBy("gateway-1"))

	var turns []string
	for _, n := range l.deliver(outbox.BroadcastQueue) {
		turns = append(turns, fmt.Sprint(n.Broadcast, n.Turn))
	}
	require.Equal(t, []string{
		fmt.Sprint(2, outbox.Started), fmt.Sprint(2, outbox.Finished), fmt.Sprint(3, outbox.Started), fmt.Sprint(3, outbox.Replaced),
		fmt.Sprint(4, outbox.Resumed), fmt.Sprint(4, outbox.Replaced), fmt.Sprint(5, outbox.Resumed), fmt.Sprint(5, outbox.Lost), fmt.Sprint(6, outbox.Started),
	}, turns)
}

func TestABroadcastThatIsOverBeforeItsFirstListingIsAnnouncedAllTheSame(t *testing.T) {
	// A broadcast is a number, its segment is opened by o and listed by l or given up by g, and e ends it. w waits.
	for steps, want := range map[string]string{
		"1 o1 e1 2 l1 o2 l2":      "1 Started, 1 Finished, 2 Started",
		"1 o1 2 o2 l2 l1":         "1 Started, 1 Replaced, 2 Resumed",
		"1 o1 l1 2 o2 e2 l2":      "1 Started, 1 Replaced, 2 Resumed, 2 Finished",
		"1 o1 2 o2 3 o3 l1 l2 l3": "1 Started, 1 Replaced, 2 Resumed, 2 Replaced, 3 Resumed",
		"1 o1 2 o2 e2 3 l2 g1":    "2 Started, 2 Finished",
		"1 o1 l1 2 o2 e2 g2 3 o3": "1 Started, 1 Replaced, 2 Resumed, 2 Finished",
		"1 o1 l1 2 o2 g2 w0":      "1 Started, 1 Replaced, 2 Resumed, 2 Lost",
		"1 o1 2 o2 e2 g2 l1":      "1 Started, 1 Replaced, 2 Resumed, 2 Finished",
		"1 o1 2 o2 e2 3 l1 g2":    "1 Started, 1 Replaced, 2 Resumed, 2 Finished",
	} {
		l := newLeader()
		for step := range strings.FieldsSeq(steps) {
			broadcast := uint64(step[len(step)-1] - '0')
			cmd := l.openOf("news", broadcast, proof.Position(broadcast-1), fmt.Sprint(broadcast), 1, 0)
			switch step[0] {
			case 'o':
			case 'w':
				l.wait(playview.OffAir.Milliseconds())
				continue
			case 'l':
				cmd = decideOf(cmd, listingBy("gateway-1"), l.machine.Now()+30_000)
			case 'g':
				cmd = as("gap", cmd)
			case 'e':
				cmd = newEnd("news", broadcast, proof.Position(broadcast))
			default:
				cmd = newStart("news", step)
				cmd.GetStart().Announce = uint32(AnnounceAll)
			}
			require.Zero(t, l.apply(cmd).Results[0].Refusal, steps)
			l.restart(t)
		}
		var got []string
		for _, n := range l.deliver(outbox.BroadcastQueue) {
			got = append(got, fmt.Sprint(n.Broadcast, " ", map[outbox.Turn]string{outbox.Started: "Started", outbox.Resumed: "Resumed", outbox.Finished: "Finished", outbox.Replaced: "Replaced", outbox.Lost: "Lost"}[n.Turn]))
		}
		assert.Equal(t, want, strings.Join(got, ", "), steps)
		assert.Empty(t, l.machine.channels["news"].debuts, steps)
	}
}

func TestABroadcastThatBeganWithoutAWebhookIsAnnouncedOnceAGatewayHasOne(t *testing.T) {
	l, announce := newLeader(), &pb.Command{Op: &pb.Command_Announce{}}
	l.apply(newStart("over", "nonce"), newEnd("over", 1, 0), newStart("news", "nonce"))
	l.list("news", 30_000)
	l.apply(announce, announce, l.openOf("news", 1, 1, "lost", 1, 0))
	l.wait(deadlines.Gap.Milliseconds())
	l.apply(announce, newEnd("news", 1, 2), announce)
	require.Len(t, l.twin(t).deliver(outbox.GapQueue), 1)
	var turns []outbox.Turn
	for _, n := range l.deliver(outbox.BroadcastQueue) {
		turns = append(turns, n.Turn)
	}
	require.Equal(t, []outbox.Turn{outbox.Started, outbox.Finished}, turns)
}
