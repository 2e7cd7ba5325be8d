package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestALedgerNodeThatIsAvoidedIsNamedWithItsCause(t *testing.T) {
	s := Summary{Ledgers: []LedgerNode{
		ledgerNode(&tombolav1.Member{Name: "first"}, &tombolav1.GetNodeResponse{PassedOver: "it froze"}),
		ledgerNode(&tombolav1.Member{Name: "second"}, &tombolav1.GetNodeResponse{}),
	}}
	var text strings.Builder
	s.writeLedgers(&text, 10)
	require.Regexp(t, `first +up, but avoided as leader: it froze`, text.String())
	require.Regexp(t, `second +up +0`, text.String())
}
