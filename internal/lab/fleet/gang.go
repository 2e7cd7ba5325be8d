package fleet

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

const gangCells = 1 << 20

// A gang is what the workers of one group know together, with no delay: a table in a file that
// all of them on a host map. A new fact may push out an old one.
type gang struct {
	cells []atomic.Uint64
	// mark makes their wrong outputs agree, and differ from any lone worker's.
	mark uint32
}

func openGang(p Part) (*gang, error) {
	if !slices.Contains([]scenario.Strategy{scenario.Collude, scenario.Overstate, scenario.Guess, scenario.SecondCopy, scenario.Probe, scenario.Timing}, p.Strategy) {
		return nil, nil
	}
	mark := crc32.ChecksumIEEE([]byte(p.Group)) | 1<<27
	file, err := os.OpenFile(filepath.Join(p.RunDir, fmt.Sprint("gang-", mark)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(8 * gangCells); err != nil {
		return nil, err
	}
	shared, err := unix.Mmap(int(file.Fd()), 0, 8*gangCells, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &gang{unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&shared[0])), gangCells), mark}, nil
}

// update changes the value of a fact, which is 0 if unknown, and returns the result.
func (g *gang) update(change func(uint32) uint32, fact ...any) uint32 {
	hash := proof.Sum(fmt.Appendln(nil, fact...))
	cell, tag := &g.cells[binary.BigEndian.Uint32(hash[:])%gangCells], binary.BigEndian.Uint32(hash[4:])
	for {
		old, value := cell.Load(), uint32(0)
		if uint32(old>>32) == tag {
			value = uint32(old)
		}
		if next := change(value); next == value || cell.CompareAndSwap(old, uint64(tag)<<32|uint64(next)) {
			return next
		}
	}
}

func (g *gang) get(fact ...any) uint32 { return g.update(func(v uint32) uint32 { return v }, fact...) }

func (g *gang) note(o *worker.Offer) {
	t, prize := &o.Task.Pay.Ticket, uint32(o.Task.Pay.Book.Prize)
	g.update(func(n uint32) uint32 { return n + 1 }, "copies", t.Job)
	g.update(func(most uint32) uint32 { return max(most, prize) }, "prize", o.Gateway, o.Job.Channel)
	g.update(func(uint32) uint32 { return uint32(t.Size) }, "size", t.Book, t.Offset)
}

// copies is how many runs of the job the gang was given.
func (g *gang) copies(o *worker.Offer) uint32 { return g.get("copies", o.Task.Pay.Ticket.Job) }

// looksSecond reports whether the job is a check or a hedge: a member has it too, or it is paid
// from a book that is smaller than the channel's usual ones.
func (g *gang) looksSecond(o *worker.Offer) bool {
	return g.copies(o) > 1 || uint32(o.Task.Pay.Book.Prize) < g.get("prize", o.Gateway, o.Job.Channel)/2
}

// looksUnchecked reports whether the job shows no sign of a second copy, and the book's next ticket for
// the same rendition is exactly one ladder further on: nobody else was paid from it in between.
func (g *gang) looksUnchecked(o *worker.Offer, rate ticket.Rate) bool {
	// A check of a segment's last ticket would itself be one ladder before the next such.
	if rung := renditionIndex(o.Job.Profile); rung == 0 || rung == len(ladder)-1 {
		return false
	}
	t := &o.Task.Pay.Ticket
	all, _ := o.Basis.Prices(rate, ladder)
	return g.get("size", t.Book, t.Offset+all) == uint32(t.Size) && !g.looksSecond(o)
}
