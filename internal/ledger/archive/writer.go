package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// syncEvery is for entries that nobody waits for, such as gateways'.
	syncEvery = 250 * time.Millisecond
	// A file of entries is closed at this age or size.
	fileAge, fileBytes = 10 * time.Minute, 32 << 20
	// maxQueuedBytes bounds the entries that wait for a disk that has hung. It is some minutes of a large network's.
	maxQueuedBytes = 64 << 20
	// stopPatience is how long a node that is stopping waits for the disk.
	stopPatience = 10 * time.Second
)

var errHung = errors.New("its disk has hung")

// Config describes one node's archive.
type Config struct {
	FS   vfs.FS
	Dir  string
	Node string
	Key  Key
	// Backups is how many to keep.
	Backups int
	// Freeze returns nil while the node has no state to back up.
	Freeze func() *Frozen
	// Members returns the names of the ledger's nodes.
	Members func() []string
	// Usage returns each channel's totals for its newest hours, and the name of the ledger's life. That is 0 while the node cannot be sure of either.
	Usage func() (life int64, totals []*moneyv1.Batch_Usage)
}

// Frozen is a node's state at one moment.
type Frozen struct {
	Head *moneyv1.BackupPart_Head
	// Groups write their snapshots, the money group first.
	Groups []func(io.Writer) error
}

// A Writer never holds up those who append. If its disk hangs or fails, it drops what waits, and begins again with a backup.
type Writer struct {
	folder
	// These wake the two goroutines that use the disk.
	entriesDue, backupDue chan struct{}
	backupEvery           time.Duration

	mu          sync.Mutex
	queue       []*moneyv1.Batch
	queuedBytes int
	// news has what the playlist groups have done since the last batch.
	news *moneyv1.Batch
	// newest is the state after the last entry that was appended.
	newest *moneyv1.Moment
	chain  *chain
	// saved is the count of the newest entry that this folder alone can restore.
	saved uint64
	// awaited is the highest count that Await has been given.
	awaited uint64
	// These are the counts of the cell's entries: the last that was appended, saved, and awaited.
	cellNewest, cellSaved, cellAwaited uint64
	// changed is closed and replaced when saved or an error changes.
	changed               chan struct{}
	entriesErr, backupErr error
	// waitingSince is when the oldest write began that has not succeeded yet, or zero.
	waitingSince time.Time
	backedUp     time.Time
}

// A chain is entries with none missing between them. They can be restored once it has a backup.
type chain struct {
	// synced and cellSynced are the counts of its last entries on the disk.
	synced, cellSynced uint64
	hasBackup          bool
	// files has the paths of its newest backup, and then of the entries after that.
	files []string
}

// Open makes the folder if there is none. The caller must Run the writer.
func Open(cfg Config) (*Writer, error) {
	w := &Writer{
		entriesDue: make(chan struct{}, 1), backupDue: make(chan struct{}, 1),
		news: &moneyv1.Batch{}, chain: &chain{}, changed: make(chan struct{}), backupEvery: backupEvery - rand.N(backupSpread),
	}
	w.Config = cfg
	w.backedUp = w.lastBackedUp()
	return w, w.open()
}

// Append is money.Hooks.Applied.
func (w *Writer) Append(follows *moneyv1.Mark, entry *moneyv1.Batch_Entry, after *moneyv1.Moment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// The node has started, or has loaded a leader's snapshot.
	jumped := w.newest == nil || !bytes.Equal(w.newest.Mark.Hash, follows.GetHash())
	if jumped {
		w.breakChain()
	}
	w.makeRoom(len(entry.Command))
	if jumped || len(w.queue) == 0 {
		w.queue = append(w.queue, &moneyv1.Batch{Follows: follows})
	}
	batch := w.queue[len(w.queue)-1]
	batch.Entries, batch.End, w.newest = append(batch.Entries, entry), after, after
	if entry.Decision != nil || after.Mark.Count == w.awaited {
		wake(w.entriesDue)
	}
}

// makeRoom drops all that waits, if that many more bytes are too many.
func (w *Writer) makeRoom(bytes int) {
	if w.queuedBytes += bytes; w.queuedBytes > maxQueuedBytes {
		w.queue, w.news.CellEntries, w.queuedBytes = nil, nil, bytes
		w.failEntries(errHung)
	}
}

// AppendNews adds what the playlist groups have done to the next batch.
func (w *Writer) AppendNews(news *moneyv1.Batch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.entriesErr == nil { // Otherwise a backup must follow.
		proto.Merge(w.news, news)
	}
	if len(news.Sessions)+len(news.EndedUploaders) > 0 {
		wake(w.entriesDue) // After a restore, a sender that no archive has could go on air again.
	}
}

func wake(loop chan<- struct{}) {
	select {
	case loop <- struct{}{}:
	default:
	}
}

func (w *Writer) breakChain() {
	w.chain = &chain{}
	wake(w.backupDue)
}

func (w *Writer) failEntries(err error) {
	if w.entriesErr == nil {
		slog.Error("could not write the archive; changes by staff and customers fail unless most other nodes can", "dir", w.Dir, "error", err)
	}
	w.entriesErr = err
	w.breakChain()
	w.announce()
}

func (w *Writer) announce() {
	if w.chain.hasBackup {
		w.saved, w.cellSaved = max(w.saved, w.chain.synced), max(w.cellSaved, w.chain.cellSynced)
	}
	close(w.changed)
	w.changed = make(chan struct{})
}

// Newest names the last entry that was appended. It is nil before the first.
func (w *Writer) Newest() *moneyv1.Mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest.GetMark()
}

// Await returns once this folder can restore the entry with this count, which the node may have yet to apply.
func (w *Writer) Await(ctx context.Context, count uint64) error {
	return w.await(ctx, func() bool {
		if w.awaited = max(w.awaited, count); w.saved < count && count <= w.newest.GetMark().GetCount() {
			wake(w.entriesDue)
		}
		return w.saved >= count
	})
}

// await calls isSaved with the lock held.
func (w *Writer) await(ctx context.Context, isSaved func() bool) error {
	for {
		w.mu.Lock()
		saved, changed, err := isSaved(), w.changed, w.blocker()
		w.mu.Unlock()
		if saved {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// blocker returns what keeps new entries from being saved, if anything does.
func (w *Writer) blocker() error {
	if w.chain.hasBackup {
		return w.entriesErr
	}
	return cmp.Or(w.entriesErr, w.backupErr)
}

// Status is how a Writer is doing.
type Status struct {
	// Saved is the count of the newest entry that the folder can restore.
	Saved uint64
	// Waited is how long it has been trying to save the next.
	Waited time.Duration
	// BackupAge counts from Open, until there is a backup.
	BackupAge time.Duration
	Failure   error
}

// Status is quick.
func (w *Writer) Status() Status {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := Status{Saved: w.saved, BackupAge: time.Since(w.backedUp), Failure: cmp.Or(w.entriesErr, w.backupErr)}
	if !w.waitingSince.IsZero() {
		s.Waited = time.Since(w.waitingSince)
	}
	return s
}

// Run writes until ctx ends, and then what is left. It fails only if that last write does.
func (w *Writer) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { w.writeBackups(ctx) })
	loops.Go(func() { w.writeEntries(ctx) })
	stopped := make(chan struct{})
	go func() { loops.Wait(); close(stopped) }()
	<-ctx.Done()
	err := errHung
	select {
	case <-stopped:
		err = w.Status().Failure
	case <-time.After(stopPatience):
	}
	if err != nil {
		return fmt.Errorf("could not write the archive in %s: %w", w.Dir, err)
	}
	return nil
}

func (w *Writer) writeEntries(ctx context.Context) {
	file, sampler := &entriesFile{folder: &w.folder}, &usageSampler{read: w.Usage}
	defer file.close()
	syncs, samples := time.Tick(syncEvery), time.Tick(usageEvery)
	for stopping := false; !stopping; {
		select {
		case <-w.entriesDue:
		case <-syncs:
		case <-samples:
			w.AppendNews(sampler.sample())
		case <-ctx.Done():
			w.AppendNews(sampler.sample())
			stopping = true
		}
		if w.flush(file) != nil {
			pace.Sleep(ctx, time.Second)
		}
	}
}

func (w *Writer) flush(file *entriesFile) error {
	batches, chain, cellCount := w.take()
	if len(batches) == 0 {
		return nil
	}
	members := w.Members()
	for _, batch := range batches {
		batch.Members = members
	}
	err := file.append(batches)
	if err == nil {
		if err = w.check(w.noteFile(chain, file.path)); err != nil {
			file.close()
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.failEntries(err)
		return err
	}
	if w.entriesErr != nil {
		slog.Info("the archive is being written again", "dir", w.Dir)
		wake(w.backupDue)
	}
	chain.synced, chain.cellSynced, w.entriesErr = batches[len(batches)-1].End.Mark.Count, cellCount, nil
	if w.blocker() == nil {
		w.waitingSince = time.Time{}
	}
	w.announce()
	return nil
}

// noteFile returns a chain's files, which end with this one of entries.
func (w *Writer) noteFile(of *chain, path string) []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(of.files, path) {
		of.files = append(of.files, path)
	}
	return of.files
}

// take empties the queue. It also returns the chain that its last entry belongs to, and the count of the cell's last.
func (w *Writer) take() ([]*moneyv1.Batch, *chain, uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	batches := w.queue
	if len(batches) == 0 {
		if w.newest == nil || proto.Size(w.news) == 0 {
			return nil, nil, 0
		}
		batches = []*moneyv1.Batch{{Follows: w.newest.Mark, End: w.newest}}
	}
	last := batches[len(batches)-1]
	proto.Merge(last, w.news)
	w.queue, w.queuedBytes, w.news = nil, 0, &moneyv1.Batch{}
	w.waitingSince = cmp.Or(w.waitingSince, time.Now())
	return batches, w.chain, w.cellNewest
}

// An entriesFile is the open one, if there is one.
type entriesFile struct {
	folder *folder
	file   vfs.File
	path   string
	opened time.Time
	size   int
}

func (f *entriesFile) append(batches []*moneyv1.Batch) (err error) {
	var frames []byte
	for _, batch := range batches {
		if frames, err = f.folder.Key.appendFrame(frames, batch); err != nil {
			return err
		}
	}
	write := func(file io.Writer) error {
		_, err := file.Write(frames)
		return err
	}
	if f.size >= fileBytes || time.Since(f.opened) >= fileAge {
		f.close()
	}
	if f.file == nil {
		f.path = f.folder.nextPath(entriesKind)
		f.file, err = f.folder.create(f.path, write)
		f.opened, f.size = time.Now(), 0
	} else if err = cmp.Or(write(f.file), f.file.Sync()); err != nil {
		f.close()
	}
	f.size += len(frames)
	return err
}

func (f *entriesFile) close() {
	if f.file != nil {
		_ = f.file.Close() // All that counts as saved has been synced.
		f.file = nil
	}
}
