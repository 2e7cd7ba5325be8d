package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file gets a gap for a file that this gateway had, and that no gateway has given a position when its 6 s are nearly over.
// That needs only the playlist group. It takes the channel from its owner, so it waits for as long as another gateway could list the file.

const (
	// placeAt leaves the time for three commands. The gap is made at once, since a retry may need more positions than it has.
	placeAt = deadlines.Gap - 200*time.Millisecond
	// maxUnplaced is for one channel. The newest make gaps of any that were let go.
	maxUnplaced = 128
	// maxPlaceTries outlasts a channel's gap reports after an outage, and a few changes of owner.
	maxPlaceTries = 12
)

// An unplacedFile came whole at arrived. Its 6 s begin at turn, which is later if it is ahead of real time.
type unplacedFile struct {
	playlist.UploadFile
	arrived, turn time.Time
	cutIn         uint64
	// tries counts the records that have lacked it.
	tries int
}

// unplaced has a channel's files of that kind. A goroutine tends to them for as long as there are any.
type unplaced struct {
	mu      sync.Mutex
	files   []*unplacedFile
	tending bool
}

// watchUnplaced takes a request whose file may get no position in time.
func (c *channel) watchUnplaced(r request) {
	if r.unsized = false; r.closing || !r.body.keepWhole() { // It must get no head start.
		return
	}
	f, held := c.newFile(&r), c.server.Memory.Hold(c.name)
	defer held.Release()
	if f.read(held) != nil {
		return
	}
	added := &unplacedFile{UploadFile: f.described, cutIn: r.cutIn, arrived: f.arrival.at, turn: f.arrival.at.Add(-f.arrival.doubt)}
	u := &c.unplaced
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, other := range u.files {
		other.awaitTurnAfter(added)
		added.awaitTurnAfter(other)
	}
	if u.files = append(u.files[max(len(u.files)+1-maxUnplaced, 0):], added); !u.tending {
		u.tending = true
		go c.server.holdChannel(c.name).tendUnplaced()
	}
}

// ifHeldUpHere calls watch before a request's 6 s are over, if it has met a pause of this gateway, or an outage on its way to another owner.
// Otherwise a file that its owner is slow to answer is waiting for its turn there. After a pause, even this gateway may be the owner only in its own view.
func (c *channel) ifHeldUpHere(r *request, owner string, watch func()) *time.Timer {
	return pace.AfterFunc(placeAt-claimTimeout-overtaking-c.server.Unread(r.Came), func() {
		if c.server.Unread(r.Came) > time.Second {
			watch()
		} else if owner == c.server.name {
			return
		} else if _, err := c.claim(playlist.UploadClaim{}); err != nil {
			watch()
		}
	})
}

// awaitTurnAfter spares a file that is far ahead of real time. Its retry may be waiting its turn at another gateway.
func (f *unplacedFile) awaitTurnAfter(earlier *unplacedFile) {
	if f.Number <= earlier.Number || !sameSeries(&earlier.UploadFile, &f.UploadFile) || !mayFollow(&earlier.UploadFile, &f.UploadFile, 0) {
		return
	}
	lead := madeAfter(&earlier.UploadFile, &f.UploadFile) - f.arrived.Sub(earlier.arrived).Abs()
	if turn := time.Now().Add(lead - deadlines.Gap); lead > deadlines.Gap && turn.After(f.turn) {
		f.turn = turn
	}
}

// due returns the files whose time is nearly over, oldest first. It reports false once there are no files at all.
func (u *unplaced) due() (due []*unplacedFile, more bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	due = slices.DeleteFunc(slices.Clone(u.files), func(f *unplacedFile) bool { return time.Since(f.turn) < placeAt })
	slices.SortFunc(due, func(a, b *unplacedFile) int { return a.turn.Compare(b.turn) })
	u.tending = len(u.files) > 0
	return due, u.tending
}

// firstTurn needs a file.
func (u *unplaced) firstTurn() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.MinFunc(u.files, func(a, b *unplacedFile) int { return a.turn.Compare(b.turn) }).turn
}

// keepLacking forgets those of some files for which a history has a position or no use, and returns the rest.
func (u *unplaced) keepLacking(files []*unplacedFile, h *history) []*unplacedFile {
	u.mu.Lock()
	defer u.mu.Unlock()
	settled := func(f *unplacedFile) bool {
		return slices.Contains(files, f) && (f.tries == maxPlaceTries || !h.lacks(f))
	}
	u.files = slices.DeleteFunc(u.files, settled)
	return slices.DeleteFunc(slices.Clone(files), settled)
}

func (h *history) lacks(f *unplacedFile) bool {
	v, _ := h.judge(&f.UploadFile, f.arrived, time.Now())
	if v == repeat || !h.wantsLeftover(v, f.arrived) {
		return false
	}
	return v != later || h.isClose(&f.UploadFile) || h.isSurelyOwn(&f.UploadFile, f.arrived) || h.overdue(time.Now()) // Or it may be a rival's.
}

func historyOf(uploads *playlist.Uploads) *history {
	h := new(history)
	h.adopt(uploads, time.Now())
	return h
}

func (c *channel) tendUnplaced() {
	defer c.release()
	told := func() {}
	defer func() { told() }()
	for due, more := c.unplaced.due(); more; due, more = c.unplaced.due() {
		toldBefore := told
		told = c.server.gateway.OweGap(c.name, c.unplaced.firstTurn().Add(deadlines.Gap))
		toldBefore()
		if len(due) > 0 {
			c.placeIfLacking(due)
		}
		if !pace.Sleep(c.server.serving, lookEvery) {
			return
		}
	}
}

// placeIfLacking keeps a file until the group's record shows it, so a gap report that another owner has fenced is made again.
func (c *channel) placeIfLacking(files []*unplacedFile) {
	uploads, err := c.claim(playlist.UploadClaim{})
	if err != nil {
		return
	}
	record := historyOf(uploads)
	for _, f := range files {
		if retry := record.find(&f.UploadFile); retry != nil && retry.Pending && c.claimFirstTry(retry.Serial, retry.File.Hash, f.turn) == nil {
			return
		}
	}
	files = c.unplaced.keepLacking(files, record)
	for _, f := range files {
		f.tries++
	}
	// The gap report of one that was cut in this epoch is on its way.
	if !slices.ContainsFunc(files, func(f *unplacedFile) bool { return f.cutIn != uploads.Epoch }) {
		return
	}
	// Whoever cuts the broadcast is fenced, and judges its files afresh.
	if uploads, err = c.beginEpoch(uploads.Owner); err == nil {
		c.place(files, uploads)
	}
}

// place reports the next free positions for the files that the record lacks, and for any that are missing before them.
func (c *channel) place(files []*unplacedFile, uploads *playlist.Uploads) {
	h, position := historyOf(uploads), uploads.Broadcast.Next
	for _, f := range files {
		if !h.lacks(f) {
			continue
		}
		part := &playlist.UploadPart{Epoch: uploads.Epoch, Serial: h.nextSerial(), File: f.UploadFile, Last: true}
		missing := h.gapsBefore(&f.UploadFile, f.arrived, time.Now())
		position += proof.Position(missing)
		gap := c.overdueAt(h.broadcast, position)
		gap.Upload, gap.Header.Time = func() *playlist.UploadPart { return part }, uint64(time.Now().UnixMilli()) // It repeats no earlier gap report.
		if missing > 0 {
			gap.Overdue = position
		}
		c.server.gateway.ReportGap(context.Background(), gap)
		h.add(&entry{UploadRecord: playlist.UploadRecord{Serial: part.Serial, Broadcast: h.broadcast, File: f.UploadFile}, arrived: f.arrived}, time.Now())
		position++
	}
}

// overdueAt returns a segment whose gap report makes a gap at once, unless another has that position.
func (c *channel) overdueAt(broadcast uint64, position proof.Position) *ingest.Segment {
	return &ingest.Segment{
		Header: proof.Header{Channel: c.name, Broadcast: broadcast, Position: position, NominalMs: uint32(deadlines.SegmentLength.Milliseconds())},
		Stream: segment.Whole(nil, segment.Trailer{Ingested: time.Now().Add(-deadlines.Gap)}), Delegated: true,
	}
}
