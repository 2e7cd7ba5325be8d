package pipeline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

func video(width, height int, frameRate, preRoll uint32) work.Basis {
	return work.Basis{Width: width, Height: height, FrameRate: frameRate, PreRoll: preRoll, Ms: 2000}
}

func requireVerdict(t *testing.T, want string, err error) {
	t.Helper()
	if want == "" {
		require.NoError(t, err)
		return
	}
	require.ErrorIs(t, err, ingest.ErrOverLimit)
	require.ErrorContains(t, err, want)
}

func TestCapsOnPictureAndFrameRate(t *testing.T) {
	caps := &v1.ChannelSettings{MaxPixels: new(uint32(1280 * 720)), MaxFrameRate: new(uint32(60))}
	for b, want := range map[work.Basis]string{
		video(1280, 720, 62_500, 0): "",
		video(720, 1280, 30_000, 0): "",
		video(0, 0, 0, 0):           "",
		video(1280, 722, 30_000, 0): "1280x722, and the channel's cap is 921600 pixels",
		video(640, 360, 72_000, 0):  "72 frames a second, and the channel's cap is 60",
	} {
		requireVerdict(t, want, checkPicture(b, caps))
		requireVerdict(t, "", checkPicture(b, nil))
	}
}

func TestOnlyWhatNoWorkerCouldMakeInTimeIsRefused(t *testing.T) {
	usual, huge := proof.DefaultLadder(), []proof.Profile{{Name: "2160p", Height: 2160}}
	requireVerdict(t, "", checkCost(video(1920, 1080, 60_000, 0), usual, work.Core))
	requireVerdict(t, "", checkCost(video(1920, 1080, 30_000, 240), usual, 0))
	requireVerdict(t, "", checkCost(video(3840, 2160, 30_000, 0), usual, 4*work.Core))
	requireVerdict(t, "3840x2160 at 240 frames a second, and no worker could decode it in time;", checkCost(video(3840, 2160, 240_000, 0), usual, 64*work.Core))
	requireVerdict(t, "keyframes so far apart", checkCost(video(3840, 2160, 30_000, 480), usual, 64*work.Core))
	requireVerdict(t, `encode its rendition "2160p"`, checkCost(video(3840, 2160, 50_000, 0), huge, 64*work.Core))
	requireVerdict(t, "add a larger worker", checkCost(video(1920, 1080, 60_000, 0), usual, work.Core/10))
}

func TestTheCapOnBitrateAllowsABurst(t *testing.T) {
	refusedAt := func(preRoll int, kbps ...int) int {
		var in inputState
		for i, k := range kbps {
			e := &validate.Expectation{Source: proof.Source{Position: proof.Position(i), DurationMs: 2000, Frames: 60}}
			e.Info.Video = mpegts.Track{Units: make([]mpegts.AccessUnit, 60+preRoll), Bytes: k * 250 * (60 + preRoll) / 60}
			err := in.checkBitrate(e, 1000)
			require.Equal(t, err, in.checkBitrate(e, 1000), "a segment that is sent again counts once")
			if err != nil {
				return i
			}
		}
		return -1
	}
	require.Equal(t, -1, refusedAt(0, 1900, 1000, 1000, 100, 1900))
	require.Equal(t, -1, refusedAt(240, 1000, 1000, 1000))
	require.Equal(t, 0, refusedAt(0, 2100))
	require.Equal(t, 3, refusedAt(0, 1300, 1300, 1300, 1300))
	require.Equal(t, 2, refusedAt(0, 10, 10, 2100), "a quiet time earns no credit")
}

func TestANewBroadcastGetsNoNewBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var in inputState
		begin := func(after time.Duration, position proof.Position) error {
			time.Sleep(after)
			e := &validate.Expectation{Source: proof.Source{Position: position, DurationMs: 2000, Frames: 60}}
			e.Info.Video = mpegts.Track{Units: make([]mpegts.AccessUnit, 60), Bytes: 1900 * 250}
			in.restarted = true
			return in.checkBitrate(e, 1000)
		}
		require.NoError(t, begin(0, 0))
		require.ErrorIs(t, begin(6*time.Second, 3), ingest.ErrOverLimit, "two files went to other gateways")
		require.ErrorIs(t, begin(2*time.Second, 3), ingest.ErrOverLimit, "the next file is refused too")
		require.NoError(t, begin(4*time.Second, 3), "it has been off air for 2 s")
	})
}
