package vod

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// ffmpeg quits at the first 503 for a playlist, and skips a segment that gets one. So those requests are held
// while the recorders or the ledger are out, as a live playlist's are.

// probeEvery is the least time between two probes of one recording.
const probeEvery = 250 * time.Millisecond

// errCutOff ends a hold, since the recorder is up, and another gateway may reach it.
var errCutOff = errors.New("this gateway cannot reach the recording's recorder")

// A HoldPolicy says which requests may wait out an outage. The zero value holds none.
type HoldPolicy struct {
	MaxHeld int
	// Healthy is false while another gateway would do better.
	Healthy func() bool
}

func isOutage(err error) bool {
	return errors.Is(err, library.ErrUnavailable) || errors.Is(err, errNoLedger)
}

// wantsHold is false for a cache that sends "Prefer: wait=6", because it would take a longer wait for the gateway's failure.
func wantsHold(r *viewers.Request) bool {
	isVideo := path.Ext(r.File) == ".m3u8" || path.Ext(r.File) == ".ts"
	return isVideo && r.Subject.Recording != "" && !strings.HasPrefix(r.Header.Get("Prefer"), "wait=")
}

// serveAfterOutage takes a request that has failed with err.
func (route *Route) serveAfterOutage(r *viewers.Request, err error) error {
	defer route.held.Add(-1)
	if route.held.Add(1) > int64(route.Hold.MaxHeld) {
		return err
	}
	route.warn.Do(func() { slog.Warn("viewers are waiting for a recording", "channel", r.Subject.Channel, "error", err) })
	for isOutage(err) && route.awaitRecording(r) {
		err = route.serve(r)
		if path.Ext(r.File) == ".ts" {
			break // The recording is there, so a segment that it lacks may never come.
		}
	}
	return err
}

// awaitRecording reports true once the ledger and a recorder answer for the recording. All of its viewers share one probe.
func (route *Route) awaitRecording(r *viewers.Request) bool {
	subject := r.Subject
	for route.Hold.Healthy() {
		select {
		case probe := <-route.probes.DoChan(subject.Recording, func() (any, error) { return nil, route.probe(subject) }):
			if !isOutage(probe.Err) {
				return !errors.Is(probe.Err, errCutOff)
			}
		case <-r.Context().Done():
			return false
		}
	}
	return false
}

func (route *Route) probe(subject viewers.Subject) error {
	time.Sleep(probeEvery)
	ctx, cancel := context.WithTimeout(context.Background(), answerLimit)
	defer cancel()
	of, err := recordingOf(ctx, route.registry, subject)
	if err != nil {
		return err
	}
	request := library.FileRequest{Recording: of, Name: library.ManifestFile}
	_, err = route.library.File(ctx, request, library.AnySize)
	if isOutage(err) && route.library.CutOff(context.Background(), subject.Channel) {
		return errCutOff
	}
	return err
}
