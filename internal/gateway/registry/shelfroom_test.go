package registry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeRecordsPushOutNoSmallOne(t *testing.T) {
	const room, small = 100 * channelBytes, 40
	s := newShelf(room)
	add := func(name string, bytes int) {
		s.take([]*Channel{{name: name, bytes: bytes}}, nil, false, nil, new(Update))
	}
	for i := range small {
		add(fmt.Sprint("small-", i), channelBytes)
	}
	add("middling", 2*channelBytes)
	for i := range 50 {
		add(fmt.Sprint("large-", i), 10*channelBytes)
	}
	require.LessOrEqual(t, s.bytes, room)
	require.Contains(t, s.held, "middling")
	for i := range small {
		require.Contains(t, s.held, fmt.Sprint("small-", i))
	}
}
