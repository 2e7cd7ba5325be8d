package disputes

import (
	"math/rand/v2"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Doubts are many when a fleet is overloaded, and the nodes' disks have listings to write. So a gateway files
// doubtBytesPerSecond of them after the first doubtBurst. Each counts as at least leastDoubtBytes, for its syncs.
const doubtBytesPerSecond, doubtBurst, leastDoubtBytes = 1 << 20, 64 << 20, 64 << 10

// Doubt files an output that nobody has checked, if it is drawn. That accuses nobody and bars nothing. It never waits.
// The chance falls as the allowance does, since a cheat could tell which came first.
func (d *Tracker) Doubt(receipt *proof.Receipt, beside []proof.Profile, evidence *pb.Evidence) {
	size := min(max(len(evidence.Source)+len(evidence.WorkerOutput), leastDoubtBytes), doubtBurst/2)
	if rand.Float64()*doubtBurst/2 < d.doubts.Tokens()-float64(size) && d.doubts.AllowN(time.Now(), size) {
		d.file(disputeOf(receipt, Doubted, proof.Key{}, beside, evidence))
	}
}
