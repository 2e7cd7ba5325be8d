package webhook_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
)

func TestARecordingsEventsOutliveASnapshotAndComeOnceInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const id = "news.000000010123456789abcdef"
		g, s := newGroup(t), serve(t, inTurn(500))
		gap := outbox.Report{Turn: outbox.RecordingGapped, Times: 7, Lost: 3}
		for _, report := range []outbox.Report{gap, gap, {Turn: outbox.RecordingReady}} {
			require.NoError(t, link{group: g}.Report(t.Context(), id, report))
		}
		var snapshot bytes.Buffer
		require.NoError(t, g.machine.Freeze()(&snapshot))
		g.machine = playlist.NewMachine()
		require.NoError(t, g.machine.Restore(snapshot.Bytes()))
		require.True(t, g.machine.Reported(id, gap))

		g.gateway(s.url)
		requests := s.within(time.Minute)
		require.Equal(t, []string{"recording.gap/" + id + "/7", "recording.ready/" + id + "/0"}, taken(requests))
		e := requests[0].event
		require.Equal(t, []any{"news", id, uint32(7), uint32(3)}, []any{e.Channel, e.Recording, *e.Segment, e.Lost})
	})
}
