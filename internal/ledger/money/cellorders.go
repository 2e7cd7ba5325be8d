package money

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// Only the catalog counts a channel's ends. While the money group is silent, a cell takes staff's orders to end or suspend one, and
// reports them later. The catalog names its last ends, so that a playlist group or a gateway which has carried one out does not do so
// again. See journal/decisions/ledger/one-writer-of-ends.md.

// keptEnds is for each channel. An order that has been pushed out by then may end a second broadcast.
const keptEnds = 16

// OrderID names a request, whichever group takes it. It is never 0.
func OrderID(callerKey []byte, r *pb.UpdateChannelRequest) uint64 {
	sum := proof.Sum(slices.Concat(callerKey, fingerprint(r)))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// countEnd changes a record that is not in the catalog yet.
func (s *catalog) countEnd(caller *moneyv1.Caller, changed *pb.Channel, r *pb.UpdateChannelRequest) {
	if changed.Ends++; s.since(version5) && s.hooks.Ending != nil {
		s.hooks.Ending(changed.Name)
	}
	if s.since(version.V9) {
		end := &pb.CountedEnd{OrderId: OrderID(caller.GetKey(), r), Ends: changed.Ends + s.accounts[changed.Account].Ends, UnixMs: s.now}
		changed.CountedEnds = append(slices.Clip(changed.CountedEnds[max(len(changed.CountedEnds)+1-keptEnds, 0):]), end)
	}
}

// CellOrderCommand returns the one that takes an order from a cell's report. It acts as the admin who gave that.
func CellOrderCommand(o *pb.CellOrder, activeVersion uint32) *moneyv1.Command {
	cmd := &moneyv1.Command{Caller: &moneyv1.Caller{Key: o.Admin, Admin: true}, Change: &moneyv1.Command_UpdateChannel{UpdateChannel: o.Request}}
	if o.Id == 0 {
		cmd.CellEnds = &moneyv1.CellEnds{Before: o.EndsBefore, After: o.Ends}
	} else if activeVersion >= version.V9 { // A restore can take the version back, and the order is then an ordinary request.
		cmd.CellOrderUnixMs = max(o.UnixMs, 1)
	}
	return cmd
}

func isCellOrder(cmd *moneyv1.Command) bool { return cmd.CellEnds != nil || cmd.CellOrderUnixMs != 0 }

// changeChannel applies an UpdateChannel, which may be a cell's order.
func (s *catalog) changeChannel(cmd *moneyv1.Command) (*pb.Channel, error) {
	switch r := cmd.GetUpdateChannel(); {
	case cmd.CellEnds != nil:
		return s.mergeLeap(cmd.Caller, r, cmd.CellEnds), nil
	case cmd.CellOrderUnixMs != 0:
		return s.takeCellOrder(cmd.Caller, r, cmd.CellOrderUnixMs), nil
	default:
		return s.updateChannel(cmd.Caller, r)
	}
}

// takeCellOrder may be given an order again, or one whose request has also come here directly. Either counts once, with the earlier date.
func (s *catalog) takeCellOrder(admin *moneyv1.Caller, r *pb.UpdateChannelRequest, unixMs int64) *pb.Channel {
	c, id := s.channels[r.Name], OrderID(admin.GetKey(), r)
	changed, isNew := proto.CloneOf(c), false
	err := s.once(admin, s.accounts[c.Account].scope(), r, func() error { isNew = true; return nil })
	// An error says that its request_id was another request's. The cell has enforced it all the same.
	if (isNew || err != nil) && len(datesOfOrder(c, id)) == 0 {
		changed.Suspended = c.Suspended || r.GetSuspended()
		s.noteModeration(admin, changed, r)
		s.countEnd(admin, changed, r)
	}
	for _, date := range datesOfOrder(changed, id) {
		*date = min(*date, unixMs)
	}
	if !proto.Equal(c, changed) {
		s.replaceChannel(c, changed)
	}
	return s.channels[r.Name]
}

// datesOfOrder returns those that a channel's record has. It remembers an order for longer than a busy account's requests do.
func datesOfOrder(c *pb.Channel, id uint64) (dates []*int64) {
	for _, end := range c.CountedEnds {
		if end.OrderId == id {
			dates = append(dates, &end.UnixMs)
		}
	}
	for _, m := range c.Moderations {
		if m.OrderId == id {
			dates = append(dates, &m.UnixMs)
		}
	}
	return dates
}
