package disputes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// Each word is two workers that differed. Those in capitals lied.
func TestLikelyCheatsAreNotTheCheckersOfOneThatLiesOften(t *testing.T) {
	for disputes, want := range map[string]map[proof.Key]int{
		"":                  {},
		"Xa Xa":             {{'X'}: 1, {'a'}: 1},
		"Xa Xb Xc":          {{'X'}: 3},
		"Xa Xb Xc Ya Yb":    {{'X'}: 3, {'Y'}: 2},
		"Xa Xb Xc Ya Yb Yc": {{'X'}: 3, {'Y'}: 3},
	} {
		var open []Claim
		for word := range strings.FieldsSeq(disputes) {
			for i := range 2 {
				open = append(open, Claim{Receipt: proof.Receipt{Worker: proof.Key{word[i]}}, Rival: proof.Key{word[1-i]}})
			}
		}
		require.Equal(t, want, LikelyCheats(open), disputes)
	}
}
