package playlink

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// resetsAtOnce is for one group, whose segments would queue behind the resets of all its channels.
const resetsAtOnce = 2048

// ResetControls proposes a control for some channels whose own is stale, in the groups that this node leads.
// epoch is the restore epoch of the catalog that controlOf reads. It reports whether every group has leapt past that, and has no stale control.
func (s *Server) ResetControls(epoch uint64, controlOf func(channel string) playlist.ChannelControl) (done bool) {
	done = true
	for _, g := range s.groups {
		g.mu.Lock()
		stale, leapt := g.machine.StaleControls(), g.machine.RestoreEpoch()
		g.mu.Unlock()
		if done = done && len(stale) == 0 && leapt >= epoch; controlOf == nil || leapt > epoch || s.proposingTerm(g.id) == 0 {
			continue
		}
		for _, channel := range stale[:min(len(stale), resetsAtOnce)] {
			g.proposer.submit(caller{}, &pb.Command{Channel: channel, Op: &pb.Command_ResetControl{ResetControl: controlOf(channel).Proto()}})
		}
	}
	return done
}
