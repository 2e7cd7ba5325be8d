package money

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Since version 9 the money group keeps each payout until the webhook has taken its event.
// See journal/decisions/payments/events-of-payouts.md.

// UnannouncedPayouts yields those whose events wait, oldest first. It holds the machine's lock meanwhile.
func (m *Machine) UnannouncedPayouts(yield func(*pb.Payout) bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	slices.Values(m.funds.unannounced)(yield)
}

func bySerial(p *pb.Payout, serial uint64) int { return cmp.Compare(p.Serial, serial) }

// announcePayouts compares whole payouts, since a gateway's answer may be from before a restore.
func (s *funds) announcePayouts(r *moneyv1.AnnouncePayouts) {
	s.payoutsPosted = s.round
	var taken []int
	for _, p := range r.Taken {
		if i, found := slices.BinarySearchFunc(s.unannounced, p.Serial, bySerial); found && proto.Equal(p, s.unannounced[i]) {
			taken = append(taken, i)
		}
	}
	for _, i := range taken {
		s.unannounced[i] = nil
	}
	s.unannounced = slices.DeleteFunc(s.unannounced, func(p *pb.Payout) bool { return p == nil })
}

// dropUnpostedPayouts is for a network without a webhook. Its staff pay by other means, and must not be told again when it gets one.
func (s *funds) dropUnpostedPayouts() {
	for len(s.unannounced) > 0 && s.round-max(s.unannounced[0].Round, s.payoutsPosted) > roundsIn(s.rules, AnnouncedFor) {
		s.unannounced = s.unannounced[1:]
	}
}
