package money_test

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/restore"
)

// This file has a chronicle change who may broadcast, watch and withdraw, and holds each restore's report against the ledger that it gives.

// ownerOf is whoever owns an account now.
func (c *chronicle) ownerOf(account string) *moneyv1.Caller {
	return &moneyv1.Caller{Key: c.account(account).Owner}
}

func (c *chronicle) changeAccess() {
	dice, a := c.dice, pick(c.dice, c.inspect().Accounts...)
	by, update := pick(dice, admin, c.ownerOf(a.Name)), &pb.UpdateChannelRequest{RequestId: c.id(), Name: a.Name + pick(dice, "-a", "-b")}
	switch n := dice.IntN(12); {
	case n < 1:
		c.setOwner(a.Name, c.id())
	case n < 2 && len(a.SigningKeys) > 0:
		c.must(by, &pb.RevokeSigningKeyRequest{RequestId: c.id(), Account: a.Name, Id: a.SigningKeys[0].Id})
	case n < 2:
		c.must(by, &pb.CreateSigningKeyRequest{RequestId: c.id(), Account: a.Name, Name: "backend"})
	case n < 3:
		c.do(admin, pick(dice, &pb.UpdateFundRequest{RequestId: c.id(), Add: 5000}, &pb.UpdateFundRequest{RequestId: c.id(), Withdraw: 3000}))
	case c.channel(update.Name) == nil || c.channel(update.Name).Deleted:
		c.do(by, &pb.Channel{Name: update.Name, Account: a.Name, StreamKeyHash: key(c.id()), Settings: pick(dice, nil, policy(true), keptFor(7))})
	case n < 5:
		update.Delete = true
		c.do(by, update)
	default:
		update.StreamKeyHash, update.Suspended = pick(dice, nil, key(c.id())), pick(dice, nil, nil, new(true), new(false))
		update.Settings = pick(dice, nil, policy(true), policy(false), keptFor(0), keptFor(1))
		c.do(by, update)
	}
}

// idOf tells a decision about access from all others. It is empty for any other command.
func idOf(cmd *moneyv1.Command) string {
	return cmp.Or(cmd.GetUpdateChannel().GetRequestId(), cmd.GetUpdateAccount().GetRequestId(), cmd.GetRevokeSigningKey().GetRequestId(),
		string(cmd.GetCreateChannel().GetStreamKeyHash()))
}

// living returns the very channel that a step was about, or nil if the ledger lacks it or has deleted it.
func (c *chronicle) living(was *pb.Channel) *pb.Channel {
	if now := c.channel(was.GetName()); now != nil && now.CreationId == was.CreationId && !now.Deleted {
		return now
	}
	return nil
}

// checkReport is given the channels from just before the restore.
func (c *chronicle) checkReport(out *restore.Outcome, before []*pb.Channel, left []*step) {
	steps, reported := map[string]*step{}, map[string]bool{"": true}
	for _, line := range slices.Concat(out.Carried, out.Waiting, out.EnterAgain, out.Doubtful, out.Namesakes, out.Superseded) {
		reported[idOf(commandIn(c, line))] = true
	}
	for _, s := range left {
		steps[idOf(s.accepted)] = s
		r := s.accepted.GetUpdateChannel()
		isEmpty := r != nil && proto.Equal(r, &pb.UpdateChannelRequest{RequestId: r.RequestId, Name: r.Name})
		require.True(c, reported[idOf(s.accepted)] || isEmpty, "the report lacks %v", s.accepted)
		c.checkShutOut(s, out)
	}
	for _, line := range out.Carried {
		if cmd := commandIn(c, line); idOf(cmd) != "" {
			c.checkHolds(cmd, steps[idOf(cmd)], out)
		}
	}
	for _, was := range before {
		require.True(c, was.Deleted || c.living(was) != nil || c.wasEverDeleted(was), "nobody had deleted %s", was.Name)
	}
	for _, s := range c.steps {
		if s.channel != nil {
			retention := c.retention(s.channel)
			require.True(c, retention.Days == 0 && retention.State != pb.GetRetentionResponse_STATE_DELETED, "video is erased before the release")
		}
	}
	for _, line := range out.EnterAgain {
		cmd := commandIn(c, line)
		if r := cmd.GetUpdateChannel(); r != nil && r.Suspended == nil {
			now := c.channel(r.Name)
			require.True(c, now == nil || now.Deleted || c.living(steps[idOf(cmd)].channel) != nil, "staff would enter this for a namesake: %s", line)
		}
	}
	for list, lines := range map[string][]string{"carried": out.Carried, "doubtful": out.Doubtful, "of namesakes": out.Namesakes, "superseded": out.Superseded} {
		c.tally["lines "+list] += len(lines)
	}
}

func (c *chronicle) wasEverDeleted(was *pb.Channel) bool {
	for _, s := range c.steps {
		if s.channel.GetDeleted() && s.channel.CreationId == was.CreationId {
			return true
		}
	}
	return false
}

// checkShutOut requires whoever a left-out step shut out of a living channel or an account to be so still, in whichever list the step is.
func (c *chronicle) checkShutOut(s *step, out *restore.Outcome) {
	if r, now := s.accepted.GetUpdateChannel(), c.living(s.channel); r != nil && now != nil {
		require.False(c, r.Settings.GetPrivate() && !now.Settings.GetPrivate(), "a private channel is public: %v", r)
		require.False(c, r.GetSuspended() && !now.Suspended, "a suspension was lifted: %v", r)
		require.False(c, len(r.StreamKeyHash) > 0 && bytes.Equal(now.StreamKeyHash, s.replacedKey), "a replaced stream key works: %v", r)
		require.False(c, r.Delete && !strings.Contains(strings.Join(out.Doubtful, ""), `"`+r.RequestId+`"`), "a deleted channel is back: %v", r)
	}
	for _, a := range c.inspect().Accounts {
		require.False(c, bytes.Equal(a.Owner, s.replacedKey), "a replaced key owns %s", a.Name)
		for _, k := range a.SigningKeys {
			require.NotEqual(c, s.accepted.GetRevokeSigningKey().GetId(), k.Id, "a revoked signing key works")
		}
	}
}

// checkHolds is for a line that is reported as carried over. checkShutOut covers the kinds that are not here.
func (c *chronicle) checkHolds(cmd *moneyv1.Command, s *step, out *restore.Outcome) {
	isSetLater := func(key []byte) bool {
		for later := range c.at.lineage() {
			isLater := cmp.Or(cmp.Compare(later.life, s.life), cmp.Compare(later.count, s.count)) >= 0
			if isLater && (bytes.Equal(later.channel.GetStreamKeyHash(), key) || bytes.Equal(later.accepted.GetUpdateAccount().GetNewOwner(), key)) {
				return true
			}
		}
		return false
	}
	switch now, account := c.living(s.channel), cmd.GetUpdateAccount(); {
	case account.GetSuspended():
		require.True(c, c.account(account.Account).Suspended)
	case account != nil:
		require.True(c, isSetLater(c.account(account.Account).Owner), "%v", cmd)
	case cmd.GetUpdateChannel().GetSuspended():
		require.True(c, c.channel(s.channel.Name).GetSuspended(), "%v", cmd)
	case cmd.GetUpdateChannel().GetDelete():
		require.Nil(c, now)
	case s.channel != nil && now == nil:
		require.True(c, c.wasEverDeleted(s.channel), "the ledger lacks the channel of %v", cmd)
	case len(cmd.GetUpdateChannel().GetStreamKeyHash()) > 0:
		require.True(c, isSetLater(now.StreamKeyHash) || slices.Contains(out.Keyless, now.Name), "%v", cmd)
	}
}
