package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func (s *service) CreateAccount(ctx context.Context, r *pb.CreateAccountRequest) (*pb.Account, error) {
	return change[*pb.Account](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: r}})
}

func (s *service) FundAccount(ctx context.Context, r *pb.FundAccountRequest) (*pb.Account, error) {
	return change[*pb.Account](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_FundAccount{FundAccount: r}})
}

func (s *service) SetRateCap(ctx context.Context, r *pb.SetRateCapRequest) (*pb.Account, error) {
	a, err := change[*pb.Account](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_SetRateCap{SetRateCap: r}})
	if err == nil {
		err = s.awaitAccountsLeases(ctx, r.Account)
	}
	return a, err
}

func (s *service) GetAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.Account, error) {
	return current(ctx, s, func() (*pb.Account, error) { return s.machine.Account(callerOf(ctx), r.Account) })
}

func (s *service) UpdateAccount(ctx context.Context, r *pb.UpdateAccountRequest) (*pb.Account, error) {
	if !callerOf(ctx).GetAdmin() && !money.IsForOwner(r) {
		return nil, money.Refuse(money.Denied, "an account's owner may change only its default for on_demand; the rest needs the admin key")
	}
	a, err := change[*pb.Account](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_UpdateAccount{UpdateAccount: r}})
	if err == nil && r.Suspended != nil {
		err = cmp.Or(s.awaitControls(ctx, s.machine.CellsOfAccount(r.Account), ""), s.awaitAccountsLeases(ctx, r.Account))
	} else if err == nil && len(r.NewOwner) > 0 {
		err = s.awaitAccountsLeases(ctx, r.Account)
	}
	return a, err
}

func (s *service) ListAccounts(ctx context.Context, r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	return current(ctx, s, func() (*pb.ListAccountsResponse, error) { return s.machine.Accounts(r) })
}

func (s *service) CreateChannel(ctx context.Context, r *pb.CreateChannelRequest) (*pb.Channel, error) {
	account, err := optimistic(ctx, s, func() (*pb.Account, error) { return s.machine.Account(callerOf(ctx), r.Account) })
	if err != nil {
		return nil, err
	}
	broadcaster := proof.Key(account.Owner)
	if len(r.Delegation) > 0 {
		var d proof.Delegation
		if canon.Unmarshal(r.Delegation, &d) != nil || d.Channel != r.Name || !broadcaster.Signs(s.network.Key, &d) {
			return nil, money.Refuse(money.Invalid, "the delegation is not the owner's for channel %.80q in this network", r.Name)
		}
	}
	// The certificate leaves the ledger only in the record of a channel that the machine accepted.
	channel := &pb.Channel{
		Name: r.Name, Account: r.Account, Delegation: r.Delegation, StreamKeyHash: r.StreamKeyHash, Ladder: r.Ladder,
		Certificate: s.sign(&proof.Channel{Name: r.Name, Broadcaster: broadcaster}), Settings: r.Settings, ImportedKeyHash: r.ImportedKeyHash,
	}
	if channel.Cell = r.GetCell(); r.Cell == nil {
		channel.Cell = s.machine.CellForChannel(r.Name)
	}
	created, err := change[*pb.Channel](ctx, s, &moneyv1.Command{Caller: &moneyv1.Caller{Tenant: r.AsTenant}, Change: &moneyv1.Command_CreateChannel{CreateChannel: channel}})
	if err == nil && money.ConcernsPlaylist(created) {
		err = s.awaitControls(ctx, money.CellsOf(created), r.Name)
	}
	if err != nil {
		return nil, err
	}
	return asShownTo(ctx, s.withPassphrase(created)), nil
}

func (s *service) UpdateChannel(ctx context.Context, r *pb.UpdateChannelRequest) (*pb.Channel, error) {
	if err := s.sealAddedRestream(r); err != nil {
		return nil, err
	}
	r.End = r.End || len(r.StreamKeyHash) > 0 // So the playlist group closes the old key's playlist, whatever becomes of its gateway.
	c, err := change[*pb.Channel](ctx, s, &moneyv1.Command{Caller: &moneyv1.Caller{Tenant: r.AsTenant}, Change: &moneyv1.Command_UpdateChannel{UpdateChannel: r}})
	if err == nil && (r.Suspended != nil || r.End || r.Delete || money.ConcernsPlaylist(c)) {
		err = s.awaitControls(ctx, money.CellsOf(c), r.Name)
	}
	if err == nil && money.ShutsViewersOut(r) {
		err = s.awaitTakedown(ctx, money.CellsOf(c), s.machine.SyncVersion(), r.Name)
	} else if err == nil && changesWhatIsAllowed(r) {
		err = s.awaitLeases(ctx, money.CellsOf(c), r.Name)
	}
	if err == nil && bytes.Equal(c.StreamKeyHash, r.StreamKeyHash) {
		c = s.withPassphrase(c)
	}
	if err == nil && r.AddRestream != nil {
		c = withRestreamLast(c, r.AddRestream)
	}
	return asShownTo(ctx, c), err
}

// changesWhatIsAllowed reports whether gateways would allow or refuse something wrongly, by copies that lack a change.
func changesWhatIsAllowed(r *pb.UpdateChannelRequest) bool {
	if r.Suspended != nil || len(r.StreamKeyHash) > 0 || r.AdoptCreation != nil || r.AddRestream != nil || r.RemoveRestream != "" {
		return true
	}
	s := r.Settings
	return s != nil && (s.Private != nil || s.AllowedOrigins != nil || s.CheckPercent != nil || s.LowLatency != nil || s.MaxPixels != nil || s.MaxFrameRate != nil || s.MaxKbps != nil)
}

// awaitDeletion returns once no gateway serves a channel, if it is a deleted one. A caller whose deletion got no answer, and who then
// hears that the channel is gone, takes it for deleted too.
func (s *service) awaitDeletion(ctx context.Context, r *pb.ListChannelsRequest) error {
	withDeleted, _ := s.machine.Channels(callerOf(ctx), &pb.ListChannelsRequest{Account: r.Account, Name: r.Name, Usage: true})
	if withDeleted == nil {
		return nil
	}
	cells := money.CellsOf(withDeleted.Channels[0])
	return cmp.Or(s.awaitControls(ctx, cells, r.Name), s.awaitTakedown(ctx, cells, cmp.Or(withDeleted.Channels[0].AccessVersion, s.machine.SyncVersion()), r.Name))
}

func (s *service) ListChannels(ctx context.Context, r *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
	reply, err := current(ctx, s, func() (*pb.ListChannelsResponse, error) {
		if !r.OnlyLive || s.machine.ActiveVersion() < version.V9 { // An older cell cannot name them.
			return s.machine.Channels(callerOf(ctx), r)
		}
		live, err := s.liveChannels(ctx)
		if err != nil {
			return nil, err
		}
		return s.machine.ChannelsAmong(maps.Keys(live), callerOf(ctx), r)
	})
	if _, refused := errors.AsType[*money.Refusal](err); refused && r.Name != "" {
		return nil, cmp.Or(s.awaitDeletion(ctx, r), err)
	} else if err != nil {
		return nil, err
	}
	for i, c := range reply.Channels {
		reply.Channels[i] = asShownTo(ctx, c)
	}
	s.audience.addAudiences(reply)
	return reply, s.addActivities(ctx, reply, r.Usage)
}
