package money

import (
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A call that its caller has given up can still arrive, after its repeat and after later changes, and would undo them.
// So a change of settings names the version of its record. Only a caller that still waits can learn a newer one.

// An Unseen refuses a change whose caller has not seen its record's Version. The caller may send it again with that.
type Unseen struct{ Version uint64 }

func (*Unseen) Error() string { return "the record has changed since its caller saw it" }

func (s *state) checkSeen(cmd *moneyv1.Command) error {
	if cmd.Caller == nil || cmd.Caller.Seen == nil {
		return nil
	}
	if version := s.versionSetBy(cmd); version != 0 && version != *cmd.Caller.Seen {
		return &Unseen{version}
	}
	return nil
}

// versionSetBy returns the version of the settings that a command replaces, or 0 if there are none.
func (s *state) versionSetBy(cmd *moneyv1.Command) uint64 {
	if s.format >= version7 && proto.Size(cmd.GetUpdateFund().GetLimits()) > 0 {
		// The fund is not in the feed, but the ids of its changes are kept for ever.
		return 1 + uint64(len(s.transfers[string(inward)+fundScope])/(2*half))
	}
	return s.feed.versionOf(s.setBy(cmd))
}

// setBy returns the record whose settings a command replaces, if it exists. Transfers add up the same in any order.
func (s *state) setBy(cmd *moneyv1.Command) proto.Message {
	var account, channel, engine string
	var key []byte
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_SetRateCap:
		account = c.SetRateCap.Account
	case *moneyv1.Command_UpdateAccount:
		account = c.UpdateAccount.Account
	case *moneyv1.Command_RevokeSigningKey:
		account = c.RevokeSigningKey.Account
	case *moneyv1.Command_ReviewRefunds:
		if s.format >= version7 && c.ReviewRefunds.Trusted != nil {
			account = c.ReviewRefunds.Account
		}
	case *moneyv1.Command_CreateChannel:
		channel = c.CreateChannel.Name
	case *moneyv1.Command_UpdateChannel:
		channel = c.UpdateChannel.Name
	case *moneyv1.Command_ApproveEngine:
		engine = c.ApproveEngine.Id
	case *moneyv1.Command_RetireEngine:
		engine = c.RetireEngine.Id
	case *moneyv1.Command_JoinWorker:
		key = c.JoinWorker.Request.GetWorker()
	case *moneyv1.Command_RetireWorker:
		key = c.RetireWorker.Worker
	}
	if a := s.catalog.accounts[account]; a != nil {
		return a.Account
	}
	if c := s.catalog.channels[channel]; c != nil {
		return c
	}
	if w, err := s.funds.worker(key); err == nil {
		return w.Worker
	}
	return s.membership.engines[engine]
}

// An Edit is a change to the settings of a record that exists. There can be only so many new ones.
type Edit struct {
	// Record names it. Owner names its account or operator, which has so many channels or workers.
	Record, Owner string
	Owned         int
	ByStaff       bool
}

// EditOf returns the zero Edit for any other command.
func (m *Machine) EditOf(cmd *moneyv1.Command) Edit {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if isEnrolment(cmd) {
		return m.enrolmentEdit(cmd)
	}
	edited := m.setBy(cmd)
	// Keys come and go without end, so a new one counts too. The built-in key is made again only after a revocation.
	if key := cmd.GetCreateSigningKey(); key != nil && !key.BuiltIn && m.catalog.accounts[key.Account] != nil {
		edited = m.catalog.accounts[key.Account].Account
	}
	switch record := edited.(type) {
	case *pb.Account:
		a := m.catalog.accounts[record.Name]
		return Edit{a.scope(), a.scope(), len(a.channels), isStaff(cmd.Caller)}
	case *pb.Channel:
		if a, create := m.catalog.accounts[record.Account], cmd.GetCreateChannel(); create == nil || create.Account == a.Name {
			return Edit{"channel " + record.Name, a.scope(), len(a.channels), isStaff(cmd.Caller)}
		}
	case *pb.Worker:
		if o, join := m.funds.operators[record.Operator], cmd.GetJoinWorker(); join == nil || join.Request.GetOperator() == o.Name {
			return Edit{standingOf(record.Key), o.scope(), len(o.workers), isStaff(cmd.Caller)}
		}
	}
	return Edit{}
}

// OnlyRevokesToken reports whether a request, which may be nil, does that and nothing else. It need name no version, since revocations
// add up the same in any order. If it had to, each of many at once would make all the others try again.
func OnlyRevokesToken(r *pb.UpdateChannelRequest) bool {
	return r.GetRevokeToken() != nil && proto.Equal(r, &pb.UpdateChannelRequest{RequestId: r.RequestId, Name: r.Name, AsTenant: r.AsTenant, RevokeToken: r.RevokeToken})
}
