package proof_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestVerifyNamesTheBrokenLinkOfAPart(t *testing.T) {
	for _, c := range prooftest.PartCases() {
		if c.Want == "" {
			require.NoError(t, c.Verify(), c.Name)
		} else {
			require.ErrorContains(t, c.Verify(), c.Want, c.Name)
		}
	}
}

func TestEveryByteOfAPartMatters(t *testing.T) {
	for _, good := range prooftest.PartCases() {
		if good.Want != "" {
			continue
		}
		for i := range good.Served {
			flipped := bytes.Clone(good.Served)
			flipped[i] ^= 1 << (i % 8)
			for _, served := range [][]byte{flipped, good.Served[:i], good.Served[i+1:]} {
				c := good
				c.Served = served
				require.Error(t, c.Verify(), "%s, at %d", c.Name, i)
			}
		}
	}
}

// Players in other languages depend on these bytes. A change here needs a new version.
func TestThePartFormatIsFrozen(t *testing.T) {
	s := prooftest.NewSigners()
	s.Expires = 0
	cases := prooftest.PartCasesBy(s)
	require.Equal(t, "b3e3ec84c3c2e5fc94e9cfcd935d29f7bf9d637ed9591c0f64b7bb4ccb54826a", proof.Sum(slices.Concat(cases[0].Served, cases[1].Served, cases[2].Served)).String())
}

// A worker knows the header, and a referee only the mark. A Source without a time would leave out two of these fields.
func TestAMarkKeepsAllOfItsHeaderThatShapesAnOutput(t *testing.T) {
	header := proof.Header{Channel: "news", LeadIn: 3, FrameRate: 30_000, KeyframeShare: 50}
	mark, got := header.Mark(188, proof.Hash{1}, 11, 333), new(proof.Mark)
	require.NoError(t, canon.Unmarshal(canon.Marshal(mark), got))
	require.Equal(t, mark, got)
}

func TestParseInputTakesOnlyWhatTheJobNames(t *testing.T) {
	whole := signers.Prove("news", 7, false, output)
	_, p, err := proof.ParsePart(prooftest.PartCases()[0].Served)
	require.NoError(t, err)

	source, part, ok := proof.ParseInput(network, &whole.Receipts[0].Job, canon.Marshal(&whole.Source))
	require.True(t, ok && part == nil && *source == whole.Source)
	source, part, ok = proof.ParseInput(network, &p.Receipt.Job, canon.Marshal(&p.Part))
	require.True(t, ok && part.Index == 2 && *source == p.Part.Mark.Source)

	p.Part.Index++
	for _, other := range []canon.Value{&p.Part, &p.Part.Mark.Source, &whole.Source} {
		_, _, ok = proof.ParseInput(network, &p.Receipt.Job, canon.Marshal(other))
		require.False(t, ok)
	}
}

func FuzzPart(f *testing.F) {
	cases := prooftest.PartCases()
	for _, c := range cases {
		f.Add(c.Served)
	}
	// Only this media was signed for as that part, so no other may pass for it.
	signed, _, err := proof.ParsePart(cases[0].Served)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, served []byte) {
		media, p, err := proof.ParsePart(served)
		if err != nil {
			return
		}
		require.Equal(t, served, slices.Concat(media, p.Packets()), "a part has one encoding")
		c := cases[0]
		if c.Served = served; c.Verify() == nil {
			require.Equal(t, signed, media)
		}
	})
}
