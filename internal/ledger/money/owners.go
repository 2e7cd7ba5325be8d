package money

import (
	"bytes"
	"cmp"
	"slices"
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
	if err := cmp.Or(s.checkNewKey("owner", r.NewOwner), checkReason(r.Reason)); err != nil {
		return err
	}
	switch {
	case r.Delete || r.Suspended != nil || r.Limits != nil || r.OnDemandDefault != nil:
		return Refuse(Invalid, "a change of owner must be a request of its own")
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

func checkReason(reason string) error {
	if strings.TrimSpace(reason) == "" || len(reason) > maxReasonBytes || strings.ContainsFunc(reason, unicode.IsControl) {
		return Refuse(Invalid, "a change of owner needs a reason: one line of at most %d bytes", maxReasonBytes)
	}
	return nil
}

func isAmong(former []*pb.FormerOwner, key []byte) bool {
	return slices.ContainsFunc(former, func(o *pb.FormerOwner) bool { return bytes.Equal(o.Key, key) })
}

// firstKey tells an operator from another of its name, after a restore.
func (o *operator) firstKey() []byte {
	if len(o.FormerKeys) > 0 {
		return o.FormerKeys[0].Key
	}
	return o.Key
}

// setOperatorKey leaves the workers as they are, since they consent to an operator's name.
// It refuses a former key, so a late copy of a request cannot undo a later one.
func (s *funds) setOperatorKey(caller *moneyv1.Caller, r *pb.SetOperatorKeyRequest) (*pb.Operator, error) {
	if err := cmp.Or(s.checkNewKey("operator", r.Key), checkReason(r.Reason)); err != nil {
		return nil, err
	}
	o := s.operators[r.Operator]
	switch {
	case bytes.Equal(o.Key, r.Key):
		return o.Operator, nil
	case isAmong(o.FormerKeys, r.Key):
		return nil, Refuse(Unmet, "operator %q has had this key before, and it was replaced; make another with `tombola key new`", o.Name)
	case len(o.FormerKeys) == maxFormerOwners:
		return nil, Refuse(Full, "operator %q has changed its key %d times, which is the limit; withdraw its money, and create another", o.Name, maxFormerOwners)
	}
	o.FormerKeys = append(o.FormerKeys, &pb.FormerOwner{Key: o.Key, ReplacedUnixMs: s.now, ReplacedBy: caller.GetKey(), Reason: r.Reason})
	o.Key = r.Key
	return o.Operator, nil
}
