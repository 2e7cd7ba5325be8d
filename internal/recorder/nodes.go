package recorder

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// A memberList is what one ledger node last said of itself and the others.
type memberList struct {
	name    string
	members []*v1.Member
	at      time.Time
}

// nodes returns the addresses in the network file, and then those of the members that have answered at none of them. It needs f.mu.
func (f *Follower) nodes() []string {
	inFile := f.Nodes()
	var newest time.Time
	for _, list := range f.memberLists {
		newest = later(newest, list.at)
	}
	var more []string
	for _, list := range f.memberLists {
		if newest.Sub(list.at) > callLimit {
			continue // That node is down, or has been removed.
		}
		for _, member := range list.members {
			isIt := func(address string) bool {
				return address == member.Address || f.memberLists[address].name == member.Name
			}
			if !slices.ContainsFunc(inFile, isIt) {
				more = append(more, member.Address)
			}
		}
	}
	slices.Sort(more)
	return slices.Concat(inFile, slices.Compact(more))
}
