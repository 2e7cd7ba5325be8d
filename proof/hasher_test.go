package proof

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func TestAHasherGivesOneHashHoweverItsBytesGrow(t *testing.T) {
	data := make([]byte, 5*serialBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{0, 1, serialBytes, serialBytes + 1, len(data)} {
		for _, step := range []int{188, 16 << 10, serialBytes + 7} {
			var h Hasher
			for end := 0; end <= size; end += step {
				h.Follow(data[:end])
			}
			require.Equal(t, Hash(blake3.Sum256(data[:size])), h.Sum(data[:size]))
		}
	}
}
