package recorder

import (
	"errors"
	"log/slog"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// feedPatience outlasts an election, and a ledger node's wait to hear all recorders.
	feedPatience = 10 * time.Second
	// lostFor is how long a loss shows in the network's status.
	lostFor = 10 * time.Minute
)

var (
	ownedChannels = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_recorder_channels", Help: "Channels that this recorder owns."})
	behindSeconds = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_recorder_behind_seconds", Help: "The age of the oldest segment that is not known to be stored."})
	spoolBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_recorder_spool_bytes", Help: "Segments that wait on this recorder's disk for the store."})
	diskFailing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_recorder_disk_failing", Help: "1 while overdue segments cannot be written to this recorder's disk."})
	erasureFailing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_recorder_erasure_failing", Help: "1 while the store refuses to erase some video that was deleted or has expired."})
	spooledTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_recorder_spooled_bytes_total", Help: "Bytes written to this recorder's disk, since they were not stored in time."})
	storedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_recorder_stored_bytes_total", Help: "Bytes of renditions written to the store."})
	lostSegments = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_recorder_lost_segments_total", Help: "Positions that were recorded as gaps, since no recorder had them."})
	storeFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_recorder_store_failures_total", Help: "Tries at writing a pack that failed."})
	collisions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_recorder_collisions_total", Help: "Packs that were not stored, since another recorder had written first."})
	writeSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tombola_recorder_write_seconds", Help: "The time that the store took for each pack.", Buckets: prometheus.ExponentialBuckets(0.01, 3, 9)})
)

// A failure is the last error in using a store or a disk.
type failure struct {
	cause  string
	logged time.Time
}

// note logs a failure at most once in a packInterval, since all channels meet it.
func (f *failure) note(what string, err error) {
	if f.cause = strings.ToValidUTF8(err.Error(), "?"); time.Since(f.logged) > packInterval {
		f.logged = time.Now()
		slog.Warn(what+" fails", "error", f.cause)
	}
}

type health struct {
	store, disk failure
	// lost counts the segments since the last calm of lostFor, and lastLost is the time of the newest.
	lost     uint32
	lastLost time.Time
}

func (h *health) noteLost() {
	h.lost, h.lastLost = h.lostLately()+1, time.Now()
	lostSegments.Inc()
}

func (h *health) lostLately() uint32 {
	if time.Since(h.lastLost) > lostFor {
		return 0
	}
	return h.lost
}

// Describe returns the recorder's state for the ledger's nodes, and brings the gauges up to date.
func (r *Recorder) Describe() *v1.Recorder {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := &v1.Recorder{StoreIsFolder: r.Store.Folder != "", LostLately: r.health.lostLately()}
	unfetched := time.Since(r.fed)
	for _, c := range r.channels {
		if c.owned {
			state.Channels++
		}
		if c.failures > 1 {
			state.StoreFailure = r.health.store.cause
		}
		for _, seg := range c.queue {
			switch {
			case seg.place == atGateways:
				unfetched = max(unfetched, time.Since(seg.since))
			case seg.place == onDisk:
				state.SpooledBytes += uint64(seg.bytes())
			case seg.place == inMemory && time.Now().After(seg.overdue):
				state.DiskFailure = r.health.disk.cause
			}
		}
		if c.diskRefusedCopy {
			state.DiskFailure = r.health.disk.cause
		}
		for _, seg := range c.passed {
			state.SpooledBytes += uint64(seg.bytes())
		}
		if len(c.queue) > 0 {
			state.BehindMs = max(state.BehindMs, uint64(time.Since(c.queue[0].since).Milliseconds()))
		}
	}
	if tooOld := r.Store.TooOld(); tooOld != nil {
		state.StoreFailure = tooOld.Error()
	}
	state.UnfetchedMs = uint64(min(unfetched, recording.LongestWait).Milliseconds())
	ownedChannels.Set(float64(state.Channels))
	behindSeconds.Set(float64(state.BehindMs) / 1000)
	spoolBytes.Set(float64(state.SpooledBytes))
	diskFailing.Set(float64(min(len(state.DiskFailure), 1)))
	if kept, ok := errors.AsType[recording.KeptError](r.Library.ErasureFailure()); ok {
		state.ErasureFailure = strings.ToValidUTF8(kept.Cause.Error(), "?")
	}
	erasureFailing.Set(float64(min(len(state.ErasureFailure), 1)))
	return state
}

// Fed says why the recorder does not know what is being listed, if it does not.
func (r *Recorder) Fed() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.fed) > feedPatience {
		return errors.New("no ledger node says what is being listed")
	}
	return nil
}
