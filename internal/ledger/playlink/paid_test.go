package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func TestAGatewayThatMayHavePassedATrailerOnKeepsItsPositionThroughAPause(t *testing.T) {
	for name, test := range map[string]struct{ toEnd, least, most time.Duration }{
		"in mid-segment": {time.Second, 0, time.Second},
		"near its end":   {earlyLimit, playlist.Deadline - takeoverTime, playlist.Deadline - takeoverTime + time.Second/2},
	} {
		t.Run(name, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c, a, b := underOneLeader(t)
				a.start("c", 1)
				src, end := source("c", 1, 0), time.Now().Add(test.toEnd)
				claim := a.claim(src, end)
				a.freeze(true, c.hosts...)
				frozen := time.Now()
				opened, err := b.Lease(b.ctx(), new(src.Header()), end)
				require.NoError(t, err)
				require.True(t, opened.Reopened)
				require.WithinRange(t, time.Now(), frozen.Add(test.least), frozen.Add(test.most))
				require.True(t, claim.Lapsed())
			})
		})
	}
}

func TestTheRetryOfAnUploadWaitsForAGatewayThatMayHavePaidForIt(t *testing.T) {
	const untilTakeover = playlist.Deadline - takeoverTime
	for name, test := range map[string]struct {
		pause, least, most time.Duration
		listed             bool
	}{
		"which is only slow": {0, 4 * time.Second, 4*time.Second + 200*time.Millisecond, true},
		"which wakes":        {3 * time.Second, 4 * time.Second, 4*time.Second + 200*time.Millisecond, true},
		"which stays silent": {time.Minute, untilTakeover - 100*time.Millisecond, untilTakeover + time.Second/2, false},
	} {
		t.Run(name, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c, a, b := underOneLeader(t)
				upload := playlist.Upload{Number: 7, Sum: 1}
				start := Start{Nonce: [16]byte{1}, Ladder: proof.DefaultLadder(), File: &playlist.File{Upload: upload, Hash: 1}}
				_, err := a.Start(a.ctx(), "c", start)
				require.NoError(t, err)
				require.NoError(t, a.Uploaded(a.ctx(), "c", 1, upload, 1, 1))
				src, ingested := source("c", 1, 0), time.Now()
				claim := a.Claim(a.ctx(), new(src.Header()), ingested, nil)
				claim.End(&segment.Trailer{Source: *src, Ingested: ingested, Upload: segment.Upload(upload)}, false)
				_, err = claim.Take(a.ctx())
				require.NoError(t, err)
				a.freeze(true, c.hosts...)
				defer time.AfterFunc(test.pause, func() { a.freeze(false, c.hosts...) }).Stop()
				offer := Offer{Listing: listingBy("a"), Until: a.Clock("c").Add(testWindow), Uploads: Uploads{Last: upload}}
				defer time.AfterFunc(4*time.Second, func() { _, _ = claim.Decide(t.Context(), offer) }).Stop()

				start.Nonce[0]++
				started, err := b.Start(b.ctx(), "c", start)
				require.WithinRange(t, time.Now(), ingested.Add(test.least), ingested.Add(test.most))
				if test.listed {
					require.ErrorAs(t, err, new(*playlist.ListedUpload))
				} else {
					require.NoError(t, err)
					require.Equal(t, playlist.Broadcast{Number: 2, Next: 0}, started)
				}
			})
		})
	}
}
