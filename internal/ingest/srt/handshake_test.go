package srt

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAChannelMayBeNamedLikeAFieldOfTheStreamID(t *testing.T) {
	for _, id := range []string{"m", "#!::r=m,m=publish"} {
		parsed, err := parseStreamID(id)
		require.NoError(t, err)
		require.Equal(t, "m", parsed.channel)
	}
	_, err := parseStreamID("#!::r=m,m=request")
	require.ErrorIs(t, err, errMode)
}
