package examine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

func TestOnlyABroadcastsLastSourceMayEndInSilence(t *testing.T) {
	found := map[captureKey]*source{}
	for index, broadcast := range []uint64{1, 1, 2} {
		found[captureKey{0, uint64(index)}] = &source{Source: &record.Source{Statement: proof.Source{Broadcast: broadcast}}, Match: footage.Match{Padded: true}}
	}
	refuseEarlyPadding(found)
	for key, s := range found {
		require.Equal(t, key.index == 0, s.Altered != nil, key.index)
	}
}
