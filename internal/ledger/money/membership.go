package money

import (
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// The membership has what the network's staff run: gateways, ingest processes, approved engines and revoked keys.
// It knows of no customer and no money.
type membership struct {
	*common
	gateways map[string]*gateway
	// present names the gateways that are not absent, in order.
	present []string
	revoked map[holder]*pb.Holder
	engines map[string]*pb.Engine
	// ingests holds records that never change in place.
	ingests map[string]*pb.Ingest
	// callers is as in a Snapshot, and never changes in place.
	callers []*pb.Holder
	// witnesses has a cell's list once a gateway of that has read a ledger of version 8. Their slices never change in place.
	witnesses map[uint32]*pb.Witnesses
	cells     map[uint32]*pb.Cell
	// enrolmentTokens has the oldest first.
	enrolmentTokens []*pb.EnrolmentToken
}

func newMembership(c *common) *membership {
	return &membership{
		common: c, gateways: map[string]*gateway{}, revoked: map[holder]*pb.Holder{}, engines: map[string]*pb.Engine{}, ingests: map[string]*pb.Ingest{},
		witnesses: map[uint32]*pb.Witnesses{}, cells: map[uint32]*pb.Cell{},
	}
}
