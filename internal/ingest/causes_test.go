package ingest_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

func TestAChannelKeepsItsLastFewDifferentCauses(t *testing.T) {
	s := ingest.NewServer(nil)
	require.Empty(t, s.Troubles.Of("show"))
	for _, cause := range "abcdefghijhh" {
		s.Report("show", ingest.Gap(string(cause)))
	}
	var kept []string
	for _, trouble := range s.Troubles.Of("show") {
		kept = append(kept, fmt.Sprint(trouble.Cause[len(trouble.Cause)-1:], trouble.Count))
	}
	require.Equal(t, "h2 j1 i1 g1 f1 e1 d1 c1", strings.Join(kept, " "))
}
