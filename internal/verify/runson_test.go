package verify_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestASignedDiscontinuityMayLackItsTagOnlyIfTheVideoRunsOn(t *testing.T) {
	t.Parallel()
	check := func(segments ...uint64) error {
		b := &broadcast{blobs: map[proof.Hash][]byte{}}
		for i, n := range segments {
			e := playview.Entry{Position: proof.Position(10 + i), DurationMs: 2000, Listing: playview.Listing{Time: prooftest.Time}}
			e.Proof = b.keep(canon.Marshal(signers.Prove("news", e.Position, false, clip.Segment(n))))
			e.Renditions = []playview.Rendition{{Name: "720p", Hash: b.keep(clip.Segment(n)), Width: 1280, Height: 720, Codecs: "avc1.64001f"}}
			b.entries = append(b.entries, e)
			b.signAgain(t, i, func(s *proof.Source) { s.Discontinuity = i != 1 })
		}
		_, err := verify.Run(t.Context(), verify.Options{URL: b.serve(t, nil) + "news/720p.m3u8", Network: signers.Network.Key(), Segments: 1})
		return err
	}
	require.NoError(t, check(3, 4, 5))
	require.ErrorContains(t, check(3, 4, 0), "segment 12: its source was signed as following a discontinuity")
	require.ErrorContains(t, check(3, 4, 6), "segment 12: its source was signed as following a discontinuity")
}
