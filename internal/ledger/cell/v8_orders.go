package cell

import (
	"bytes"
	"context"
	"math"

	"google.golang.org/protobuf/proto"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Under version 8 the cell raised a channel's count of ends too. This file is for its logs, and for the time before `upgrade finalize`.

// endsLeap is by how much an order raises that count, so that the money group's own stay below it until the two are merged.
const endsLeap = 1024

// leap takes one whose EndsBefore and Suspended are as the leader's copy of the money group has them, and returns it whole.
func (m *Machine) leap(asked *pb.CellOrder) (*pb.CellOrder, error) {
	s, o := m.state, proto.CloneOf(asked)
	for _, earlier := range s.Orders {
		switch e := earlier.Order; {
		case e.Request.Name != o.Request.Name:
		case bytes.Equal(e.Admin, o.Admin) && proto.Equal(e.Request, o.Request):
			return e, nil
		case e.Ends > o.EndsBefore:
			o.EndsBefore, o.Suspended = e.Ends, o.Suspended || e.Suspended
		}
	}
	// The copy may be behind an order that has been dropped, so each order leaps past all others.
	from := max(o.EndsBefore, s.HighestEnds)
	if len(s.Orders) >= maxHeld || from > math.MaxUint32/2 {
		return nil, errTooManyOrders
	}
	o.Ends, o.Suspended = from+endsLeap, o.Suspended || o.Request.GetSuspended()
	s.Orders, s.HighestEnds = append(s.Orders, &cellv1.Order{Order: o}), o.Ends
	return o, nil
}

// catchUp brings an order's count of ends up to that of the channel's playlist group, which would ignore a lower one.
// If the channel has come from another cell, that cell's orders may have taken its count past any leap from the catalog's.
func (s *Server) catchUp(ctx context.Context, o *pb.CellOrder) error {
	terms := s.Catalog().TermsOf(o.Request.Name)
	o.EndsBefore, o.Suspended = terms.Ends, terms.Suspended
	enforced, isStale := s.Enforced(o.Request.Name)
	for ; isStale; enforced, isStale = s.Enforced(o.Request.Name) {
		if !pace.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
	if enforced.Ends > uint64(o.EndsBefore) {
		o.EndsBefore, o.Suspended = uint32(enforced.Ends), o.Suspended || enforced.Suspended
	}
	return nil
}
