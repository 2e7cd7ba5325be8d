package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

func TestARepeatOfAListedSegmentIsNotRefusedForFundsOrCaps(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	for channel, refusal := range map[string]error{"dry": ingest.ErrNoFunds, "capped": ingest.ErrOverLimit} {
		b := n.broadcaster(channel, n.Gateways[0])
		listed, other := b.push(b.next()), b.via(n.Gateways[1])
		require.Equal(t, push.Listed, listed.outcome, listed)
		if channel == "dry" {
			eventually(t, "the deposit to be withdrawn", func() bool {
				deposit := fmt.Sprint(n.accountNamed(channel).GetDeposit())
				n.tombola("account", "withdraw", channel, "--deposit", deposit, "--id", deposit)
				return deposit == "0"
			})
		} else {
			n.tombola("channel", "set", channel, "--max-pixels", "16x16").ok()
		}
		eventually(t, "new segments to be refused", func() bool { return errors.Is(b.next().pushTo(t, other).err, refusal) })

		repeat := listed.pushTo(t, other)
		require.Equal(t, push.Listed, repeat.outcome, repeat)
	}
}

func TestAPushForABroadcastThatHasNotBegunDoesNotFixItsLadder(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	b := n.broadcaster("early", n.Gateways[0])
	b.broadcast.Number++
	require.ErrorIs(t, b.push(b.next()).err, playview.ErrFenced)

	n.tombola("channel", "ladder", "early", "144p:144:80").ok()
	var err error
	b.broadcast, err = b.sender.Start(bounded(t))
	require.NoError(t, err)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	require.False(t, n.viewer("early").await(n.Gateways[0], "144p", 1)[0].gap)
}

func TestAnOldStartThatIsRepeatedBeginsNoSecondBroadcast(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c := n.createChannel("flapping")
	start := func(nonce byte) (status int) {
		eventually(t, "a start to be let through", func() bool {
			body, err := json.Marshal(push.Start{Nonce: append(make([]byte, 15), nonce)})
			require.NoError(t, err)
			request, err := http.NewRequestWithContext(bounded(t), http.MethodPost, n.Gateways[0].URL()+push.PathStart, bytes.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+c.StreamKey)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			status = response.StatusCode
			return status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable // Both ask for the same start again.
		})
		return status
	}
	for nonce := range byte(10) {
		require.Equal(t, http.StatusOK, start(nonce))
	}
	require.Equal(t, http.StatusConflict, start(0))
}

// renditionsOfUpload returns nil if the upload is refused.
func renditionsOfUpload(t *testing.T, g *cluster.Node, key string, number uint64) map[string]proof.Hash {
	request, err := http.NewRequestWithContext(bounded(t), http.MethodPut, fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), key, number), bytes.NewReader(clip.Segment(number)))
	require.NoError(t, err)
	request.Header.Set("Accept", "multipart/mixed")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil
	}
	_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
	require.NoError(t, err)
	found, parts := map[string]proof.Hash{}, multipart.NewReader(response.Body, parameters["boundary"])
	for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
		data, err := io.ReadAll(part)
		require.NoError(t, err)
		found[part.Header.Get("Rendition-Name")] = proof.Sum(data)
	}
	return found
}

func TestAnUploadsRetryGetsItsRenditionsThoughItsGatewayHasDied(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 3})
	c := n.createChannel("upload")
	require.NotEmpty(t, renditionsOfUpload(t, n.Gateways[0], c.StreamKey, 0))
	first := renditionsOfUpload(t, n.Gateways[0], c.StreamKey, 1)
	require.NotEmpty(t, first)

	n.Gateways[0].Kill()
	var again map[string]proof.Hash
	eventually(t, "the retry to be taken", func() bool {
		again = renditionsOfUpload(t, n.Gateways[1], c.StreamKey, 1)
		return again != nil
	})
	require.Equal(t, first, again)
}
