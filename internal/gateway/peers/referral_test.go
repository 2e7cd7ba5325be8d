package peers

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestChannelsAreReferredWithinOtherGatewaysHeadroomAndStay(t *testing.T) {
	s := newSurvey()
	now := time.Now()
	_, known := s.pick(now, "early", 0)
	require.False(t, known)

	room := func(channels int) *vitals.Readiness {
		return &vitals.Readiness{Money: true, Copy: true, Workers: true, Headroom: channels}
	}
	s.note(now, "a", room(2))
	s.note(now, "b", room(3))
	s.note(now, "cut off", &vitals.Readiness{Headroom: 100})
	sent, counts := map[string]string{}, map[string]int{}
	for i := range 7 {
		url, _ := s.pick(now, fmt.Sprint(i), 0)
		sent[fmt.Sprint(i)] = url
		counts[url]++
	}
	require.Equal(t, map[string]int{"a": 2, "b": 3, "": 2}, counts)

	s.note(now, "b", nil)
	for channel, was := range sent {
		url, _ := s.pick(now, channel, 0)
		require.Equal(t, map[string]string{"a": "a"}[was], url)
	}
	s.expire(now.Add(2 * answerLife))
	_, known = s.pick(now, "late", 0)
	require.False(t, known)
}

func TestAStoppingGatewaysChannelsGoToTheOneThatHasRestarted(t *testing.T) {
	s, now := newSurvey(), time.Now()
	for url, room := range map[string]int{"a": 10, "b": 10, "restarted": 1} {
		s.note(now, url, &vitals.Readiness{Money: true, Copy: true, Workers: true, Headroom: room, Channels: 45 * (room / 10)})
	}
	require.Equal(t, "restarted", s.advise(now, 90), "one that trims names it too")
	for i := range 40 {
		url, _ := s.pick(now, fmt.Sprint(i), 90)
		require.Equal(t, "restarted", url)
	}
}

func TestChannelsAreAdvisedToMoveOneAtATimeAndOnlyToAmpleRoom(t *testing.T) {
	s := newSurvey()
	now := time.Now()
	for url, room := range map[string]int{"a": ample - 1, "b": ample + 1} {
		s.note(now, url, &vitals.Readiness{Money: true, Copy: true, Workers: true, Headroom: room})
	}
	var got []string
	for i := range time.Duration(5) {
		got = append(got, s.advise(now.Add(i*adviseEvery/2), 0))
	}
	require.Equal(t, []string{"b", "", "b", "", ""}, got)
}
