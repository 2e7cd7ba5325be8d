package wallet

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

var me = Owner{Network: proof.Key{1}, Worker: proof.Key{2}}

// pay is a slice of the one book that is drawn in that round.
func pay(draw ticket.Round, offset, size ticket.Amount) *work.Pay {
	id := ticket.BookID{byte(draw), byte(draw >> 8)}
	return &work.Pay{
		Book:   ticket.Book{ID: id, Prize: 100, Draw: draw},
		Ticket: ticket.Ticket{Book: id, Slice: ticket.Slice{Offset: offset, Size: size}},
	}
}

func open(t testing.TB, dir string) *Wallet {
	w, err := Open(dir, me)
	require.NoError(t, err)
	return w
}

func hold(t testing.TB, w *Wallet, pays ...*work.Pay) {
	var last Mark
	for _, p := range pays {
		mark, err := w.Hold(p)
		require.NoError(t, err)
		last = mark
	}
	require.NoError(t, w.Await(last))
}

func read(t *testing.T, dir string) Summary {
	summary, err := Read(dir, me)
	require.NoError(t, err)
	return summary
}

func TestHoldingsAgreeWithAPlainList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHoldings()
		var held []ticket.Ticket
		for range rapid.IntRange(1, 30).Draw(t, "tickets") {
			p := pay(5, ticket.Amount(rapid.IntRange(0, 90).Draw(t, "offset")), ticket.Amount(rapid.IntRange(1, 10).Draw(t, "size")))
			if slices.ContainsFunc(held, func(o ticket.Ticket) bool {
				return o.Offset < p.Ticket.Offset+p.Ticket.Size && p.Ticket.Offset < o.Offset+o.Size
			}) {
				require.ErrorIs(t, h.add(p), ErrOverlap)
			} else {
				require.NoError(t, h.add(p))
				held = append(held, p.Ticket)
			}
		}
		seed := ticket.Seed{rapid.Byte().Draw(t, "seed")}
		point := pay(5, 0, 1).Book.Point(seed)
		require.ElementsMatch(t, slices.DeleteFunc(held, func(o ticket.Ticket) bool { return !o.Covers(point) }), h.winners(5, seed))
	})
}

func TestHoldingsAreBounded(t *testing.T) {
	h := newHoldings()
	for i := range ticket.Amount(MaxTickets) {
		require.NoError(t, h.add(pay(5, i, 1)))
	}
	require.ErrorIs(t, h.add(pay(6, 0, 1)), ErrFull)
}

func TestTicketsAndTotalsOutlastARestart(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	hold(t, w, pay(5, 0, 10), pay(7, 0, 100))
	require.Equal(t, Summary{Pending: 2, PendingValue: 110}, read(t, dir), "an awaited ticket is in the file")
	w.Delivered(10)
	w.Settle(5, []ticket.Amount{100})
	require.NoError(t, w.Close())
	require.Equal(t, Summary{Totals{Jobs: 1, Expected: 10, Wins: 1, Won: 100, Settled: 5}, 1, 100}, read(t, dir))

	w = open(t, dir)
	defer w.Close()
	require.Equal(t, ticket.Round(7), w.NextDraw())
	require.Equal(t, []ticket.Ticket{pay(7, 0, 100).Ticket}, w.Winners(7, ticket.Seed{}))
	_, err := w.Hold(pay(7, 99, 1))
	require.ErrorIs(t, err, ErrOverlap)
	_, err = w.Hold(pay(5, 50, 1))
	require.ErrorIs(t, err, ErrDrawn)
}

func TestDamageCostsOnlyItsRecord(t *testing.T) {
	dir := t.TempDir()
	w, path := open(t, dir), filepath.Join(dir, logName)
	hold(t, w, pay(5, 0, 1), pay(5, 1, 2), pay(5, 3, 4))
	require.NoError(t, w.Close())
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	const last = 4 * recordBytes
	rotten := slices.Clone(whole)
	rotten[last-100] ^= 1
	for _, c := range []struct {
		log  []byte
		left ticket.Amount
	}{
		{whole[:last+1], 3},
		{whole[:last+recordBytes-1], 3},
		{slices.Concat(whole[:last+20], make([]byte, 5000)), 3},
		{rotten, 5},
	} {
		require.NoError(t, os.WriteFile(path, c.log, 0o600))
		w := open(t, dir)
		hold(t, w, pay(6, 0, 50))
		require.NoError(t, w.Close())
		require.Equal(t, c.left+50, read(t, dir).PendingValue)
	}
}

func TestRefusesAFolderThatIsNotItsOwn(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	_, err := Open(dir, me)
	require.ErrorContains(t, err, "in use by another worker")
	require.NoError(t, w.Close())
	_, err = Open(dir, Owner{Network: me.Network})
	require.ErrorContains(t, err, "belongs to worker "+me.Worker.String())

	newer := appendRecord(nil, kindOwner, &header{logMagic, logVersion + 1, me})
	require.NoError(t, os.WriteFile(filepath.Join(dir, logName), newer, 0o600))
	_, err = Open(dir, me)
	require.ErrorContains(t, err, "not a ticket log of version 1")
}

func TestTheLogStaysSmall(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	for round := ticket.Round(10); round < 310; round++ {
		var pays []*work.Pay
		for offset := range ticket.Amount(100) {
			pays = append(pays, pay(round, offset, 1))
		}
		hold(t, w, pays...)
		w.Settle(round-3, nil)
		w.Flush()
	}
	require.NoError(t, w.Close())
	require.Equal(t, 300, read(t, dir).Pending)
	file, err := os.Stat(filepath.Join(dir, logName))
	require.NoError(t, err)
	require.Less(t, file.Size(), int64((spareRecords+500)*recordBytes))
}

func TestAFailedDiskAcknowledgesNothing(t *testing.T) {
	w := open(t, t.TempDir())
	require.NoError(t, w.log.Close())
	mark, err := w.Hold(pay(5, 0, 1))
	require.NoError(t, err)
	require.ErrorContains(t, w.Await(mark), "cannot keep tickets")
	<-w.Done()
	_, err = w.Hold(pay(5, 1, 1))
	require.Error(t, err)
	require.ErrorContains(t, w.Close(), "cannot keep tickets")
}

func BenchmarkHoldAndAwait(b *testing.B) {
	w, round := open(b, b.TempDir()), ticket.Round(0)
	defer w.Close()
	for b.Loop() {
		round++
		hold(b, w, pay(round, 0, 1))
		w.Settle(round, nil)
	}
}

// A child has copies of its parent's files until it has started its own program.
func TestClosingUnlocksThoughAChildHasTheFolderOpen(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	inherited, err := syscall.Dup(int(w.dir.Fd()))
	require.NoError(t, err)
	defer syscall.Close(inherited)
	require.NoError(t, w.Close())
	require.NoError(t, open(t, dir).Close())
}
