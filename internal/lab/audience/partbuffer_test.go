package audience

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// playHiccups gives a buffer parts in real time, except that one in each 20 s is so late. It returns the stalls.
func playHiccups(b *partBuffer, late time.Duration, hiccups int) (stalls int) {
	const partsApart = 60
	var now record.Time
	for i := range (hiccups + 1) * partsApart {
		due := time.Duration(i) * partLength
		if i > 0 && i%partsApart == 0 {
			due += late
		}
		if now = max(now, due); b.add(now, partLength, true) > 0 {
			stalls++
		}
	}
	return stalls
}

func TestABufferOfPartsGrowsWithItsStallsAndThenGivesPartsUp(t *testing.T) {
	for late, want := range map[time.Duration]int{500 * time.Millisecond: 0, 900 * time.Millisecond: 2, 1400 * time.Millisecond: 3, 2 * time.Second: 4} {
		b := newPartBuffer()
		require.Equal(t, want, playHiccups(&b, late, 4), late)
		require.Equal(t, want < 4, b.takesParts(2*time.Minute), late)
	}
}

func TestPartsMustBeListedInTheirPlaces(t *testing.T) {
	const target = "#EXT-X-PART-INF:PART-TARGET=0.334\n"
	const first = target + "#EXT-X-PART:DURATION=0.333,URI=\"720p/7.0.ts\",INDEPENDENT=YES\n"
	parts, err := parseParts([]byte(first+"#EXT-X-PART:DURATION=0.334,URI=\"720p/7.1.ts\",GAP=YES\n"), 7)
	require.NoError(t, err)
	require.Equal(t, record.Part{PartName: record.PartName{Position: 7, Index: 1}, DurationMs: 334, Gap: true}, parts[1])
	for _, body := range []string{first + first, "#EXTINF:2,\n" + first, target + "#EXT-X-PART:DURATION=0.335,URI=\"720p/7.0.ts\"\n"} {
		_, err := parseParts([]byte(body), 7)
		require.Error(t, err, body)
	}
}
