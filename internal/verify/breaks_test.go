package verify_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

// exportBreak records a break from the first entry to the third, which has its encoder's end and is dated so much later.
func exportBreak(t *testing.T, letters string, absenceMs uint64) exported {
	store, start := recordingtest.NewStore(t), cues.BreakStart(1, 0)
	w := recordingtest.Begin(t, store, recordingtest.News, 1)
	w.Edit = func(number int, e *recording.Entry) []proof.Cue {
		if number >= 2 {
			e.Listing.Time += absenceMs
		}
		switch number {
		case 0:
			e.Listing.BreakCues = []proof.Cue{start}
		case 2:
			e.Listing.BreakCues = []proof.Cue{{Kind: proof.BreakEnd, Data: cues.PlannedEnd(start).Data}}
			e.Listing.EndedBreak = &cues.Break{Position: e.Position - 2, UnixMs: prooftest.Time}
		}
		return e.Listing.BreakCues
	}
	w.Write(letters)
	e := exported{t, t.TempDir()}
	_, err := verify.Export(t.Context(), recordingtest.Network, w.Manifest.ID, filesOf(t, store, w.Name()), e.folder)
	require.NoError(t, err)
	return e
}

// checkWith replaces the tag of the break's end.
func (e exported) checkWith(end func(tag string) string) error {
	e.write("480p.m3u8", regexp.MustCompile(`#EXT-X-DATERANGE.*,DURATION.*\n`).ReplaceAllStringFunc(e.read("480p.m3u8"), end))
	_, err := checkRecording(e.T, e.folder, 0)
	return err
}

func dropped(string) string { return "" }

func TestAnEndIsMissedAfterAGapOrADiscontinuity(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, exportBreak(t, "sgds.", 3000).checkWith(dropped), "its proof ends an ad break")
}

func TestTheEndThatFollowsARecordingMustBeItsOwn(t *testing.T) {
	t.Parallel()
	for old, forged := range map[string]string{"DURATION=4": "DURATION=9", "break-1000": "break-1001", "\n": ",SCTE35-IN=0xFC\n"} {
		err := exportBreak(t, "ss.", 0).checkWith(func(tag string) string { return strings.Replace(tag, old, forged, 1) })
		require.ErrorContains(t, err, "belongs to no segment", forged)
	}
}

func TestAnEncodersEndIsMissedAfterALongAbsence(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the end was not missed") {
		return
	}
	require.Error(t, exportBreak(t, "ssds.", 15_000).checkWith(dropped), "the end was not missed")
}

func TestARecordingEndsABreakThoughItHasLostTheSegmentWithItsEnd(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the break has no end") {
		return
	}
	require.Contains(t, exportBreak(t, "ssls.", 0).read("480p.m3u8"), ",DURATION=", "the break has no end")
}
