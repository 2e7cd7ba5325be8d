package money

import (
	"github.com/tidwall/btree"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
)

// The catalog has the customers: their accounts, owners and signing keys, and their channels with all settings and limits.
// It moves no money, and knows of no node.
type catalog struct {
	*common
	accounts map[string]*account
	channels map[string]*pb.Channel
	// These put those two in order, so that a page of a list costs no more than its records.
	accountNames, channelNames btree.Set[string]
	// places has each channel's index in its account's list, or a higher one if earlier channels have left that since.
	places map[string]int
	// importedKeys has the channels that have an imported stream key, by its hash.
	importedKeys map[string]*pb.Channel
	// channelsIn counts those that are not deleted, by cell. moving has those whose moves have not ended.
	channelsIn map[uint32]int
	moving     map[string]*pb.Channel
	// recordingStore is nil until a recorder has named one, and never changes in place.
	recordingStore *moneyv1.RecordingStore
	takedowns      takedowns.Log

	// These are as in a Snapshot.
	forgetting       map[string]uint32
	firstEnds        uint32
	forgottenVersion uint64
}

func newCatalog(c *common) *catalog {
	return &catalog{
		common: c, accounts: map[string]*account{}, channels: map[string]*pb.Channel{}, importedKeys: map[string]*pb.Channel{}, forgetting: map[string]uint32{},
		places: map[string]int{}, channelsIn: map[uint32]int{}, moving: map[string]*pb.Channel{},
	}
}

// placeOf returns a channel's index in its account's list, without a search of all of that.
func (s *catalog) placeOf(c *pb.Channel) int {
	list := s.accounts[c.Account].channels
	i := min(s.places[c.Name], len(list)-1)
	for list[i] != c {
		i--
	}
	s.places[c.Name] = i
	return i
}
