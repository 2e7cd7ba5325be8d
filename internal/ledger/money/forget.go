package money

import (
	"cmp"
	"maps"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A deleted channel keeps its name and its usage until there are too many, and then the oldest is forgotten in two steps.
// The first drops its record, and lets nobody have the name. The second frees the name, once its playlist group has dropped it too.

const (
	// keptDeleted is for each account.
	keptDeleted = 100_000
	// keptFor outlasts a month's bill. An owner could otherwise erase its usage by deleting enough channels.
	keptFor = 62 * 24 * time.Hour
	// Forgetting takes a while, and begins this far before a limit on names.
	forgettingRoom     = 50_000
	maxNamesPerAccount = maxChannelsPerAccount + keptDeleted + forgettingRoom
	// maxForgetting bounds the names that are between the two steps.
	maxForgetting = 2000
)

// checkRoom says whether an account may have one more channel. old is the deleted one of that name, if any.
func (s *catalog) checkRoom(a *account, name string, old *pb.Channel) error {
	_, leaving := s.forgetting[name]
	live := len(a.channels)
	if s.since(version5) {
		live -= len(a.deleted)
	} else if old != nil {
		return nil
	}
	switch {
	case live >= maxChannelsPerAccount, old == nil && len(s.channels) >= maxChannels:
		return Refuse(Full, "the limit is %d channels in an account and %d in all", maxChannelsPerAccount, maxChannels)
	case old == nil && len(a.channels) >= maxNamesPerAccount:
		return Refuse(Full, "account %q has deleted channels faster than the ledger forgets them, which takes 62 days; use a deleted name again", a.Name)
	case leaving:
		return Refuse(Taken, "channel %q was deleted, and is being forgotten; try again in a few minutes, or choose another name", name)
	}
	return nil
}

// surplus returns the deleted channels whose records must go next, by account. Those of the account that has the most go first.
func (s *catalog) surplus() (all [][]*pb.Channel) {
	if len(s.channels) <= keptDeleted || s.lineage.WithdrawalsHeld {
		return nil
	}
	accounts := slices.DeleteFunc(slices.Collect(maps.Values(s.accounts)), func(a *account) bool { return len(a.deleted) == 0 })
	slices.SortFunc(accounts, func(a, b *account) int {
		return cmp.Or(cmp.Compare(len(b.deleted), len(a.deleted)), cmp.Compare(a.Name, b.Name))
	})
	room, overAll := maxForgetting-len(s.forgetting), len(s.channels)+forgettingRoom-maxChannels
	for _, a := range accounts {
		free := slices.DeleteFunc(slices.Clone(a.deleted), func(c *pb.Channel) bool { return c.Suspended || c.KeptUntil > s.round })
		if count := min(max(len(a.deleted)-keptDeleted, overAll), len(free), room); count > 0 {
			all, room, overAll = append(all, free[:count]), room-count, overAll-count
		}
	}
	return all
}

// Forgetting returns the names that their playlist groups must drop, each with a count of ends that its last channel
// stayed below, and any later one reaches. more says that a Forget would find others.
func (m *Machine) Forgetting() (names []*moneyv1.Forgetting, more bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.catalog.forgettingInOrder(), len(m.catalog.surplus()) > 0
}

func (s *catalog) forgettingInOrder() (names []*moneyv1.Forgetting) {
	for _, name := range keys(s.forgetting) {
		names = append(names, &moneyv1.Forgetting{Name: name, Below: s.forgetting[name]})
	}
	return names
}

func (s *catalog) forgetChannels(r *moneyv1.Forget) {
	for _, gone := range r.Gone {
		if s.forgetting[gone.Name] == gone.Below {
			delete(s.forgetting, gone.Name)
		}
	}
	for _, channels := range s.surplus() {
		s.dropRecords(channels)
	}
}

// dropRecords is the first step for some of one account's deleted channels.
func (s *catalog) dropRecords(channels []*pb.Channel) {
	a, dropped := s.accounts[channels[0].Account], map[*pb.Channel]bool{}
	for _, c := range channels {
		dropped[c], s.forgetting[c.Name] = true, c.Ends+a.Ends+1
		s.firstEnds, s.forgottenVersion = max(s.firstEnds, s.forgetting[c.Name]), max(s.forgottenVersion, s.feed.versionOf(c))
		s.feed.drop(c)
		s.countChannel(c, -1)
		delete(s.channels, c.Name)
		delete(s.places, c.Name)
		s.channelNames.Delete(c.Name)
		a.channelNames.Delete(c.Name)
		delete(s.requests, creationsOf(c))
		if s.hooks.Order != nil {
			s.hooks.Order(c.Name, 0, false) // A replayed order would bring the name back to its playlist group.
		}
	}
	isDropped := func(c *pb.Channel) bool { return dropped[c] }
	a.channels, a.deleted = slices.DeleteFunc(a.channels, isDropped), slices.DeleteFunc(a.deleted, isDropped)
}
