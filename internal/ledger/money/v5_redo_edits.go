package money

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *state) redoEdit(c *pb.Change, e *pb.Change_Edit) (err error) {
	for _, field := range e.Fields {
		if !isSetting(recordOf(e), field) {
			return Refuse(Invalid, "%.80q is no setting that this build knows", field)
		}
	}
	// The count of ends only ever rises, whatever came later.
	var ends uint32
	if slices.Contains(e.Fields, "ends") {
		ends = 1
	}
	fields := slices.DeleteFunc(slices.Clone(e.Fields), func(field string) bool {
		return field == "ends" || s.superseded(settingOf(e, field), c)
	})
	set := func(record proto.Message) {
		for _, field := range fields {
			copyField(record, recordOf(e), field)
		}
	}
	switch record := e.Record.(type) {
	case *pb.Change_Edit_Account:
		var a *account
		if a, err = s.catalog.accountFor(redoer, record.Account.Name, ownerOrAdmin); err == nil {
			set(a.Account)
			a.Ends += ends
			s.catalog.orderChannels(a)
			s.feed.touch(a.Account)
		}
	case *pb.Change_Edit_Engine:
		id := record.Engine.Id
		if err = CheckName("engine", id); err == nil {
			s.membership.engines[id] = cmp.Or(s.membership.engines[id], &pb.Engine{Id: id})
			set(s.membership.engines[id])
			s.feed.touch(s.membership.engines[id])
		}
	default:
		err = s.redoChannelEdit(e, func(channel *pb.Channel) {
			set(channel)
			channel.Ends += ends
		})
	}
	if err == nil {
		for _, field := range fields {
			s.claim(settingOf(e, field), c)
		}
	}
	return err
}

func (s *state) redoChannelEdit(e *pb.Change_Edit, set func(*pb.Channel)) error {
	logged := e.GetChannel()
	old := s.catalog.channels[logged.GetName()]
	// Another account can have had the name only once it was forgotten.
	forgotten := e.Created && old.GetDeleted() && old.Account != logged.GetAccount()
	switch {
	case old == nil && e.Created, forgotten:
		_, err := s.catalog.accountFor(redoer, logged.GetAccount(), ownerOrAdmin)
		if err = cmp.Or(err, CheckName("channel", logged.GetName())); err == nil {
			err = checkChannel(logged)
		}
		if err == nil && forgotten {
			s.catalog.dropRecords([]*pb.Channel{old})
		}
		if err == nil {
			s.catalog.addChannel(logged)
			s.feed.touch(logged)
		}
		return err
	case old == nil:
		return errNoChannel(logged.GetName())
	case old.Account != logged.Account:
		return Refuse(Taken, "channel %q is now another account's", old.Name)
	}
	changed := proto.CloneOf(old)
	set(changed)
	if err := checkChannel(changed); err != nil {
		return err
	}
	s.catalog.replaceChannel(old, changed)
	return nil
}

// redoChannelUpdate is for a line from before version 5. Those logs have no creations, and name no account.
func (s *state) redoChannelUpdate(c *pb.Change, r *pb.UpdateChannelRequest) error {
	e := editOfChannelUpdate(r)
	if s.superseded(settingOf(e, "delegation"), c) {
		return nil // Only a creation sets that, so the channel of this name is another.
	}
	e.GetChannel().Account = s.catalog.channels[r.Name].GetAccount()
	return s.redoEdit(c, e)
}
