package verify_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/verify"
)

func TestTellsLiveFromAReplay(t *testing.T) {
	for age, want := range map[time.Duration]string{
		3 * time.Second:  "Live: the newest segment was captured 3s ago.",
		-2 * time.Second: "Live: the newest segment was captured 0s ago.",
		2 * time.Hour:    "Not live: the newest segment was captured 2h0m0s ago. It is a replay",
		-time.Hour:       "Not known to be live: the newest segment is dated 1h0m0s from now",
	} {
		t.Run(age.String(), func(t *testing.T) {
			t.Parallel()
			report, err := verify.Run(t.Context(), verify.Options{
				URL: serve(t, nil) + "news/index.m3u8", Network: signers.Network.Key(), Segments: 1,
				Now: func() time.Time { return time.UnixMilli(prooftest.Time).Add(age) },
			})
			require.NoError(t, err, "a wrong clock fails no proof")
			require.Contains(t, report.Verdict(), want)
			require.Equal(t, age.Abs() < time.Minute, report.Liveness == verify.Live)
		})
	}
}
