package disputes

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A listener is a gateway's tracker, with the cursor that its registry would keep.
type listener struct {
	*Tracker
	cursor *pb.DisputeCursor
}

func newListener() *listener { return &listener{New(Config{}), new(pb.DisputeCursor)} }

func (l *listener) read(s *Store) *pb.DisputeNews {
	news := s.News(l.cursor)
	l.cursor = news.Cursor
	l.Hear(news)
	return news
}

func leader(t *testing.T) *Store {
	s := (&host{dir: t.TempDir()}).start(t)
	s.HasCopied(nil)
	return s
}

func TestANewLeaderSendsAFullDisputeStoreInPagesAndItsNewestFirst(t *testing.T) {
	old, next, disputes := leader(t), leader(t), flood(identity.New(), identity.New())
	old.fill(disputes[:maxDisputes-1])
	next.fill(disputes[1:])
	knows := func(l *listener, d *pb.Dispute) bool { return l.records()[proof.Sum(d.Receipt)].receipt != nil }
	gateway := newListener()
	require.Len(t, gateway.read(old).Disputes, maxDisputes-1, "one that starts must know all before it serves")
	require.Empty(t, gateway.read(old).Disputes)

	for news := new(pb.DisputeNews); !news.Whole; {
		require.True(t, knows(gateway, disputes[0]), "what the old leader said stands until the new one has said all")
		news = gateway.read(next)
		require.LessOrEqual(t, len(news.Disputes), newsPage)
		require.True(t, knows(gateway, disputes[maxDisputes-1]))
	}
	require.False(t, knows(gateway, disputes[0]))
	require.Len(t, gateway.records(), maxDisputes-1)
}

func TestALeaderThatIsStillCopyingTakesNoBarAway(t *testing.T) {
	old, empty := leader(t), (&host{dir: t.TempDir()}).start(t)
	old.fill(flood(identity.New(), identity.New())[:1])
	gateway := newListener()
	gateway.read(old)
	gateway.read(empty)
	gateway.read(empty)
	require.Len(t, gateway.records(), 1)
}

func TestAGatewayEndsUpWithItsLeadersDisputesWhateverItMissed(t *testing.T) {
	for seed := range uint64(50) {
		random, stores, gateway := rand.New(rand.NewPCG(seed, 0)), []*Store{leader(t), leader(t)}, newListener()
		leading := stores[0]
		for range 1000 {
			s, receipt := stores[random.IntN(2)], canon.Marshal(&proof.Receipt{Output: proof.Sum(fmt.Append(nil, random.IntN(200)))})
			id := proof.Sum(receipt)
			switch r, known := s.records[id]; random.IntN(20) {
			case 0:
				leading = s
			case 1:
				s.sweep(time.Now())
			case 2, 3:
				if known {
					s.remove(id)
				}
			case 4, 5, 6:
				gateway.read(leading)
			default:
				if ruling := Doubted + pb.Dispute_Ruling(random.IntN(4)); !known || ruling > r.ruling {
					s.show(id, record{receipt: receipt, ruling: ruling, filedAt: time.Now()})
				}
			}
		}
		for reads := 0; !gateway.read(leading).Whole; reads++ {
			require.Less(t, reads, 10)
		}
		want, got := map[proof.Hash]pb.Dispute_Ruling{}, map[proof.Hash]pb.Dispute_Ruling{}
		for id, r := range leading.records {
			if r.ruling != Doubted {
				want[id] = r.ruling
			}
		}
		for id, r := range gateway.records() {
			got[id] = r.ruling
		}
		require.Equal(t, want, got, "seed %d", seed)
	}
}
