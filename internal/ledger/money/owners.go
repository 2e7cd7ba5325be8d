package money

import (
	"bytes"
	"strings"
	"unicode"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// An account keeps all of its former owners, and gateways get its record at every change of a balance.
const maxFormerOwners, maxReasonBytes = 64, 200

// FirstOwner returns the key that an account was created with. With its nonce, that tells it from another account of its name.
func FirstOwner(a *pb.Account) []byte {
	if len(a.FormerOwners) > 0 {
		return a.FormerOwners[0].Key
	}
	return a.Owner
}

// changeOwner leaves the account's channels as they are, since a channel's certificate is part of every proof that viewers hold.
func (s *catalog) changeOwner(caller *moneyv1.Caller, a *account, r *pb.UpdateAccountRequest) error {
	if err := s.checkNewKey("owner", r.NewOwner); err != nil {
		return err
	}
	switch {
	case r.Delete || r.Suspended != nil || r.Limits != nil:
		return Refuse(Invalid, "a change of owner must be a request of its own")
	case strings.TrimSpace(r.Reason) == "" || len(r.Reason) > maxReasonBytes || strings.ContainsFunc(r.Reason, unicode.IsControl):
		return Refuse(Invalid, "a change of owner needs a reason: one line of at most %d bytes", maxReasonBytes)
	case bytes.Equal(a.Owner, r.NewOwner):
		return nil
	case len(a.FormerOwners) == maxFormerOwners:
		return Refuse(Full, "account %q has changed its owner %d times, which is the limit; withdraw its money, and create another", a.Name, maxFormerOwners)
	}
	a.FormerOwners = append(a.FormerOwners, &pb.FormerOwner{Key: a.Owner, ReplacedUnixMs: s.now, ReplacedBy: caller.GetKey(), Reason: r.Reason})
	a.Owner = r.NewOwner
	s.feed.touch(a.Account)
	return nil
}
