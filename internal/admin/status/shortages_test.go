package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

func TestTheResourceThatIsShortIsNamed(t *testing.T) {
	for r := range admission.Ledger + 1 {
		a := healthy()
		a.reports["g1"].Refusing = map[string]int{r.String(): 3}
		s := a.summary()
		require.Len(t, s.Alerts, 1, r)
		require.Contains(t, s.Alerts[0].What, "g1 is refusing channels")

		var text strings.Builder
		s.WriteText(&text, 10)
		require.Regexp(t, `g1 +up, short of `+r.String(), text.String())
	}
}
