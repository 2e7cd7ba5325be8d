// Package library reads recordings. It runs in each recorder, where it makes the files under /vod/, lists, clips and deletes
// recordings, and applies retention. Gateways and admins call it through a Client, so they need no key to the store.
package library

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// The caches take about 60 MB when full, however long the recordings are.
	cachedHeads, cachedPages = 1024, 256
	// readsAtOnce bounds one request's reads of the store.
	readsAtOnce = 32
)

// errBehind means that another recorder may have entries which this one cannot read yet.
var errBehind = errors.New("this recorder does not have the recording's newest segments")

// An InvalidError says why no recorder can make a clip or a thumbnail.
type InvalidError string

func (e InvalidError) Error() string { return string(e) }

func invalid(format string, args ...any) error { return InvalidError(fmt.Sprintf(format, args...)) }

// A Ledger says what has become of a channel that has recordings, and takes events.
type Ledger interface {
	GetRetention(context.Context, *pb.GetRetentionRequest) (*pb.GetRetentionResponse, error)
	AnnounceRecording(context.Context, *pb.AnnounceRecordingRequest) (*pb.AnnounceRecordingResponse, error)
}

// A Recorder also reads the segments that it has yet to store.
type Recorder interface {
	recording.Reader
	// MayShow reports whether a head of a live recording is as long as any that a recorder has shown.
	MayShow(*recording.Head) bool
	// Newest returns a channel's newest recording that is known without the store.
	Newest(recording.Channel) (ref recording.Ref, known bool)
	// NextIsDue reports whether a segment is listed for a recording that the store does not have yet.
	NextIsDue(recording.Channel) bool
	// CatchUp returns once a channel's recordings can be read up to all that was listed before the call.
	CatchUp(context.Context, recording.Channel) error
	// Withdrawals returns those of a channel that the store may lack, and how many the recorder has heard of in all.
	Withdrawals(recording.Channel) (pending []recording.Withdrawal, heard int)
}

// A Library is safe for concurrent use.
type Library struct {
	// Thumbnails must be set before any is asked for.
	Thumbnails Thumbnails

	store  *recording.Store
	reader Recorder
	ledger Ledger
	// The recorder signs clips for the network.
	network             proof.Key
	recorder            *identity.Identity
	clipping            *semaphore.Weighted
	deleting, repeating singleflight.Group

	heads *lru.Cache[recording.Ref, cachedHead]
	pages *lru.Cache[pageKey, []recording.Entry]
	texts textCache
	// meters has a *storageMeter for each account that was asked about.
	meters sync.Map
	// loggedOrphans has each recording.Channel that has been logged as one.
	loggedOrphans sync.Map
	// kept is the ErasureFailure.
	kept atomic.Pointer[error]
}

type cachedHead struct {
	*recording.Head
	read time.Time
	// withdrawals counts those of its channel that had been heard of by then.
	withdrawals int
}

type pageKey struct {
	id string
	at recording.Location
}

// New returns a recorder's library.
func New(store *recording.Store, reader Recorder, ledger Ledger, network proof.Key, recorder *identity.Identity) *Library {
	l := &Library{store: store, reader: reader, ledger: ledger, network: network, recorder: recorder, clipping: semaphore.NewWeighted(clipsAtOnce)}
	l.heads, _ = lru.New[recording.Ref, cachedHead](cachedHeads) // Only a size of 0 is refused.
	l.pages, _ = lru.New[pageKey, []recording.Entry](cachedPages)
	return l
}

// cachedHead withdraws all that the recorder has heard of by now, whether or not the store does.
func (l *Library) cachedHead(ctx context.Context, ref recording.Ref, maxAge time.Duration) (*recording.Head, error) {
	head, ok := l.heads.Get(ref)
	pending, heard := l.reader.Withdrawals(ref.Channel)
	if !ok || time.Since(head.read) >= maxAge || isUnfinished(head.Head) || head.withdrawals != heard {
		head.read, head.withdrawals = time.Now(), heard
		var err error
		if head.Head, err = l.readHeadWithdrawing(ctx, ref, pending); err != nil {
			return nil, err
		}
		l.heads.Add(ref, head)
	}
	return l.store.UnlessDeleted(head.Head) // Another recorder may have deleted it since.
}

func (l *Library) head(ctx context.Context, r Recording, maxAge time.Duration) (*recording.Head, error) {
	head, err := l.headOrTombstone(ctx, r, maxAge)
	switch {
	case err != nil || isVisible(head):
		return head, err
	case head.Damaged:
		return nil, ErrDamaged
	}
	return nil, recording.ErrNotFound
}

// presentHead is head for an answer that shows where a recording ends. For a live one, only its owner gives that.
func (l *Library) presentHead(ctx context.Context, r Recording, maxAge time.Duration) (*recording.Head, error) {
	head, err := l.head(ctx, r, maxAge)
	if err == nil && !head.Closed() && !l.reader.MayShow(head) {
		return nil, errBehind
	}
	return head, err
}

func isVisible(head *recording.Head) bool { return !head.Deleted && !isUnfinished(head) }

// isUnfinished is for a clip or a late recording. Neither is shown until it is ready.
func isUnfinished(head *recording.Head) bool { return !head.Ref.InSequence() && !head.Closed() }

func isUnfinishedClip(head *recording.Head) bool { return head.Ref.IsClip() && !head.Closed() }

// readPage returns the entries that a head counts in one of its pages.
func (l *Library) readPage(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error) {
	entries, err := l.reader.Page(ctx, head, index)
	if err != nil {
		return nil, err
	}
	count := pageLength(&head.Manifest, index)
	if len(entries) < count {
		return nil, errBehind
	}
	return entries[:count], nil
}

// page returns one without what has been withdrawn.
func (l *Library) page(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error) {
	entries, err := l.wholePage(ctx, head, index)
	return head.WithoutWithdrawn(index, entries), err
}

// wholePage is readPage through a cache.
func (l *Library) wholePage(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error) {
	key := pageKey{head.Manifest.ID, head.Pages[index].Location}
	if entries, ok := l.pages.Get(key); ok {
		return entries, nil
	}
	entries, err := l.readPage(ctx, head, index)
	if stored := key.at.Pack != 0; err == nil && stored {
		l.pages.Add(key, entries)
	}
	return entries, err
}

func pageLength(m *proof.Manifest, index int) int {
	return min(proof.PageEntries, int(m.Entries)-index*proof.PageEntries)
}

// readAll returns read(0) to read(count-1), several of which run at once.
func readAll[T any](ctx context.Context, count int, read func(ctx context.Context, i int) (T, error)) ([]T, error) {
	results := make([]T, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i := range count {
		group.Go(func() (err error) {
			results[i], err = read(ctx, i)
			return err
		})
	}
	return results, group.Wait()
}
