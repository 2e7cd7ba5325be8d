// Package wallet keeps a worker's tickets, in memory and on disk, until their draws.
package wallet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof/canon"
)

// gather is how long a record waits for others to share its sync, unless it is awaited. A sync is
// a large part of the CPU that a small job takes, and few jobs are over this soon.
const gather = 50 * time.Millisecond

var errClosed = errors.New("the wallet is closed")

// A Mark is a place in the order of writes.
type Mark uint64

// A Wallet is safe for concurrent use. Only Await waits for the disk.
type Wallet struct {
	owner Owner
	dir   *os.File    // holds the lock
	log   *logFile    // the writer's alone
	due   *time.Timer // wakes the writer
	done  chan struct{}

	mu              sync.Mutex
	durable         sync.Cond
	holdings        holdings
	recorded        Totals
	pending         []byte
	queued, written Mark
	closing         bool
	err             error
}

// Open locks the folder, which it makes if need be, and reads its tickets. The caller must Close the wallet.
func Open(path string, owner Owner) (*Wallet, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	w := &Wallet{owner: owner, dir: dir, due: time.NewTimer(gather), done: make(chan struct{})}
	w.durable.L = &w.mu
	if err := w.load(); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	go w.write()
	return w, nil
}

func (w *Wallet) load() (err error) {
	if err := unix.Flock(int(w.dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("%s is in use by another worker; give each a dir of its own: %w", w.dir.Name(), err)
	}
	if w.holdings, err = replay(w.dir.Name(), w.owner); err != nil {
		return err
	}
	// A crash may have left half of a new log.
	names, err := w.dir.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		if stale, _ := filepath.Match("."+logName+"*", name); stale {
			_ = os.Remove(filepath.Join(w.dir.Name(), name))
		}
	}
	w.recorded = w.holdings.Totals
	w.log, err = createLog(w.dir, w.holdings.snapshot(w.owner))
	return err
}

// Knows reports whether the wallet has a ticket of exactly this book.
func (w *Wallet) Knows(book *ticket.Book) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	held := w.holdings.books[book.ID]
	return held != nil && held.Book == *book
}

// Hold takes a ticket whose signatures have been checked, and starts to write it.
func (w *Wallet) Hold(pay *work.Pay) (Mark, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return 0, w.err
	}
	if err := w.holdings.add(pay); err != nil {
		return 0, err
	}
	return w.queue(kindTicket, pay), nil
}

// Hurry starts the sync of the ticket with this mark now, for one that is about to be awaited.
func (w *Wallet) Hurry(mark Mark) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.written < mark {
		w.due.Reset(0)
	}
}

// Await returns nil once the ticket with this mark will survive a power cut.
func (w *Wallet) Await(mark Mark) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.written < mark {
		if w.err != nil {
			return w.err
		}
		w.due.Reset(0)
		w.durable.Wait()
	}
	return nil
}

// Delivered counts a job. The count reaches the disk with the next Flush.
func (w *Wallet) Delivered(price ticket.Amount) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.holdings.Jobs++
	w.holdings.Expected += price
}

// NextDraw returns the earliest round that decides a ticket, or 0 if there is no ticket.
func (w *Wallet) NextDraw() ticket.Round {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.holdings.nextDraw()
}

// Winners returns the tickets that a draw picks.
func (w *Wallet) Winners(round ticket.Round, seed ticket.Seed) []ticket.Ticket {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.holdings.winners(round, seed)
}

// Settle counts a round's prizes, and drops every ticket up to that round. Both reach the
// disk in one record, so a crash before it redeems the prizes again and counts them once.
func (w *Wallet) Settle(round ticket.Round, prizes []ticket.Amount) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, prize := range prizes {
		w.holdings.Wins++
		w.holdings.Won += prize
	}
	w.holdings.Settled = max(w.holdings.Settled, round)
	w.holdings.forget()
}

// Reached takes the newest round that the ledger has told of. Rounds after it that were settled
// before are open again: a ledger that is restored from a backup draws them a second time.
func (w *Wallet) Reached(round ticket.Round) {
	w.mu.Lock()
	w.holdings.Settled = min(w.holdings.Settled, round)
	w.mu.Unlock()
	w.Flush()
}

// Flush starts to write the totals, if they have changed.
func (w *Wallet) Flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.recorded != w.holdings.Totals && w.err == nil {
		w.recorded = w.holdings.Totals
		w.queue(kindTotals, &w.recorded)
	}
}

// Done is closed when the wallet has stopped writing: after Close, or because the disk failed.
func (w *Wallet) Done() <-chan struct{} { return w.done }

// Close writes what is left, unlocks the folder, and returns the disk's failure if there was one.
func (w *Wallet) Close() error {
	w.Flush()
	w.mu.Lock()
	w.closing = true
	w.due.Reset(0)
	w.mu.Unlock()
	<-w.done
	// Closing alone would leave the lock with any child that is just being started.
	closed := errors.Join(w.log.Close(), unix.Flock(int(w.dir.Fd()), unix.LOCK_UN), w.dir.Close())
	if errors.Is(w.err, errClosed) {
		return closed
	}
	return w.err
}

// queue adds a record, which is written within gather. It needs the lock.
func (w *Wallet) queue(kind byte, body canon.Value) Mark {
	if len(w.pending) == 0 {
		w.due.Reset(gather)
	}
	w.pending = appendRecord(w.pending, kind, body)
	w.queued++
	return w.queued
}

func (w *Wallet) write() {
	defer close(w.done)
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.err == nil {
		w.mu.Unlock()
		<-w.due.C
		w.mu.Lock()
		closing := w.closing
		if err := w.commit(); err != nil {
			w.err = fmt.Errorf("cannot keep tickets in %s; free or repair the disk, and start again: %w", w.dir.Name(), err)
		} else if closing {
			w.err = errClosed
		}
		w.durable.Broadcast()
	}
}

// commit syncs all that is queued together. It needs the lock, and lets go of it meanwhile.
func (w *Wallet) commit() error {
	if len(w.pending) == 0 {
		return nil
	}
	batch, mark, write := w.pending, w.queued, w.log.add
	if w.pending = nil; len(batch) > w.log.room {
		batch, write = w.holdings.snapshot(w.owner), w.replace
	}
	w.mu.Unlock()
	err := write(batch)
	w.mu.Lock()
	if err == nil {
		w.written = mark
	}
	return err
}

func (w *Wallet) replace(records []byte) error {
	log, err := createLog(w.dir, records)
	if err != nil {
		return err
	}
	w.log, log = log, w.log
	return log.Close()
}

// A Summary is what a folder says of its worker's earnings.
type Summary struct {
	Totals
	// Pending counts the tickets that await their draws, and PendingValue sums their prices.
	Pending      int           `json:"pending_tickets"`
	PendingValue ticket.Amount `json:"pending_value"`
}

// Read sums up a folder, which a worker may be using.
func Read(dir string, owner Owner) (Summary, error) {
	h, err := replay(dir, owner)
	summary := Summary{Totals: h.Totals, Pending: h.tickets}
	for _, book := range h.books {
		for _, t := range book.tickets {
			summary.PendingValue += t.Size
		}
	}
	return summary, err
}
