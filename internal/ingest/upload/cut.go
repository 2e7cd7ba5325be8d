package upload

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file gives files to a broadcast, which it begins or goes on with. All of it needs the channel's lock.

// lastUpload is how long a gateway that stops waits for the rest of an upload that it has begun to list. Its last segment then has its 6 s.
const lastUpload = 5 * time.Second

// start begins a new broadcast with a file. One that is running is closed only if that succeeds.
func (c *channel) start(f *file, cue *standby.Cue) (reply, error) {
	if c.unapproved.covers(f) {
		return reply{}, c.unapproved.err
	}
	request := f.broadcastRequest()
	if err := c.server.PreviewUpload(f.ctx, &request, &f.frames); err != nil {
		c.history.refused = &f.described
		return reply{}, err
	}
	if c.history.find(&f.described) != nil {
		request.Flaw = nil // A film that is sent again has shown that it can stay on air.
	}
	c.awaitPositions()
	err := c.attach(func() (*ingest.Broadcast, error) { return c.begin(f, request, cue) })
	switch {
	case errors.Is(err, playview.ErrNotOwner):
		return reply{}, errMoved
	case errors.Is(err, playview.ErrStale):
		return reply{}, ingest.Reword(err, "the upload lay unread in a paused gateway for too long to begin a broadcast; send it again, or go on with the next")
	case errors.Is(err, ingest.ErrAuthWebhook):
		c.unapproved = failedApproval{f.named, c.server.Awake(), err}
		return reply{}, err
	case err != nil:
		f.isOutsider = errors.Is(err, webhook.ErrRefused)
		return reply{}, err
	}
	c.history.begin(c.broadcast.Number(), &f.described, time.Now())
	return c.add(f), nil
}

// A failedApproval is a start on which the auth webhook gave no verdict. The files that waited behind it share its refusal, or each would wait longer than the last.
type failedApproval struct {
	file playlist.UploadFile
	at   time.Time
	err  error
}

func (a *failedApproval) covers(f *file) bool {
	return f.readAt.Before(a.at) && sameSeries(&a.file, &f.named)
}

func (f *file) broadcastRequest() ingest.Request {
	request := f.Request
	request.Came, request.UploadEpoch = f.arrival.since, f.channel.uploads.Epoch
	return request
}

// join lists a file after the cursor.
func (c *channel) join(f *file) (reply, error) {
	if err := c.goOn(f); err != nil {
		return reply{}, err
	}
	if f.readLate || c.server.Unread(f.Came) > overtaking {
		c.backlogSeen = time.Now()
	}
	c.dropHead() // Its last frames go before the gaps.
	c.broadcast.SkipPositions(c.history.gapsBefore(&f.described, f.arrival.at, time.Now()))
	return c.add(f), nil
}

// goOn makes sure that this gateway cuts the broadcast that is on air, which another may have begun.
func (c *channel) goOn(f *file) error {
	if c.running() {
		return nil
	}
	return c.attach(func() (*ingest.Broadcast, error) {
		return c.server.Join(context.Background(), f.broadcastRequest(), c.uploads.Broadcast)
	})
}

// add makes a file the cursor, and cuts it.
func (c *channel) add(f *file) reply {
	e := c.newEntry(f, f.arrival.at)
	c.cut(c.broadcast, f, e, 0)
	return e.reply(false)
}

// newEntry moves the cursor to a file, whose segments the broadcast will take next.
func (c *channel) newEntry(f *file, arrived time.Time) *entry {
	c.dropHead()
	h := &c.history
	e := &entry{arrived: arrived, UploadRecord: playlist.UploadRecord{Serial: h.nextSerial(), Broadcast: h.broadcast, File: f.described, First: len(h.run()) == 0}}
	h.add(e, time.Now())
	c.cutSerial = e.Serial
	c.beginFile(c.broadcast, f, e)
	return e
}

func (c *channel) beginFile(b *ingest.Broadcast, f *file, e *entry) {
	e.answer = newAnswer(b.Context(), f.wantsRenditions(), c.server.Memory.Hold(c.name))
	b.NoteKeepTerms(f.terms)
	b.BeginUpload(e.Serial, f.wantsRenditions(), e.answer.follow)
}

// cut gives a broadcast the file's frames from an index on.
func (c *channel) cut(b *ingest.Broadcast, f *file, e *entry, from int) {
	a, bytes, record, arrived := e.answer, f.bytes, e.UploadRecord, e.arrived
	a.seal(b.AddUpload(&f.frames, f.described, from, ingest.UploadArrival{
		At: e.arrived, Doubt: f.arrival.doubt, Unread: c.server.Unread(f.arrival.since), Latest: f.cameBy(),
		LiveBehind: func() (ingest.LiveFile, bool) { return c.queue.liveBehind(f, c.server.Awake()) },
	}))
	c.program.Store(uint32(f.program))
	c.lastCut.Store(new(c.server.Awake()))
	go func() {
		// Each upload is held twice, as bytes and as frames, and so are the renditions of the last few.
		if <-a.done; !a.failed() {
			c.server.Reserve(c.name, bytes*6/5+a.renditionBytes, ingest.StreamBytes)
		} else if a.void() {
			record.Age = time.Since(arrived)
			_, _ = c.claim(playlist.UploadClaim{Waived: &record}) // If this fails, the next refusal covers it.
		}
	}()
}

// repeat answers a file that was taken before. It is cut again if it got no position, or if it has one that an earlier owner may never decide.
func (c *channel) repeat(f *file, e *entry) (reply, error) {
	if f.overtakenByRetry = e.arrived.Sub(f.arrival.at) > overtaking; f.overtakenByRetry {
		e.arrived = f.arrival.at
	}
	switch {
	case e.answer == nil && e.Resumable:
		return c.resume(f, e)
	case e.isUnfinished() && e.Placed.Parts > 0 && e == c.history.cursor():
		return c.cutRest(f, e)
	case e.answer != nil && e.answer.void() && e == c.history.cursor():
		c.history.entries = c.history.entries[:len(c.history.entries)-1]
		return c.add(f), nil
	case c.head != nil && c.head.entry == e:
		c.dropHead() // This file begins as that did, but does not go on so.
	}
	return e.reply(true), nil
}

// resume lists a file in the positions, and by the deadline, that an earlier owner gave it.
func (c *channel) resume(f *file, e *entry) (reply, error) {
	if err := c.goOn(f); err != nil {
		return reply{}, err
	}
	b := c.broadcast
	if e.Serial < c.cutSerial { // The broadcast's timestamps are past this file.
		var err error
		if b, err = c.server.Join(context.Background(), f.broadcastRequest(), c.uploads.Broadcast); err != nil {
			return reply{}, err
		}
		defer c.server.broadcasts.Go(func() { _ = b.Finish() })
		defer b.Stop(ingest.ErrReleased)
	}
	if e.File.Hash == 0 {
		e.File, e.arrived = f.described, f.arrival.at
	}
	c.cutSerial = max(c.cutSerial, e.Serial)
	c.beginFile(b, f, e)
	b.InPositions(e.At, func() { c.cut(b, f, e, 0) })
	return e.reply(false), nil
}

// cutRest lists the part of a file for which an earlier owner took no position.
func (c *channel) cutRest(f *file, e *entry) (reply, error) {
	if err := c.goOn(f); err != nil {
		return reply{}, err
	}
	if e.File.Hash == 0 {
		e.File, e.arrived, c.history.heard = f.described, f.arrival.at, f.arrival.at
	}
	c.cutSerial = e.Serial
	c.beginFile(c.broadcast, f, e)
	e.answer.outcome = outcome{err: errMoved, inDoubt: true, placed: true} // Only the group knows what became of its start.
	c.broadcast.SkipPlaced(e.Placed)
	c.cut(c.broadcast, f, e, 0)
	return e.reply(false), nil
}

// attach makes a new broadcast the channel's.
func (c *channel) attach(begin func() (*ingest.Broadcast, error)) error {
	s, finished := c.server, make(chan struct{})
	s.mu.Lock()
	if s.stopping() {
		s.mu.Unlock()
		return ingest.ErrStopping
	}
	c.holders++
	c.finished = finished
	s.broadcasts.Add(1)
	s.mu.Unlock()
	finish := func() { close(finished); c.release(); s.broadcasts.Done() }

	b, err := begin()
	if err != nil {
		finish()
		return err
	}
	c.detach(playview.ErrFenced)
	c.broadcast, c.cutSerial = b, 0
	go func() {
		defer finish()
		c.outlast(b)
		_ = b.Finish() // It has reported why it stopped.
	}()
	return nil
}

// outlast returns once a broadcast has stopped, and nothing feeds it. It stops one whose gateway is stopping.
func (c *channel) outlast(b *ingest.Broadcast) {
	select {
	case <-b.Context().Done():
	case <-c.server.serving.Done():
		late := time.AfterFunc(lastUpload, func() { b.Stop(ingest.ErrStopping) })
		defer late.Stop()
		c.mu.Lock()
		c.stopIfDraining()
		c.mu.Unlock()
		<-b.Context().Done()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broadcast == b {
		c.detach(nil)
	}
}

// stopIfDraining lets a gateway that is stopping go on, unless it waits for the rest of a file.
func (c *channel) stopIfDraining() {
	if c.server.stopping() && (c.head == nil || c.head.broken) {
		c.detach(ingest.ErrStopping)
	}
}

// detach stops the broadcast, if there is one and it has not stopped for another cause.
func (c *channel) detach(cause error) {
	if c.broadcast != nil {
		c.broadcast.Stop(cause)
		c.dropHead()
		c.broadcast = nil
	}
}

// awaitFinished returns once all that was cut here is decided. It takes no lock of the channel's.
func (c *channel) awaitFinished() {
	c.server.mu.Lock()
	finished := c.finished
	c.server.mu.Unlock()
	if finished != nil {
		<-finished
	}
}

func (c *channel) awaitPositions() {
	if c.running() {
		c.broadcast.AwaitPositions()
	}
}
