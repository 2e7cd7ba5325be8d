package money

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidwall/btree"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxAccounts = 1_000_000
	// maxFunded bounds all money ever brought in, and so every balance. Lifetime totals also
	// count refunds, but no more is refunded than is burnt. So no sum of money can overflow.
	maxFunded = 1 << 62
	// maxWithdrawals is how many can wait at once, for one account or operator.
	maxWithdrawals = 64
	maxNonce       = 32
	accountScope   = "account "
)

type account struct {
	*pb.Account
	// deleted has those of the channels that are, in the order of their last changes.
	channels, deleted []*pb.Channel
	channelNames      btree.Set[string]
	// inOtherCells counts those that are not, in each cell but 0.
	inOtherCells map[uint32]int
	withdrawals  int
	// restreamBytes adds up its channels'.
	restreamBytes int
	// awaitingCharge is the part of Paid that is neither charged nor refunded yet.
	awaitingCharge uint64
	// unpaid holds the orders that make up Arrears, oldest first.
	unpaid []*moneyv1.UnpaidOrder
	// slatePictures has the keyframes that its channels name, by their hashes.
	slatePictures map[proof.Hash][]byte
}

func (s *catalog) addAccount(record *pb.Account) {
	s.accounts[record.Name] = &account{Account: record}
	s.accountNames.Insert(record.Name)
}

func (a *account) scope() string { return accountScope + a.Name }

func (s *catalog) createAccount(r *pb.CreateAccountRequest) (*pb.Account, error) {
	if err := cmp.Or(CheckName("account", r.Name), s.checkNewKey("owner", r.Owner)); err != nil {
		return nil, err
	}
	switch a := s.accounts[r.Name]; {
	case len(r.Nonce) > maxNonce:
		return nil, Refuse(Invalid, "the nonce has %d bytes; the most is %d", len(r.Nonce), maxNonce)
	case a != nil && a.Deleted && s.upgraded:
		// Its tokens, totals and channels' usage would all pass to whoever had the name next.
		return nil, Refuse(Taken, "account %q was deleted, and a name is never used again; choose another", r.Name)
	case a != nil && len(r.Nonce) > 0 && !bytes.Equal(a.Nonce, r.Nonce):
		return nil, Refuse(Taken, "account %q exists; choose another name", r.Name)
	case a != nil && bytes.Equal(a.Owner, r.Owner):
		if a.Deleted {
			a.Deleted, a.RateCap = false, cmp.Or(r.RateCap, uint32(ticket.DefaultRateCap))
			s.feed.touch(a.Account)
		}
		return a.Account, nil
	case a != nil:
		return nil, Refuse(Taken, "account %q exists, with another owner; choose another name", r.Name)
	case len(s.accounts) >= maxAccounts:
		return nil, Refuse(Full, "the ledger has its limit of %d accounts", maxAccounts)
	}
	a := &pb.Account{Name: r.Name, Owner: r.Owner, Nonce: r.Nonce, RateCap: cmp.Or(r.RateCap, uint32(ticket.DefaultRateCap))}
	s.addAccount(a)
	s.feed.touch(a)
	s.countChange(inLogs4And5)
	return a, nil
}

func (s *catalog) setRateCap(caller *moneyv1.Caller, r *pb.SetRateCapRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	return a.Account, s.once(caller, a.scope(), r, func() error {
		a.RateCap = cmp.Or(r.RateCap, uint32(ticket.DefaultRateCap))
		s.standbyReviews.add(a)
		s.feed.touch(a.Account)
		return nil
	})
}

func (s *catalog) updateAccount(caller *moneyv1.Caller, r *pb.UpdateAccountRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	return a.Account, s.once(caller, a.scope(), r, func() error {
		if len(r.NewOwner) > 0 {
			return s.changeOwner(caller, a, r)
		}
		if r.Delete && slices.ContainsFunc(a.channels, func(c *pb.Channel) bool { return !c.Deleted }) {
			return Refuse(Unmet, "account %q still has channels; delete them first", a.Name)
		}
		if left := a.Deposit + a.Reserve + a.Escrow; r.Delete && left > 0 {
			return Refuse(Unmet, "account %q still has %d, of which %d is in escrow; withdraw it all first", a.Name, left, a.Escrow)
		}
		if r.Delete && !a.Deleted && a.Arrears > 0 {
			return Refuse(Unmet, "account %q still owes its workers %d; fund it, or pay that with `tombola fund approve`, first", a.Name, a.Arrears)
		}
		if a.Deleted = a.Deleted || r.Delete; r.Suspended != nil {
			was := a.Suspended
			a.Suspended = *r.Suspended
			s.dateSuspension(a.Account, was)
		}
		if r.GetSuspended() && s.upgraded {
			a.Ends++
		}
		if r.Limits != nil {
			a.Limits = cmp.Or(a.Limits, &pb.Limits{})
			setLimits(a.Limits, r.Limits, nil)
		}
		if r.Limits != nil && s.since(version7) {
			a.OwnLimits = cmp.Or(a.OwnLimits, &pb.Limits{})
			setLimits(a.OwnLimits, r.Limits, nil)
		}
		if r.OnDemandDefault != nil {
			a.OnDemandDefault = *r.OnDemandDefault
		}
		s.orderChannels(a)
		s.countChange(inLogs4)
		s.feed.touch(a.Account)
		return nil
	})
}

// IsForOwner reports whether a request asks only for what an account's owner may change. The rest takes the admin's key.
func IsForOwner(r *pb.UpdateAccountRequest) bool {
	return r.OnDemandDefault != nil && proto.Equal(r, &pb.UpdateAccountRequest{RequestId: r.RequestId, Account: r.Account, OnDemandDefault: r.OnDemandDefault})
}

// applyDefaults gives a channel that is being created the settings that its request leaves to its account.
func (a *account) applyDefaults(c *pb.Channel) {
	if settings := cmp.Or(c.Settings, &pb.ChannelSettings{}); a.OnDemandDefault && settings.OnDemand == nil {
		settings.OnDemand, c.Settings = new(true), settings
	}
}

func (s *catalog) accountFor(caller *moneyv1.Caller, name string, who access) (*account, error) {
	a := s.accounts[name]
	switch {
	case a == nil:
		return nil, Refuse(Unknown, "there is no account %.80q", name)
	case !who.allows(caller, a.Owner):
		return nil, Refuse(Denied, "this key does not own account %q; use its owner's key", name)
	}
	return a, nil
}

// checkOpen is like accountFor, but refuses a deleted account. Its owner can still see that, and withdraw a late refund.
func (s *catalog) checkOpen(caller *moneyv1.Caller, name string, who access) error {
	a, err := s.accountFor(caller, name, who)
	if err == nil && a.Deleted {
		return Refuse(Unknown, "account %q is deleted", name)
	}
	return err
}
