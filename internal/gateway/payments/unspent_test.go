package payments

import (
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func TestWhatIsUnspentFallsByEachTicketThatStands(t *testing.T) {
	s := newShop(1e9)
	s.Expect("a", need)
	s.sell()
	bought := s.Unspent()["a"]
	require.Greater(t, bought, uint64(2*need.One))
	s.Issue("a", false, need.One, proof.Key{}, proof.Hash{1})
	s.Void(s.Issue("a", false, need.One, proof.Key{}, proof.Hash{2}), 0, v1.Tally_Cause(0))
	require.Equal(t, bought-uint64(need.One), s.Unspent()["a"])
}
