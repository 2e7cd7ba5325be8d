package ledger

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
	"github.com/tombola-live/tombola/proof"
)

const maxTokenSeconds = 30 * 24 * 60 * 60

// secretOf takes the network's secret key, so that no folder or backup holds what signs a token.
func (s *service) secretOf(account string, key *pb.SigningKey) string {
	which := fmt.Appendf(nil, "%s %s %d", account, key.Id, key.CreatedUnixMs)
	return proof.Sum(slices.Concat([]byte("tombola/signing-key/1\x00"), s.secret.Private().Seed(), which)).String()
}

// withSecrets returns a copy, since the machine shares its records.
func (s *service) withSecrets(a *pb.Account) *pb.Account {
	if len(a.SigningKeys) > 0 {
		a = proto.CloneOf(a)
	}
	for _, key := range a.SigningKeys {
		key.Secret = s.secretOf(a.Name, key)
	}
	return a
}

func (s *service) createKey(ctx context.Context, r *pb.CreateSigningKeyRequest) (*pb.SigningKey, error) {
	return change[*pb.SigningKey](ctx, s, &moneyv1.Command{Caller: &moneyv1.Caller{Tenant: r.AsTenant}, Change: &moneyv1.Command_CreateSigningKey{CreateSigningKey: r}})
}

func (s *service) CreateSigningKey(ctx context.Context, r *pb.CreateSigningKeyRequest) (*pb.SigningKey, error) {
	r.BuiltIn = false
	key, err := s.createKey(ctx, r)
	if err != nil {
		return nil, err
	}
	key.Secret = s.secretOf(r.Account, key)
	return key, nil
}

func (s *service) RevokeSigningKey(ctx context.Context, r *pb.RevokeSigningKeyRequest) (*pb.SigningKey, error) {
	key, err := change[*pb.SigningKey](ctx, s, &moneyv1.Command{Caller: &moneyv1.Caller{Tenant: r.AsTenant}, Change: &moneyv1.Command_RevokeSigningKey{RevokeSigningKey: r}})
	// A caller who tries again, and hears that the key is gone, takes it for revoked too.
	if err := s.awaitControls(ctx, s.machine.CellsOfAccount(r.Account), ""); err != nil {
		return nil, err
	}
	return key, err
}

func (s *service) CreatePlaybackToken(ctx context.Context, r *pb.CreatePlaybackTokenRequest) (*pb.PlaybackToken, error) {
	if r.Seconds == 0 || r.Seconds > maxTokenSeconds {
		return nil, money.Refuse(money.Invalid, "a playback token lasts from 1 to %d seconds, which is 30 days", maxTokenSeconds)
	}
	if r.ForReview && peerOf(ctx).Role != proof.RoleAdmin {
		return nil, money.Refuse(money.Denied, "only staff may make a token for review")
	}
	if r.Recording != "" && !strings.HasPrefix(r.Recording, r.Channel+".") {
		return nil, money.Refuse(money.Invalid, "%.100q is not the ID of a recording of channel %.80q", r.Recording, r.Channel)
	}
	listed, err := current(ctx, s, func() (*pb.ListChannelsResponse, error) {
		if err := money.CheckName("channel", r.Channel); err != nil {
			return nil, err
		}
		return s.machine.Channels(callerOf(ctx), &pb.ListChannelsRequest{Name: r.Channel})
	})
	if err != nil {
		return nil, err
	}
	channel := listed.Channels[0]
	key, err := s.builtInKey(ctx, channel.Account)
	if err != nil {
		return nil, err
	}
	// A JWT counts whole seconds, so this rounds up.
	expires := time.Unix(s.playlists.Date()/1000+1+int64(r.Seconds), 0)
	grant := playtoken.Grant{PlaybackID: money.PlaybackID(channel), Recording: r.Recording, ID: strings.ToLower(rand.Text()[:16]), ForReview: r.ForReview}
	if peer := peerOf(ctx); peer.Role == proof.RoleAdmin {
		grant.Admin = peer.Name
	}
	grant.ByOwner = grant.Admin == ""
	token, err := playtoken.Sign(key.Id, s.secretOf(channel.Account, key), grant, expires)
	return &pb.PlaybackToken{Token: token, ExpiresUnixMs: expires.UnixMilli()}, err
}

// builtInKey makes one if the account has none.
func (s *service) builtInKey(ctx context.Context, account string) (*pb.SigningKey, error) {
	a, err := s.machine.Account(callerOf(ctx), account)
	if err != nil {
		return nil, err
	}
	if key := money.BuiltInKey(a); key != nil {
		return key, nil
	}
	return s.createKey(ctx, &pb.CreateSigningKeyRequest{RequestId: rand.Text(), Account: account, Name: "built-in", BuiltIn: true})
}
