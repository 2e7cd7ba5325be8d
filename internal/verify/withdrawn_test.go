package verify_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

func (b *broadcast) withdraw(position proof.Position, result *playview.ResultID) {
	result[0] = 1
	b.withdrawals = append(b.withdrawals, playview.Withdrawal{Position: position, ResultID: *result})
}

func TestALiveSegmentThatWasWithdrawnIsReportedAndNotCounted(t *testing.T) {
	t.Parallel()
	b := newBroadcast()
	b.withdraw(11, &b.entries[1].Renditions[0].ResultID)
	report, err := verify.Run(t.Context(), verify.Options{URL: b.serve(t, nil) + "news/720p.m3u8", Network: signers.Network.Key(), Segments: 2})
	require.NoError(t, err)
	require.Equal(t, []proof.Position{12, 13}, positions(report.Renditions[0]))
	require.Contains(t, report.String(), "--  news 720p #11  withdrawn")
}

func TestAPartThatWasWithdrawnIsReported(t *testing.T) {
	t.Parallel()
	b := newBroadcastInParts()
	b.withdraw(13, &b.parts[9].Renditions[0].ResultID)
	report, err := verifyParts(t, b, nil)
	require.NoError(t, err)
	require.Contains(t, report.String(), "--  news 720p #13  withdrawn")
}

func TestAChannelDoesNotPassByWithdrawingEverything(t *testing.T) {
	t.Parallel()
	b := newBroadcast()
	for _, e := range b.entries {
		if !e.Gap() {
			b.withdraw(e.Position, &e.Renditions[0].ResultID)
		}
	}
	_, err := verify.Run(t.Context(), verify.Options{URL: b.serve(t, nil) + "news/720p.m3u8", Network: signers.Network.Key(), Segments: 1})
	require.ErrorContains(t, err, "0 of 1 segments checked")
}

func TestARecordingOfOnlyGapsVerifies(t *testing.T) {
	t.Parallel()
	w := newWithdrawal(t, "gs.", "720p", "480p", "360p", "240p")
	require.NoError(t, w.verify(t, w.after))
	folder := t.TempDir()
	_, err := verify.Export(t.Context(), recordingtest.Network, w.id, w.after, folder)
	require.NoError(t, err)
	_, err = checkRecording(t, folder, 0)
	require.NoError(t, err)
}
