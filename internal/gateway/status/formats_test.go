package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestOnlyABroadcastsFirstAndLastFormatsAreSent(t *testing.T) {
	of := func(number uint64, segments uint32) []*v1.BroadcastRecord {
		return []*v1.BroadcastRecord{{Channel: "news", Number: number, Format: &v1.BroadcastRecord_Format{Segments: segments}}}
	}
	var filter FormatFilter
	require.Equal(t, of(1, 1), filter.Due(of(1, 1)))
	for segments := range uint32(10) {
		require.Empty(t, filter.Due(of(1, segments+2)))
	}
	require.ElementsMatch(t, append(of(1, 11), of(2, 1)...), filter.Due(of(2, 1)))
	require.Empty(t, filter.Due(nil), "the second had only one")
	require.Empty(t, filter.held)
}
