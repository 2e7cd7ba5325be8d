package keptsources

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// An order that comes between an undated source's end and the check of its terms may cost that source, so the check is soon.
	checkEvery, checkTimeout = 500 * time.Millisecond, 3 * time.Second
	// A recording gets a pack every 10 s.
	settleEvery, settleTimeout = 5 * time.Second, 5 * time.Minute
	// channelsAtOnce bounds the sources that are in memory on their way to the store.
	channelsAtOnce = 8
	// sourcesAtOnce are stored for each listing of their channel's recordings.
	sourcesAtOnce = 32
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
	Network proof.Key
	// Identity signs the recordings that have nothing but sources.
	Identity *identity.Identity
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
	disk      *disk
	forbidden forbiddenTries
	warn      rate.Sometimes
}

// Open returns a keeper that goes on with what its folder holds. It writes nothing until it is given a source.
func Open(config Config) (*Keeper, error) {
	disk, err := openDisk(config.Dir, config.DiskBytes)
	return &Keeper{Config: config, disk: disk, forbidden: newForbiddenTries(), warn: rate.Sometimes{Interval: time.Minute}}, err
}

// Describe adds the keeper's state to a recorder's.
func (k *Keeper) Describe(r *v1.Recorder) {
	bytes, dropped := k.disk.usage()
	r.KeepsSources, r.KeptSourceBytes, r.SourcesDroppedLately = true, uint64(bytes), dropped
}

// Run moves sources from the disk to the store until ctx ends. Terms have a loop of their own, which needs only the money group.
func (k *Keeper) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		pace.Repeat(ctx, checkEvery, func() {
			k.forEach(ctx, k.disk.channelsWith((*held).awaitsTermsCheck), func(channel recording.Channel) error {
				_, err := k.readOrders(ctx, channel, k.disk.sourcesOf(channel))
				return err
			})
		})
	})
	pace.Repeat(ctx, settleEvery, func() {
		if k.Recorder.Fed() == nil {
			k.forEach(ctx, k.disk.channelsWith(func(*held) bool { return true }), func(channel recording.Channel) error {
				_, err := k.settle(ctx, channel)
				return err
			})
		}
	})
}

func (k *Keeper) forEach(ctx context.Context, channels []recording.Channel, do func(recording.Channel) error) {
	var all errgroup.Group
	all.SetLimit(channelsAtOnce)
	for _, channel := range channels {
		all.Go(func() error { return do(channel) })
	}
	if err := all.Wait(); err != nil && ctx.Err() == nil {
		k.warn.Do(func() { slog.Warn("kept sources wait on the disk", "error", err) })
	}
}

// readOrders asks the ledger about a channel, for some of its sources.
func (k *Keeper) readOrders(ctx context.Context, channel recording.Channel, sources []*held) (*v1.GetRetentionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	question := &v1.GetRetentionRequest{Account: channel.Account, Channel: channel.Name, CreationId: channel.CreationID}
	for _, h := range sources {
		if number := h.Statement.Source.Broadcast; h.isDated() && (question.OrdersFromBroadcast == nil || number < *question.OrdersFromBroadcast) {
			question.OrdersFromBroadcast = &number
		}
	}
	now, err := k.Ledger.GetRetention(ctx, question)
	if err != nil {
		return nil, err
	}
	for _, h := range sources {
		k.disk.checkTerms(h, now)
		k.forbidden.note(&h.Header, now.Orders)
	}
	return now, nil
}

func (k *Keeper) finish(h *held, outcome prometheus.Counter) {
	k.disk.remove(h)
	outcome.Inc()
}

// settle stores or discards all of a channel's sources that it can. It counts those that still wait, by the ID of the recording that may get them.
func (k *Keeper) settle(ctx context.Context, channel recording.Channel) (waiting map[string]int, err error) {
	limited, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	sources := k.disk.sourcesOf(channel)
	if len(sources) == 0 {
		return nil, nil
	}
	sortByPreference(sources)
	waiting = map[string]int{}
	now, err := k.readOrders(limited, channel, sources)
	for some := range slices.Chunk(sources, sourcesAtOnce) {
		if err == nil {
			err = k.settleSome(limited, now, some, waiting)
		}
	}
	if err != nil && ctx.Err() == nil {
		for _, h := range sources {
			k.disk.calmFor(h, false) // The next recording may be held up by the same trouble.
		}
	}
	return waiting, err
}

// sortByPreference chooses among the cuts of one upload, of which the first is stored.
// A retry is dated by when it came, so it would sort among later video. Of the rest, one that has a position is better.
func sortByPreference(sources []*held) {
	firstTries := map[uint64]uint64{}
	for _, h := range sources {
		made := h.Statement.Source.Time
		firstTries[h.Upload] = min(made, cmp.Or(firstTries[h.Upload], made))
	}
	retries := func(h *held) int {
		if source := &h.Statement.Source; h.Upload != 0 && source.Time-firstTries[h.Upload] > uint64(source.DurationMs/2) {
			return 1
		}
		return 0
	}
	slices.SortFunc(sources, func(a, b *held) int {
		x, y := a.entry(), b.entry()
		return cmp.Or(cmp.Compare(retries(a), retries(b)), cmp.Compare(y.Broadcast, x.Broadcast), cmp.Compare(x.Position, y.Position), cmp.Compare(x.Time, y.Time))
	})
}

// settleSome takes sources of one channel, which had come before the ledger gave that answer.
func (k *Keeper) settleSome(ctx context.Context, now *v1.GetRetentionResponse, sources []*held, waiting map[string]int) (err error) {
	j, err := newJudge(ctx, k.Store, sources[0].Channel, uint64(now.NowUnixMs))
	if err != nil {
		return err
	}
	filing := &filing{Keeper: k, judge: j, touched: map[recording.Ref][]*held{}}
	defer func() { err = errors.Join(err, filing.finish(ctx)) }()
	for _, h := range sources {
		p, err := k.place(j, now, h)
		if err != nil {
			return err
		}
		switch k.afterPatience(h, p.verdict) {
		case discard:
			k.finish(h, discardedSources)
		case keep:
			if err := filing.add(ctx, h, p.home); err != nil {
				return err
			}
		case wait, keepAtEnd:
			waiting[p.home.Manifest.ID]++
		case homeless, unjudged:
		}
	}
	return nil
}

func (k *Keeper) place(j *judge, now *v1.GetRetentionResponse, h *held) (placing, error) {
	switch {
	case now.State == v1.GetRetentionResponse_STATE_DELETED:
		return placing{verdict: discard}, nil
	case !h.isDated():
		return j.placeUndated(&h.Statement.Source, k.disk.checkTerms(h, now))
	case h.isForbidden(now.Orders), k.forbidden.asFirstTry(h.Header).isForbidden(now.Orders):
		if now.Orders.InDoubt {
			return placing{verdict: unjudged}, nil
		}
		return placing{verdict: discard}, nil
	}
	return j.place(&h.Statement.Source, h.Dates)
}

// afterPatience makes a verdict final once no next recording has come for the source.
func (k *Keeper) afterPatience(h *held, v verdict) verdict {
	switch waited := k.disk.calmFor(h, v != wait && v != unjudged && !k.Recorder.NextIsDue(h.Channel)); {
	case v == homeless && waited >= homelessPatience && !h.isDated():
		return discard // The last release could not read a recording of its own.
	case v == keepAtEnd && waited >= endPatience, v == homeless && waited >= homelessPatience:
		return keep
	}
	return v
}
