package work

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

func ladderPrice(b Basis) float64 {
	all, _ := b.Prices(ticket.DefaultRate, proof.DefaultLadder()[:b.Jobs])
	return float64(all)
}

func TestAnOrdinarySegmentCostsWhatItDidByHeight(t *testing.T) {
	require.InDelta(t, 200+133+100+66, ladderPrice(Reference), 3)
}

func TestALaddersPriceFollowsItsCPU(t *testing.T) {
	cpu := func(b Basis) (total float64) {
		h := proof.Header{FrameRate: b.FrameRate, LeadIn: b.PreRoll, NominalMs: b.Ms}
		for _, profile := range proof.DefaultLadder()[:b.Jobs] {
			total += float64(EncodeCost(&h, b.Width, b.Height, profile))
		}
		return (total + float64(DecodeCost(&h, b.Width, b.Height))) * float64(b.Ms)
	}
	for name, b := range map[string]Basis{
		"1080p60":       {Width: 1920, Height: 1080, Jobs: 4, FrameRate: 60_000, Ms: 2000},
		"4K60":          {Width: 3840, Height: 2160, Jobs: 4, FrameRate: 60_000, Ms: 2000},
		"one rendition": {Width: 3840, Height: 2160, Jobs: 1, FrameRate: 60_000, Ms: 2000},
		"pre-roll":      {Width: 1280, Height: 720, Jobs: 4, FrameRate: 30_000, PreRoll: 240, Ms: 2000},
		"long":          {Width: 1280, Height: 720, Jobs: 4, FrameRate: 30_000, Ms: 2500},
	} {
		ratio := ladderPrice(b) / ladderPrice(Reference)
		require.InEpsilon(t, cpu(b)/cpu(Reference), ratio, 0.01, name)
		require.Greater(t, ratio, 1.15, name)
	}
}

func TestAnUnderstatedFrameRateSavesNothing(t *testing.T) {
	for stated, paid := range map[uint32]uint32{0: 30_000, 1000: 30_000, 24_000: 30_000, 29_970: 29_970, 60_000: 60_000} {
		require.Equal(t, paid, Final(&proof.Source{FrameRate: stated, Frames: 60, DurationMs: 2000}, 1280, 720, 4).FrameRate, stated)
	}
}

func TestPricesAtTheLimits(t *testing.T) {
	require.EqualValues(t, 1, Basis{}.Price(1, proof.Profile{Height: 16}))
	most := Basis{math.MaxUint16, math.MaxUint16, 1, math.MaxUint32, math.MaxUint32, math.MaxUint32}
	require.Greater(t, most.Price(math.MaxUint32, proof.Profile{Height: math.MaxUint16}), ticket.Amount(math.MaxUint32))
}
