package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAProfileWithoutACapKeepsItsEncoding(t *testing.T) {
	const name = "\x00\x01a\x02\xd0"
	for encoded, want := range map[string]proof.Profile{
		name + "\x00\x00\x0b\xb8":         {Name: "a", Height: 720, Kbps: 3000},
		name + "\x80\x00\x0b\xb8\x00\x1e": {Name: "a", Height: 720, Kbps: 3000, MaxFrameRate: 30},
	} {
		got := proof.Profile{MaxFrameRate: 1}
		require.NoError(t, canon.Unmarshal([]byte(encoded), &got))
		require.Equal(t, want, got)
		require.Equal(t, encoded, string(canon.Marshal(&want)))
	}
	require.Error(t, canon.Unmarshal([]byte(name+"\x80\x00\x0b\xb8\x00\x00"), new(proof.Profile)), "no cap has only one encoding")
}

func TestACapDividesTheFrameRate(t *testing.T) {
	capped := proof.Profile{MaxFrameRate: 30}
	for source, want := range map[uint32]uint32{0: 0, 24_000: 24_000, 31_000: 31_000, 50_000: 25_000, 59_940: 29_970, 61_000: 30_500, 120_000: 30_000, 144_000: 28_800} {
		require.Equal(t, want, capped.FrameRate(source))
		require.Equal(t, source, new(proof.Profile).FrameRate(source))
	}
}
