package money

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// A command names an account, an operator or a channel only by its name, which may be another's after a restore.
// So the archive keeps with each decision which one it was about. That is its subject.

// decisionOf returns nil unless a permitted command is a Decision. Its command is left empty, unless another stands for it.
func (s *state) decisionOf(cmd *moneyv1.Command) *moneyv1.Decision {
	switch {
	case cmd.GetConvict() != nil:
		return s.decisionToConvict(cmd.GetConvict().Worker)
	case cmd.Caller == nil, cmd.Caller.Gateway != "", cmd.GetRedeem() != nil, cmd.GetReleaseWithdrawals() != nil, cmd.GetResume() != nil:
		return nil
	case isEnrolment(cmd):
		return s.decisionOfWorker(cmd)
	case cmd.GetApproveEngine() != nil && !cmd.Caller.Admin: // A referee asks at every start.
		return nil
	}
	if a := s.catalog.accounts[s.accountNamed(cmd)]; a != nil {
		return &moneyv1.Decision{Owner: FirstOwner(a.Account), Nonce: a.Nonce, Creations: s.creationsAfter(cmd), ReplacedKey: s.keyReplacedBy(cmd)}
	}
	if o := s.funds.operators[operatorNamed(cmd)]; o != nil {
		return &moneyv1.Decision{Owner: o.firstKey(), ReplacedKey: s.keyReplacedBy(cmd)}
	}
	return &moneyv1.Decision{}
}

// CommandOf decodes a decision's command.
func CommandOf(d *moneyv1.Decision) *moneyv1.Command {
	cmd := &moneyv1.Command{}
	if err := proto.Unmarshal(d.Command, cmd); err != nil {
		panic(err) // A machine has applied it.
	}
	return cmd
}

func operatorNamed(cmd *moneyv1.Command) string {
	return cmp.Or(
		cmd.GetFundOperator().GetOperator(), cmd.GetWithdrawEarnings().GetOperator(),
		cmd.GetSetOperatorKey().GetOperator(), cmd.GetCancelWithdrawal().GetOperator(), cmd.GetSetOperatorCells().GetOperator(),
	)
}

// ChannelNamed returns "" unless a command creates or changes a channel.
func ChannelNamed(cmd *moneyv1.Command) string {
	return cmp.Or(cmd.GetCreateChannel().GetName(), cmd.GetUpdateChannel().GetName())
}

// accountNamed returns the account that a command needs, if any.
func (s *state) accountNamed(cmd *moneyv1.Command) string {
	return cmp.Or(
		cmd.GetFundAccount().GetAccount(), cmd.GetWithdrawFunds().GetAccount(), cmd.GetReviewRefunds().GetAccount(),
		cmd.GetSetRateCap().GetAccount(), cmd.GetUpdateAccount().GetAccount(), cmd.GetCancelWithdrawal().GetAccount(),
		cmd.GetCreateSigningKey().GetAccount(), cmd.GetRevokeSigningKey().GetAccount(),
		cmd.GetCreateChannel().GetAccount(), s.catalog.channels[cmd.GetUpdateChannel().GetName()].GetAccount(),
	)
}

// keyReplacedBy returns nil unless a command sets an owner's key, an operator's or a stream key.
func (s *state) keyReplacedBy(cmd *moneyv1.Command) []byte {
	if r := cmd.GetUpdateAccount(); len(r.GetNewOwner()) > 0 && s.catalog.accounts[r.Account] != nil {
		return s.catalog.accounts[r.Account].Owner
	}
	if o := s.funds.operators[cmd.GetSetOperatorKey().GetOperator()]; o != nil {
		return o.Key
	}
	if r := cmd.GetUpdateChannel(); len(r.GetStreamKeyHash()) > 0 {
		return s.catalog.channels[r.Name].GetStreamKeyHash()
	}
	return nil
}

// HasKeyReplacedBy reports whether a key that a left-out decision replaced still works here.
func (m *Machine) HasKeyReplacedBy(d *moneyv1.Decision) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(d.ReplacedKey) > 0 && bytes.Equal(m.keyReplacedBy(CommandOf(d)), d.ReplacedKey)
}

// creations returns the ids of the channels that have had a name, oldest first, and last this one's.
func (s *common) creations(c *pb.Channel) (ids []uint64) {
	for keyHash := range slices.Chunk(s.requests[creationsOf(c)], len(proof.Hash{})) {
		ids = append(ids, creationID(keyHash))
	}
	if len(ids) == 0 {
		return []uint64{0} // It is from before they were remembered.
	}
	return ids
}

// creationsAfter returns those of a command's channel, as they will be once it is applied.
func (s *state) creationsAfter(cmd *moneyv1.Command) (ids []uint64) {
	c := s.catalog.channels[ChannelNamed(cmd)]
	if c != nil {
		ids = s.creations(c)
	}
	if c == nil || c.Deleted {
		ids = append(ids, CreatedBy(cmd)...)
	}
	return ids
}

// CreatedBy returns the id of the channel that a command creates, or none.
func CreatedBy(cmd *moneyv1.Command) []uint64 {
	if c := cmd.GetCreateChannel(); c != nil {
		return []uint64{creationID(c.StreamKeyHash)}
	}
	return nil
}

func newestOf(creations []uint64) uint64 { return creations[len(creations)-1] }

// MayShareSubject is false for two decisions about one name that are known to be about different things.
func MayShareSubject(a, b *moneyv1.Decision) bool {
	if len(a.Creations) > 0 && len(b.Creations) > 0 {
		return newestOf(a.Creations) == newestOf(b.Creations)
	}
	return isOwner(a.Owner, a.Nonce, b)
}

func isOwner(first, nonce []byte, d *moneyv1.Decision) bool {
	return bytes.Equal(first, d.Owner) || len(nonce) > 0 && bytes.Equal(nonce, d.Nonce)
}

// A Presence says what a ledger has of a decision's subject.
type Presence int

const (
	// Present is also for a decision that has no subject.
	Present Presence = iota
	// Missing is a subject that the ledger has never had, and whose name is free for it.
	Missing
	// Deleted is a channel that the ledger has had.
	Deleted
	// NameTaken is a subject that the ledger has never had, and whose name is another's.
	NameTaken
	// Unidentified is for a decision that does not say which channel it was about. The ledger has one of that name and account.
	Unidentified
)

// Presence looks for a decision's subject.
func (m *Machine) Presence(d *moneyv1.Decision) Presence {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.presence(d, CommandOf(d))
}

func (s *state) presence(d *moneyv1.Decision, cmd *moneyv1.Command) Presence {
	name := ChannelNamed(cmd)
	if owner := s.ownerPresence(d, cmd); name == "" || owner != Present {
		return owner
	}
	c := s.catalog.channels[name]
	switch {
	case c == nil, c.Deleted && len(d.Creations) == 0:
		return Missing
	case len(d.Creations) == 0:
		return Unidentified
	}
	switch had, id := s.creations(c), newestOf(d.Creations); {
	case id == newestOf(had) && !c.Deleted:
		return Present
	case slices.Contains(had, id):
		return Deleted
	case c.Deleted:
		return Missing
	}
	return NameTaken
}

// ownerPresence is that of the account or the operator that a decision names.
func (s *state) ownerPresence(d *moneyv1.Decision, cmd *moneyv1.Command) Presence {
	accountName, operatorName := s.accountNamed(cmd), operatorNamed(cmd)
	switch a, o := s.catalog.accounts[accountName], s.funds.operators[operatorName]; {
	case a != nil && !isOwner(FirstOwner(a.Account), a.Nonce, d), o != nil && !bytes.Equal(o.firstKey(), d.Owner):
		return NameTaken
	case a == nil && accountName != "", o == nil && operatorName != "":
		return Missing
	}
	return Present
}

// DeletionImpliedBy returns that of a channel which lives here, if a decision was about a later one of its name. Otherwise it returns nil.
func (m *Machine) DeletionImpliedBy(d *moneyv1.Decision) *moneyv1.Decision {
	m.mu.RLock()
	defer m.mu.RUnlock()
	cmd := CommandOf(d)
	c := m.catalog.channels[ChannelNamed(cmd)]
	if c == nil || m.presence(d, cmd) != NameTaken || !slices.Contains(d.Creations, newestOf(m.creations(c))) {
		return nil
	}
	deletion := &moneyv1.Command{Change: &moneyv1.Command_UpdateChannel{UpdateChannel: &pb.UpdateChannelRequest{Name: c.Name, Delete: true}}}
	return &moneyv1.Decision{Command: encode(deletion), Owner: d.Owner, Nonce: d.Nonce, Creations: m.creations(c)}
}

// AccountNeededBy returns the command that creates a decision's account, if the ledger lacks that. Otherwise it returns nil.
func (m *Machine) AccountNeededBy(d *moneyv1.Decision) *moneyv1.Command {
	m.mu.RLock()
	defer m.mu.RUnlock()
	name := m.accountNamed(CommandOf(d))
	if name == "" || m.catalog.accounts[name] != nil {
		return nil
	}
	return &moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &pb.CreateAccountRequest{Name: name, Owner: d.Owner, Nonce: d.Nonce}}}
}
