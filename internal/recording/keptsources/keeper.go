package keptsources

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// An order that comes between a source's end and the check of its terms may cost that source, so the check is soon.
	checkEvery, checkTimeout = 500 * time.Millisecond, 3 * time.Second
	// A recording gets a pack every 10 s.
	settleEvery, settleTimeout = 5 * time.Second, 5 * time.Minute
	// channelsAtOnce bounds the sources that are in memory on their way to the store.
	channelsAtOnce = 8
	// A source waits for its channel's next recording for endPatience if the last has its broadcast, and otherwise for homelessPatience.
	endPatience, homelessPatience = 30 * time.Second, 10 * time.Minute
)

var (
	diskBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_recorder_kept_source_bytes", Help: "Sources of segments that were not listed, which wait on this recorder's disk."})
	outcomes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tombola_recorder_kept_sources_total", Help: "Such sources that were stored, discarded as part of no recording, or dropped for want of room.",
	}, []string{"outcome"})
	storedSources, discardedSources, droppedSources = outcomes.WithLabelValues("stored"), outcomes.WithLabelValues("discarded"), outcomes.WithLabelValues("dropped")
)

// A Ledger says what has become of a channel.
type Ledger interface {
	GetRetention(context.Context, *v1.GetRetentionRequest) (*v1.GetRetentionResponse, error)
}

// A Recorder is the one that the keeper runs in.
type Recorder interface {
	// Fed fails while the ledger is out.
	Fed() error
	// NextIsDue reports whether a segment is listed for a recording that the store does not have yet.
	NextIsDue(recording.Channel) bool
}

// Config is what a keeper works with.
type Config struct {
	Network  proof.Key
	Store    *recording.Store
	Ledger   Ledger
	Recorder Recorder
	// The sources in Dir may take DiskBytes, and those that are arriving MemoryBytes.
	Dir                    string
	DiskBytes, MemoryBytes int64
}

// A Keeper is a recorder's part. It is safe for concurrent use.
type Keeper struct {
	Config
	disk *disk
	warn rate.Sometimes
}

// Open returns a keeper that goes on with what its folder holds. It writes nothing until it is given a source.
func Open(config Config) (*Keeper, error) {
	disk, err := openDisk(config.Dir, config.DiskBytes)
	return &Keeper{Config: config, disk: disk, warn: rate.Sometimes{Interval: time.Minute}}, err
}

// Describe adds the keeper's state to a recorder's. Before version 8 it asks for no sources, since the last release would never erase them from the disk.
func (k *Keeper) Describe(r *v1.Recorder) {
	bytes, dropped := k.disk.usage()
	if r.KeepsSources = k.Store.Takedowns.State().Kept; r.KeepsSources {
		r.KeptSourceBytes, r.SourcesDroppedLately = uint64(bytes), dropped
	}
}

// Run moves sources from the disk to the store until ctx ends. Terms have a loop of their own, so that a slow store does not hold them up.
func (k *Keeper) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		k.repeat(ctx, checkEvery, func(h *held) bool { return h.terms == unchecked }, func(channel recording.Channel) error {
			_, err := k.checkTerms(ctx, channel)
			return err
		})
	})
	k.repeat(ctx, settleEvery, func(*held) bool { return true }, func(channel recording.Channel) error {
		_, err := k.settle(ctx, channel)
		return err
	})
}

// repeat sees to each channel that has a wanted source, whenever the ledger is there.
func (k *Keeper) repeat(ctx context.Context, every time.Duration, wanted func(*held) bool, do func(recording.Channel) error) {
	pace.Repeat(ctx, every, func() {
		var all errgroup.Group
		all.SetLimit(channelsAtOnce)
		for _, channel := range k.disk.channelsWith(wanted) {
			if k.Recorder.Fed() == nil {
				all.Go(func() error { return do(channel) })
			}
		}
		if err := all.Wait(); err != nil && ctx.Err() == nil {
			k.warn.Do(func() { slog.Warn("kept sources wait on the disk", "error", err) })
		}
	})
}

// checkTerms asks the ledger about a channel, and returns those of its sources that came before the question. A deleted channel's are erased.
func (k *Keeper) checkTerms(ctx context.Context, channel recording.Channel) ([]*held, error) {
	sources := k.disk.sourcesOf(channel)
	if len(sources) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	now, err := k.Ledger.GetRetention(ctx, &v1.GetRetentionRequest{Account: channel.Account, Channel: channel.Name, CreationId: channel.CreationID})
	if err != nil {
		return sources, err
	}
	if now.State == v1.GetRetentionResponse_STATE_DELETED {
		for _, h := range sources {
			k.finish(h, discardedSources)
		}
		return nil, nil
	}
	// A channel that a restore has lost can have had no order since. Staff may yet give its recordings back to their owner.
	isLost := now.State == v1.GetRetentionResponse_STATE_UNSPECIFIED
	for _, h := range sources {
		k.disk.noteTerms(h, isLost || bytes.Equal(now.SenderTerms, h.Terms[:]), uint64(now.NowUnixMs))
	}
	return sources, nil
}

func (k *Keeper) finish(h *held, outcome prometheus.Counter) {
	k.disk.remove(h)
	outcome.Inc()
}

// settle stores or discards all of a channel's sources that it can. It counts those that still wait, by the ID of the recording that may get them.
func (k *Keeper) settle(ctx context.Context, channel recording.Channel) (waiting map[string]int, err error) {
	limited, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	sources, err := k.checkTerms(limited, channel)
	if err == nil && len(sources) > 0 {
		waiting, err = k.settleAll(limited, channel, sources)
	}
	if err != nil && ctx.Err() == nil {
		for _, h := range sources {
			k.disk.calmFor(h, false) // The next recording may be held up by the same trouble.
		}
	}
	return waiting, err
}

func (k *Keeper) settleAll(ctx context.Context, channel recording.Channel, sources []*held) (waiting map[string]int, err error) {
	j, err := newJudge(ctx, k.Store, channel)
	if err != nil {
		return nil, err
	}
	waiting, written := map[string]int{}, map[recording.Ref]bool{}
	defer func() {
		for ref := range written {
			err = errors.Join(err, k.eraseIfDeleted(ctx, ref))
		}
	}()
	for _, h := range sources {
		v, head, err := j.place(&h.Statement.Source, k.disk.standingOf(h))
		if err != nil {
			return nil, err
		}
		switch k.afterPatience(h, v) {
		case discard:
			k.finish(h, discardedSources)
		case keep:
			written[head.Ref] = true
			if err := k.moveToStore(ctx, h, head.Ref); err != nil {
				return nil, err
			}
		case wait, keepAtEnd:
			waiting[head.Manifest.ID]++
		case homeless:
		}
	}
	return waiting, nil
}

// afterPatience makes a verdict final once no next recording has come for the source.
func (k *Keeper) afterPatience(h *held, v verdict) verdict {
	switch waited := k.disk.calmFor(h, v != wait && !k.Recorder.NextIsDue(h.Channel)); {
	case v == keepAtEnd && waited >= endPatience:
		return keep
	case v == homeless && waited >= homelessPatience:
		return discard
	}
	return v
}

func (k *Keeper) moveToStore(ctx context.Context, h *held, ref recording.Ref) error {
	data, err := k.disk.read(h, k.Network)
	if errors.Is(err, errDamaged) {
		if err = k.Store.AddDroppedSource(ctx, ref, h.entry()); err == nil {
			k.disk.remove(h)
		}
		return err
	}
	if err == nil {
		err = k.Store.AddSource(ctx, ref, &h.Statement, data)
	}
	if err == nil {
		k.finish(h, storedSources)
	}
	return err
}

// eraseIfDeleted sees to sources that were written while their recording was being deleted. If the recorder dies first, a sweep does.
func (k *Keeper) eraseIfDeleted(ctx context.Context, ref recording.Ref) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkTimeout)
	defer cancel()
	head, err := k.Store.Head(ctx, ref)
	if err != nil || !head.IsTombstone() {
		return err
	}
	return k.Store.Delete(ctx, ref)
}
