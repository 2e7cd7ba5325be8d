package peers

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestChannelsAreReferredToAnotherRegionOnlyWhenTheirOwnIsFull(t *testing.T) {
	s, now := newSurvey(), time.Now()
	for url, channels := range map[string]int{"near": 50, "far": 0} {
		s.noteDistance(url, url == "far")
		s.note(now, url, &vitals.Readiness{Money: true, Copy: true, Workers: true, Headroom: 2, Channels: channels})
	}
	var got []string
	for i := range 5 {
		url, _ := s.pick(now, fmt.Sprint(i), 0)
		got = append(got, url)
	}
	require.Equal(t, []string{"near", "near", "far", "far", ""}, got)
}
