package ingest_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file plays uploaders whose numbers wrap so soon that a fault outlasts a lap.

// A resetFilm numbers the frames of files whose timestamps do not: each by its last bytes, and a file's first by its opening too.
type resetFilm struct{ sync.Map }

func eachFrame(t *testing.T, data []byte, take func(tail string, frame mpegts.Frame)) {
	reader := mpegts.Reader{OnFrame: func(_ mpegts.Codec, frame mpegts.Frame) error {
		take(string(frame.Data[len(frame.Data)-8:]), frame)
		return nil
	}}
	_, err := reader.Write(data)
	assert.NoError(t, err)
	assert.NoError(t, reader.Flush())
}

func (r *resetFilm) add(t *testing.T, f *simFile) {
	var upload segmenter.Upload
	eachFrame(t, f.data, func(tail string, frame mpegts.Frame) {
		r.Store(tail, f.firstFrame()+int64(upload.Len()))
		assert.NoError(t, upload.Add(mpegts.H264, frame))
	})
	opening, _ := upload.Opening()
	r.Store(opening, f.firstFrame())
}

func (r *resetFilm) framesIn(t *testing.T, data []byte) (frames []int64) {
	eachFrame(t, data, func(tail string, _ mpegts.Frame) {
		if number, known := r.Load(tail); known {
			frames = append(frames, number.(int64))
		}
	})
	return frames
}

// sendInLapsThrough plays an uploader whose numbers wrap at 4, with a fault that outlasts a lap.
func (s *simulation) sendInLapsThrough(resets bool, fault func()) {
	e := s.newEncoder(0)
	e.files, e.length, e.wrap, e.from, e.resets = 26, 2*time.Second, 4, s.IntN(2), resets
	s.requests.Go(func() {
		time.Sleep(14*time.Second + s.delay(8*time.Second)%(8*time.Second))
		fault()
	})
	s.send(e)
	time.Sleep(20 * time.Second)
}

func TestUploadsWhoseNumbersWrapWithinAnOutageKeepTheirOrderAndTheirCount(t *testing.T) {
	playSeeds(t, func(s *simulation) {
		s.sendInLapsThrough(false, func() { s.inflict(outage, 0, 9*time.Second) })
		s.checkCount()
	})
}

func TestUploadsWhoseNumbersWrapWithinAPauseOfAllGatewaysKeepTheirOrderAndTheirCount(t *testing.T) {
	playSeeds(t, func(s *simulation) {
		s.sendInLapsThrough(false, s.pauseAll)
		if s.files[0].streams { // The pause splits the files that are arriving.
			s.checkNoneIsRefused()
		} else {
			s.checkCount()
		}
	})
}

func TestGapsAreInTimeWhenAllGatewaysWakeWithUploadsInHand(t *testing.T) {
	for try := 0; try < 200 && !t.Failed(); try++ { // It depends on which goroutine runs first.
		playSeed(t, []uint64{133, 453}[try%2], func(s *simulation) { s.sendInLapsThrough(false, s.pauseAll) })
	}
}

func (s *simulation) pauseAll() {
	for g := range simGateways {
		s.requests.Go(func() { s.inflict(pause, g, 22*time.Second) })
	}
}

func TestUploadsThatWrapAndResetTheirTimestampsAreListedOnceThroughAnOutage(t *testing.T) {
	playSeeds(t, func(s *simulation) {
		s.unordered = true
		s.sendInLapsThrough(true, func() { s.inflict(outage, 0, 9*time.Second) })
		s.forgiveLateGaps() // The rule on those needs files to be in order.
		s.checkNoneIsRefused()
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, f := range s.files {
			if f.listedIn(s.shown) > f.frames() {
				s.late = append(s.late, fmt.Sprintf("%s is listed twice", f))
			}
		}
	})
}

func (s *simulation) forgiveLateGaps() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.late = nil
}

// checkCount is for a sole uploader whose files are a segment each.
func (s *simulation) checkCount() {
	s.checkNoneIsRefused()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.shown) != len(s.files) {
		s.late = append(s.late, fmt.Sprintf("%d files have %d positions", len(s.files), len(s.shown)))
	}
}

// checkNoneIsRefused is for a sole uploader.
func (s *simulation) checkNoneIsRefused() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		for _, a := range f.answers {
			if a.status == http.StatusConflict {
				s.late = append(s.late, fmt.Sprintf("%s is taken for another sender's: %s", f, a.text))
			}
		}
	}
}
