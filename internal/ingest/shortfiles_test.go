package ingest_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

const shortFileFps = 25

// shortFile returns a film's pictures and sound from one time to another.
func shortFile(t *testing.T, film uint64, from, to time.Duration) []byte {
	const pictureTicks, soundTicks = 90_000 / shortFileFps, 1920
	first, end := from.Milliseconds()*mpegts.TicksPerMs, to.Milliseconds()*mpegts.TicksPerMs
	var times []mpegts.Time
	var sound []mpegts.Frame
	for at := first; at < end; at++ {
		if at%pictureTicks == 0 {
			times = append(times, mpegts.Time(at))
		}
		if at%soundTicks == 0 {
			sound = append(sound, mpegts.Frame{PTS: mpegts.Time(at), DTS: mpegts.Time(at), Data: aac.SilenceLike([]byte{0xff, 0xf1, 0x4c, 0x80})})
		}
	}
	info, err := mpegts.Scan(filler.Fill(film, 640, 360, times, 2*len(times)*mpegts.PacketBytes))
	require.NoError(t, err)
	return mpegts.Write(mpegts.H264, info.Video.Frames(), sound)
}

func TestTheGapOfALostShortFileIsNotAlsoFilledWithTheLastPicture(t *testing.T) {
	const files, lost = 12, 6
	for _, length := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		withUploads(t, func(u *uploads) {
			var requests sync.WaitGroup
			for i := range files {
				if from := time.Duration(i) * length; i != lost {
					requests.Go(func() { u.okAs(fmt.Sprint(i, ".ts"), shortFile(t, uint64(i), from, from+length)) })
				}
				time.Sleep(length)
			}
			requests.Wait()
			require.Equal(t, positionsBut(files, lost), u.positions(), "files of %v", length)
			for _, s := range u.listed() {
				assert.EqualValues(t, length*shortFileFps/time.Second, s.Source.Frames, "files of %v, position %d", length, s.Source.Position)
				assert.EqualValues(t, length.Milliseconds(), s.Source.DurationMs, "files of %v, position %d", length, s.Source.Position)
			}
		})
	}
}

// Numbers of one-second files keep up with a clock, and in a stall their arrival shows nothing.
func TestACountedOneSecondFileThatIsLostInAStallIsAGap(t *testing.T) {
	for _, lost := range []int{20, playlist.RememberedUploads + 20, 159} {
		withUploads(t, func(u *uploads) {
			var requests sync.WaitGroup
			files, began := lost+10, time.Now()
			for i := range files {
				if time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second))); i == lost-1 {
					time.Sleep(4 * time.Second)
				}
				if i != lost {
					requests.Go(func() { u.okAs(fmt.Sprint(i, ".ts"), shortFile(t, uint64(i), 0, time.Second)) })
					time.Sleep(20 * time.Millisecond)
				}
			}
			requests.Wait()
			assert.Equal(t, positionsBut(files, lost), u.positions())
		})
	}
}

// An uploader that returns after a long stall, or after a slate, begins a broadcast in the middle of its count.
func TestAnUploaderThatResumesItsCountInANewBroadcastLosesNoFile(t *testing.T) {
	withUploads(t, func(u *uploads) {
		sender := lossySender{resetsClock: true}
		var requests sync.WaitGroup
		send := func(i int, pause time.Duration) {
			requests.Go(func() { u.okAs(fmt.Sprint(i, ".ts"), sender.file(i)) })
			time.Sleep(pause)
		}
		for i := range 4 {
			send(i, 2*time.Second)
		}
		time.Sleep(playview.Silence + 5*time.Second)
		send(4, time.Second)
		for _, i := range []int{6, 5, 8, 7} {
			send(i, 20*time.Millisecond)
		}
		requests.Wait()
		assert.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, u.filesListed(sender, 9))
	})
}
