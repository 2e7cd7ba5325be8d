package verify_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestLiveVideoFailsOnceItsGatewaysCertificateHasExpired(t *testing.T) {
	t.Parallel()
	expires := time.UnixMilli(prooftest.Time).Add(time.Hour)
	base := serve(t, func(path string, body []byte, _ func(string) []byte) []byte {
		p, err := proof.Parse(body)
		if err != nil || !strings.HasSuffix(path, ".proof") {
			return body
		}
		p.Gateway.Expires = expires.Unix()
		signers.Network.Sign(signers.Network.Key(), &p.Gateway)
		return canon.Marshal(p)
	})
	verifyAt := func(now time.Time) error {
		_, err := verify.Run(t.Context(), verify.Options{URL: base + "news/index.m3u8", Network: signers.Network.Key(), Segments: 1, Now: func() time.Time { return now }})
		return err
	}
	require.NoError(t, verifyAt(expires))
	require.ErrorContains(t, verifyAt(expires.Add(time.Second)), "certificate expired")
}
