package web

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestBrowserAndGoAcceptTheSameManifests(t *testing.T) {
	t.Parallel()
	requireTheSameManifests(t)
	requireTheSameManifests(t, proof.Withdrawn{Entry: 0, Rendition: "720p"})
}

func requireTheSameManifests(t *testing.T, withdrawn ...proof.Withdrawn) {
	signers := prooftest.NewSigners()
	network := signers.Network.Key()
	page := canon.Marshal(&proof.Page{
		{Position: 7, Time: prooftest.Time, DurationMs: 1999, Renditions: []proof.RenditionName{"720p", "audio"}},
		{Position: 8, DurationMs: 2000, Gap: proof.GapLost, Discontinuity: true},
	})
	sign := func(role proof.Role, certifier *proof.Signer, entries uint32, endMs uint64) []byte {
		m := &proof.Manifest{ID: "news.1", Channel: "news", Entries: entries, Pages: []proof.Hash{proof.Sum(page)}, EndsMs: []uint64{endMs}}
		m.Withdrawn = withdrawn
		m.Recorder = proof.Certificate{Role: role, Key: signers.Worker.Key(), Name: "recorder-1"}
		certifier.Sign(network, &m.Recorder)
		signers.Worker.Sign(network, m)
		return canon.Marshal(m)
	}
	var cases []map[string]any
	add := func(manifest, page []byte) {
		m, err := proof.ParseManifest(manifest)
		if err == nil {
			err = m.Verify(network)
		}
		if err == nil {
			_, err = m.CheckPage(0, page)
		}
		require.Equal(t, len(cases) == 0, err == nil, "only the first case is good")
		cases = append(cases, map[string]any{"network": network, "channel": "news", "id": "news.1", "manifest": manifest, "page": page})
	}
	good := sign(proof.RoleRecorder, signers.Network, 2, 3999)
	add(good, page)
	add(sign(proof.RoleGateway, signers.Network, 2, 3999), page)
	add(sign(proof.RoleRecorder, signers.Worker, 2, 3999), page)
	add(sign(proof.RoleRecorder, signers.Network, 3, 3999), page)
	add(sign(proof.RoleRecorder, signers.Network, 2, 4000), page)
	add(append(bytes.Clone(good), 0), page)
	add(good, page[:len(page)-1])
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1 << (i % 8)
		add(flipped, page)
	}
	for i, verdict := range judge(t, cases) {
		require.Equal(t, i == 0, verdict == "", "case %d: %s", i, verdict)
	}
}
