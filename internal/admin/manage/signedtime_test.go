package manage

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestASourceWithAnySignedTimeCanBeListed(t *testing.T) {
	const microseconds = 1_800_000_000_000_000
	_, err := json.Marshal(describeSources([]proof.KeptEntry{{Time: 0}, {Time: microseconds}, {Time: 1 << 63}, {Time: math.MaxUint64}}, true))
	require.NoError(t, err)
}
