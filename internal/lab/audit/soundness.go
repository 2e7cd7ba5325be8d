package audit

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// whyUnsound lists the reasons for which the record cannot show that the promises held.
func (a *audit) whyUnsound() []string {
	reasons := []string{}
	if a.run.Unfinished {
		reasons = append(reasons, "the run was interrupted, so its recordings and its last payments were not read")
	}
	if n := a.run.FirewallOverflows; n > 0 {
		reasons = append(reasons, fmt.Sprintf("the lab's firewall dropped %d packets or connections that no fault named, since its table was full; raise net.netfilter.nf_conntrack_max", n))
	}
	// The rules allow a message its time in transit and no more. Among several hosts, one that stalls is a sick machine, which the network must bear.
	count, longest := 0, &record.HostStall{}
	for _, stall := range a.hostStalls {
		if stall.Length() > transit && a.run.ClockError == 0 {
			if count++; stall.Length() > longest.Length() {
				longest = stall
			}
		}
	}
	if count > 0 {
		reasons = append(reasons, fmt.Sprintf("the machine stood still %d times for over %s, at most for %s from %s, so no finding on time can be trusted",
			count, transit, at(longest.Length()), at(longest.Began)))
	}
	for i, w := range a.run.Workers {
		if a.bans[uint32(i)] != nil && !a.honest(uint32(i)) && len(a.findings[uint32(i)]) == 0 {
			reasons = append(reasons, fmt.Sprintf("%s was banned, and the record has no referee's finding from which to count its 10 s", w.Name))
		}
	}
	return reasons
}
