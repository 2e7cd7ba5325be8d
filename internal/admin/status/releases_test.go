package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryNodesReleaseFitsInAFewRows(t *testing.T) {
	var s Summary
	for i := range 12 {
		s.Versions.Nodes = append(s.Versions.Nodes, NodeRelease{Role: "gateway", Name: fmt.Sprint("g", i), Release: "old", Knows: 6})
	}
	s.Versions.Nodes[1].Release, s.Versions.Nodes[11].Role = "new", "referee"
	var text strings.Builder
	s.writeReleases(&text, 10)
	require.Equal(t, `
ROLE     RELEASE  KNOWS VERSION  NODES
gateway  old      6              g0, g2, g3, g4, g5, g6, g7, g8, g9, g10
gateway  new      6              g1
referee  old      6              g11
`, text.String())
}
