package audience

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
)

const intruderPoll = 100 * time.Millisecond

// turnsPrivate reports whether a channel is among the first viewers.private_channels.
func (a *audience) turnsPrivate(c *scenario.Channel) bool {
	return c.Index < a.Plan.Scenario.Viewers.PrivateChannels
}

// getTokens lets all other readers follow the channels that turn private.
func (a *audience) getTokens(ctx context.Context) error {
	a.tokens = map[string]string{}
	for i := range a.Plan.Channels {
		if c := &a.Plan.Channels[i]; a.turnsPrivate(c) {
			made, err := a.Cluster.Admin.CreatePlaybackToken(ctx, &v1.CreatePlaybackTokenRequest{Channel: c.Name, Seconds: 7 * 24 * 3600})
			if err != nil {
				return fmt.Errorf("a playback token for %s: %w", c.Name, err)
			}
			a.tokens[c.Name] = made.Token
		}
	}
	return nil
}

func folderOf(channel, token string) string {
	if token == "" {
		return "/hls/" + channel + "/"
	}
	return "/t/" + token + "/hls/" + channel + "/"
}

// An intruder turns a channel private and public again, over and over. Each time, it asks every gateway for
// a segment that was listed in between, with each kind of token that must not open it.
type intruder struct{ probe }

func (a *audience) intrude(ctx context.Context, c *scenario.Channel) {
	if len(c.Broadcasts) == 0 {
		return
	}
	last := c.Broadcasts[len(c.Broadcasts)-1]
	ctx, cancel := context.WithDeadline(ctx, a.Clock.At(last.FirstDue+time.Duration(last.Segments)*c.Period))
	defer cancel()
	v := intruder{probe{reader: a.newReader(uint32(len(a.Plan.Viewers)+1+c.Index), c, 0), random: a.Plan.Rand("intruder", c.Index)}}
	a.Clock.Sleep(ctx, c.Broadcasts[0].FirstDue)
	for pace.Sleep(ctx, time.Duration(v.random.Int64N(int64(c.Period)))) {
		if err := v.round(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("an intruder could not change its channel", "channel", c.Name, "error", err)
		}
	}
}

func (v *intruder) round(ctx context.Context) error {
	ledger := v.Cluster.Admin
	channel, err := v.setPrivate(ctx, true)
	if err != nil {
		return err
	}
	key, err := ledger.CreateSigningKey(ctx, &v1.CreateSigningKeyRequest{Account: channel.Account, Name: "intruder"})
	if err != nil {
		return err
	}
	sign := func(secret, playbackID string, lasts time.Duration) string {
		token, _ := playtoken.Sign(key.Id, secret, playtoken.Grant{PlaybackID: playbackID}, time.Now().Add(lasts)) // HS256 takes any key.
		return token
	}
	entry, err := v.awaitListing(ctx)
	if err != nil {
		return err
	}
	id := money.PlaybackID(channel)
	v.ask(entry, map[string]string{
		"": "", "forged": sign("a guess", id, time.Hour), "for another channel": sign(key.Secret, "another", time.Hour),
		"expired": sign(key.Secret, id, -7*24*time.Hour), // A gateway's clock may be days behind.
	})
	if _, err := ledger.RevokeSigningKey(ctx, &v1.RevokeSigningKeyRequest{Account: channel.Account, Id: key.Id}); err != nil {
		return err
	}
	v.ask(entry, map[string]string{"revoked": sign(key.Secret, id, 7*24*time.Hour)})
	if _, err := v.setPrivate(ctx, false); err != nil {
		return err
	}
	v.ask(entry, map[string]string{"": ""})
	return nil
}

func (v *intruder) setPrivate(ctx context.Context, private bool) (*v1.Channel, error) {
	return v.Cluster.Admin.UpdateChannel(ctx, &v1.UpdateChannelRequest{Name: v.channel.Name, Settings: &v1.ChannelSettings{Private: &private}})
}

// awaitListing returns an entry that was listed after the call.
func (v *intruder) awaitListing(ctx context.Context) (record.Entry, error) {
	for !v.retry(v.reload) {
		if !pace.Sleep(ctx, intruderPoll) {
			return record.Entry{}, ctx.Err()
		}
	}
	for from := v.end; pace.Sleep(ctx, intruderPoll); {
		v.retry(v.reload)
		if i := slices.IndexFunc(v.entries, func(e record.Entry) bool { return e.Position >= from && !e.Gap }); i >= 0 {
			return v.entries[i], nil
		}
	}
	return record.Entry{}, errors.New("the channel has ended")
}

// ask tries each file of an entry at each gateway with each token, all at once. The tokens are by what is wrong with them.
func (v *intruder) ask(entry record.Entry, tokens map[string]string) {
	rendition := v.ladder[0].Name
	segment, playlist := fmt.Sprintf("%s/%d-%s.ts", rendition, entry.Named, entry.Hash), rendition+".m3u8"
	var requests sync.WaitGroup
	for fault, token := range tokens {
		for gateway, origin := range v.gateways {
			for _, file := range []string{segment, playlist, fmt.Sprintf("%d.proof", entry.Named)} {
				e := &record.Intrusion{Request: v.request, Token: fault, File: file}
				e.Gateway, e.Sent = uint16(gateway), v.Clock.Now()
				note := func(status int, body []byte) {
					e.Shown = status == http.StatusOK && (file != playlist || bytes.Contains(body, []byte(segment)))
				}
				requests.Go(func() {
					e.Status = uint16(origin.get(folderOf(v.channel.Name, token)+file, timeout{deadline: time.Now().Add(time.Second)}, note))
					e.Received = v.Clock.Now()
					v.Record.Write(e)
				})
			}
		}
	}
	requests.Wait()
}
