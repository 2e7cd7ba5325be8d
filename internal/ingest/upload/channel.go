package upload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file is the owner's part: it holds each file until its verdict can be carried out.
//
// A file that follows the cursor is cut at once, even while the ledger is down, because the playlist group fences it if this
// gateway's view was stale. Every other verdict is carried out only after the group has confirmed that view.

const (
	// A channel's state outlives its broadcast by channelLife, since retries come when a broadcast has broken off.
	channelLife = 2 * time.Minute
	// historyBytes covers a full history.
	historyBytes = playlist.RememberedUploads << 10
	// An owner's name is believed for ownerKnownFor after it was last used. The group lets an idle owner go after 20 s.
	ownerKnownFor = 15 * time.Second
	// claimTimeout outlasts an election.
	claimTimeout = 2500 * time.Millisecond
	// lookEvery is how often a file that waits looks at the time.
	lookEvery = 50 * time.Millisecond
)

var (
	// errNotYet says that a file must wait, and errUnconfirmed that its verdict needs the playlist group's word.
	errNotYet      = errors.New("it is not the file's turn")
	errUnconfirmed = errors.New("the playlist group has not confirmed the verdict")
)

// A channel is what one gateway keeps of a channel's uploads. One that only forwards them keeps only the owner's name.
type channel struct {
	server *Server
	name   string
	// The server's lock guards these. holders counts requests and the broadcast, and expiry is set while there are none.
	holders   int
	expiry    *time.Timer
	owner     string
	ownerUsed time.Time
	// forwards has the requests that are at another gateway now, and how to take each back.
	forwards map[*request]forwarding
	// finished is closed once the newest broadcast here has finished.
	finished chan struct{}

	queue    queue
	unplaced unplaced
	tries    recentTries
	// streamKey is that of the last request, and lastTaken the last file that was listed. Each is nil until there is one.
	streamKey atomic.Pointer[string]
	lastTaken atomic.Pointer[takenFile]
	// lastSilence is when the playlist group last failed to answer. It is nil until then.
	lastSilence atomic.Pointer[time.Time]
	// program is the one that the last upload had, among several.
	program atomic.Uint32
	// leftovers counts the files that have been kept since their senders were sent away.
	leftovers atomic.Int64
	// lastCut is when the broadcast last finished taking a file, on the clock of ingest.Server.Awake. It is nil until then.
	lastCut atomic.Pointer[time.Time]

	mu      ingest.Lock
	history history
	held    *budget.Hold
	// uploads is the playlist group's answer when this gateway last became the owner.
	uploads *playlist.Uploads
	// backlogSeen is when a file that had been held up in a gateway was last taken. The next may be held up too.
	backlogSeen time.Time
	// unapproved is the last start that failed at the auth webhook.
	unapproved failedApproval
	// broadcast cuts the files. cutSerial is that of the last which it was given.
	broadcast *ingest.Broadcast
	cutSerial uint64
	// head is set while the broadcast has only the start of the cursor's file.
	head *headStart
}

func (s *Server) holdChannel(name string) *channel {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.channels[name]
	if c == nil {
		c = &channel{server: s, name: name, mu: make(ingest.Lock, 1), held: s.Memory.Hold(name), forwards: map[*request]forwarding{}}
		s.channels[name] = c
	}
	if c.holders++; c.expiry != nil {
		c.expiry.Stop()
		c.expiry = nil
	}
	return c
}

func (c *channel) release() {
	s := c.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.holders--; c.holders > 0 {
		return
	}
	var expiry *time.Timer
	expiry = time.AfterFunc(channelLife, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if c.expiry != expiry {
			return
		}
		delete(s.channels, c.name)
		for _, e := range c.history.entries {
			e.dropRenditions()
		}
		c.held.Release()
	})
	c.expiry = expiry
}

// knownOwner returns "" if the playlist group must be asked.
func (c *channel) knownOwner() string {
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	if c.owner != c.server.name && time.Since(c.ownerUsed) > ownerKnownFor {
		c.owner = ""
	}
	c.ownerUsed = time.Now()
	return c.owner
}

// claim asks the playlist group, and remembers the owner.
func (c *channel) claim(claim playlist.UploadClaim) (*playlist.Uploads, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer c.server.AfterAwake(claimTimeout, cancel)()
	uploads, err := c.server.gateway.ClaimUploads(ctx, c.name, claim)
	if err != nil {
		c.lastSilence.Store(new(time.Now()))
		return nil, fmt.Errorf("%w: %w", errNoGroup, err)
	}
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	c.owner, c.ownerUsed = uploads.Owner, time.Now()
	for _, f := range c.forwards {
		if c.owner != "" && f.to != c.owner {
			f.cancel()
		}
	}
	return uploads, nil
}

func (c *channel) wasOutSince(t time.Time) bool {
	last := c.lastSilence.Load()
	return last != nil && last.After(t)
}

// serve answers a request as the owner. Its error is errMoved if the request must be routed again.
func (c *channel) serve(w http.ResponseWriter, r *request) error {
	f := c.newFile(r)
	if r.closing {
		return c.close(f)
	}
	reply, err := c.take(f)
	if err != nil {
		return err
	}
	defer reply.close()
	r.wasCut = reply.answer != nil && reply.answer.soFar().isCut && !reply.lacksStart
	if f.overtakenByRetry {
		c.backdate(f, reply.serial)
	}
	if err = c.respond(w, f, reply); err == nil {
		c.noteTaken(r)
	}
	return err
}

// backdate gives an upload the deadline of its first try. The retry may still be on its way to a position.
func (c *channel) backdate(firstTry *file, serial uint64) {
	for ; ; time.Sleep(askEvery) {
		uploads := c.claimFirstTry(serial, firstTry.described.Hash, firstTry.arrival.at)
		applied := uploads != nil && slices.ContainsFunc(uploads.Records, func(r playlist.UploadRecord) bool { return r.Serial == serial })
		if applied || c.server.Awake().Sub(firstTry.readAt) > deadlines.Gap {
			return
		}
	}
}

// claimFirstTry returns nil if the group does not answer.
func (c *channel) claimFirstTry(serial, hash uint64, arrived time.Time) *playlist.Uploads {
	uploads, _ := c.claim(playlist.UploadClaim{FirstTry: &playlist.FirstTry{Serial: serial, Hash: hash, Age: time.Since(arrived)}})
	return uploads
}

// take reads a file, and cuts it in its turn unless it was taken before or is refused.
func (c *channel) take(f *file) (taken reply, err error) {
	c.queue.join(f, c.server.Awake())
	defer c.queue.leave(f)
	held := c.server.Memory.Hold(c.name)
	defer held.Release()
	if err := f.read(held); err != nil {
		return reply{}, err
	}
	c.queue.markRead(f, c.server.Awake())
	err = c.inTurn(f, func(confirmed bool) (err error) {
		if taken, err = c.carryOut(f, confirmed); taken.answer != nil {
			f.cutIn = c.uploads.Epoch
		}
		return err
	})
	return taken, err
}

// inTurn calls try under the channel's lock, again after each errNotYet, and after asking the playlist group for each errUnconfirmed.
func (c *channel) inTurn(f *file, try func(confirmed bool) error) error {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		changed := c.queue.changes()
		switch err := c.tryOnce(f, try); {
		case errors.Is(err, errNoGroup):
			if err := c.server.mayWaitForGroup(f.request, c.stuckSince(f)); err != nil {
				return err
			}
			time.Sleep(askEvery)
		case errors.Is(err, errNotYet):
			select {
			case <-changed:
			case <-ticker.C:
			}
		default:
			return err
		}
	}
}

func (c *channel) tryOnce(f *file, try func(confirmed bool) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.server.stopping() && !c.head.isResumedBy(f) {
		return ingest.ErrStopping
	}
	if c.uploads != nil {
		if err := try(false); !errors.Is(err, errUnconfirmed) {
			return err
		}
	}
	if err := c.confirm(); err != nil {
		return err
	}
	return try(true)
}

// confirm brings the history up to date with the playlist group, or fails with errMoved if another gateway is the owner now.
func (c *channel) confirm() error {
	if c.running() {
		asked := c.broadcast
		c.mu.Unlock() // The next file must not wait for a ledger that is down.
		uploads, err := c.claim(playlist.UploadClaim{Gateway: c.server.name})
		c.mu.Lock()
		switch {
		case err != nil:
			return err
		case c.broadcast != asked:
			return errNotYet
		case c.running() && uploads.Epoch == c.uploads.Epoch && uploads.Broadcast.Number == asked.Number() && !uploads.Ended:
			c.history.update(uploads)
			return nil
		}
	}
	c.detach(playview.ErrFenced)
	if c.server.stopping() {
		return ingest.ErrStopping
	}
	if err := c.held.Resize(historyBytes); err != nil {
		return err
	}
	uploads, err := c.beginEpoch("")
	if errors.Is(err, errMoved) {
		c.uploads = nil
	}
	if err != nil {
		return err
	}
	c.history.adopt(uploads, time.Now())
	c.uploads, uploads.Records = uploads, nil
	return nil
}

// beginEpoch makes this gateway the owner afresh, or fails with errMoved. The record that it returns is all that can ever have a position.
func (c *channel) beginEpoch(displaces string) (*playlist.Uploads, error) {
	uploads, err := c.claim(playlist.UploadClaim{Gateway: c.server.name, Displaces: displaces, Renew: true})
	if err != nil {
		return nil, err
	} else if uploads.Owner != c.server.name {
		return nil, errMoved
	}
	return uploads, nil
}

// stuckSince returns when a file's wait began, not counting the time in which files before it were cut at their pace.
func (c *channel) stuckSince(f *file) time.Time {
	if cut := c.lastCut.Load(); cut != nil && cut.After(f.readAt) {
		return *cut
	}
	return f.readAt
}

func (c *channel) running() bool { return c.broadcast != nil && c.broadcast.Context().Err() == nil }

func (c *channel) judge(f *file) (verdict, *entry) {
	if f.head != nil && c.history.endedByOrder() {
		if begun := newest(c.history.run(), &f.described); begun != nil {
			return repeat, begun // Even a file 0 is then no film that begins again.
		}
	}
	return c.history.judge(&f.described, f.arrival.at.Add(-f.arrival.doubt), time.Now())
}

// carryOut acts on a file's verdict.
func (c *channel) carryOut(f *file, confirmed bool) (reply, error) {
	if c.head.isResumedBy(f) {
		return c.finishHead(f), nil
	}
	v, earlier := c.judge(f)
	if f.leftover && !c.history.wantsLeftover(v, f.arrival.at) {
		return reply{}, refuseLeftover(confirmed)
	}
	if o := c.history.standbyOf(f, v); o != nil {
		taken, err := c.standBy(f, o, confirmed)
		if f.noBackup = errors.Is(err, ingest.ErrNoBackup); !f.noBackup {
			return taken, err
		}
	}
	return c.carryOutInTurn(f, v, earlier, confirmed)
}

// carryOutInTurn is carryOut for a file that may have to wait for others.
func (c *channel) carryOutInTurn(f *file, v verdict, earlier *entry, confirmed bool) (reply, error) {
	if v == stranger {
		if err := c.contend(f, confirmed); err != nil {
			return reply{}, err
		}
	}
	outOfPatience := c.server.Awake().Sub(c.stuckSince(f)) > patience
	waitedAtOrder := f.contended && c.history.endedByOrder()
	turnedAway := v == ousted || waitedAtOrder || c.waitsInVain(f, v, outOfPatience)
	if !outOfPatience && c.mustYield(f, v) {
		return reply{}, errNotYet
	}
	if !turnedAway && mayFollowMissingFiles(f, v) {
		if err := c.awaitMissing(f, v, confirmed); err != nil {
			return reply{}, err
		}
	}
	routine := v.joins() && !turnedAway && c.running() // Anything else needs a history that the playlist group has confirmed.
	switch {
	case !confirmed && !routine:
		if v == ousted {
			c.history.hearEnded(&f.described, f.arrival.at, time.Now())
		}
		return reply{}, errUnconfirmed
	case turnedAway:
		wasHeldUp := outOfPatience || c.wasOutSince(f.arrival.at) || f.readLate || v == ousted && hasWaited(f.arrival.at)
		f.isOutsider = !wasHeldUp // Or it may have come while its sender had the channel.
		o := c.history.refuse(f.described, f.arrival.at, time.Now())
		if waitedAtOrder {
			o.raise(orderedOff)
		}
		return reply{}, o.refusal()
	case v == repeat:
		return c.repeat(f, earlier)
	case v == skipped:
		c.awaitPositions() // The answer is final only once the file that passed it has its own.
		return reply{}, c.history.refuseSkipped(f)
	case v.joins():
		return c.join(f)
	}
	return c.start(f, nil)
}

// waitsInVain reports whether a file waits for a turn that will not come.
func (c *channel) waitsInVain(f *file, v verdict, outOfPatience bool) bool {
	if v != later && v != stranger {
		return false
	}
	since := f.arrival.at
	if v == later { // A pause may have dated it long before the files that it follows.
		since = time.Now().Add(f.readAt.Sub(c.server.Awake()))
	}
	return c.history.outrun(&f.described, v, f.arrival.at, since) || outOfPatience
}

func mayFollowMissingFiles(f *file, v verdict) bool {
	if v == start {
		return f.named.Number > 0
	}
	return v == later || v == stranger || v == skipped
}

// contend notes that a stranger waits for the channel. An order to end holds for it only if it came before that, which the playlist group must confirm.
func (c *channel) contend(f *file, confirmed bool) error {
	c.history.contested = time.Now()
	if f.contended || !c.history.onAir {
		return nil
	}
	if !confirmed {
		return errUnconfirmed
	}
	f.contended = true
	return nil
}

// awaitMissing returns nil once the files that may belong before this one have had their time. That ends with a moment
// in which the playlist group was known to answer, since until then they may be waiting at another gateway.
func (c *channel) awaitMissing(f *file, v verdict, confirmed bool) error {
	now, h := c.server.Awake(), &c.history
	switch {
	case (v == later || v == stranger) && !h.overdue(time.Now()) && (v != later || !h.hasWaitedEnough(&f.described, f.arrival.at, time.Now())):
		f.lastCall = time.Time{}
		return errNotYet
	case v == later && time.Since(h.likelyArrival(f)) >= placeAt && now.Sub(f.readAt) >= overtaking/2:
		return nil
	case v == later && time.Since(f.arrival.at) < backlogWait && time.Since(c.backlogSeen) < deadlines.Gap:
		return errNotYet
	case now.Sub(f.readAt) > patience/2:
		return nil
	case f.lastCall.IsZero() && !confirmed:
		return errUnconfirmed
	case f.lastCall.IsZero():
		f.lastCall = now
	}
	if now.Sub(f.lastCall) < overtaking {
		return errNotYet
	}
	return nil
}

// refuseSkipped blames the sender only if the file came after the one that passed it.
func (h *history) refuseSkipped(f *file) error {
	wentAhead := func(before run, e *entry) bool {
		passed := before.place(&f.described, e.arrived).joins() && mayFollow(&f.described, &e.File, patience)
		return passed && f.arrival.at.Add(-f.arrival.doubt).Before(e.arrived)
	}
	if h.run().anyStep(wentAhead) {
		return ingest.Gap("the upload came in time, but a gateway was paused, cut off or short of CPU, and a later one went ahead of it; go on with the next")
	}
	if f.readLate && h.endedWithout(&f.described) {
		return ingest.Gap("a gateway that was paused, cut off or short of CPU held the upload, and its closing playlist went ahead of it")
	}
	return errTooLate(f, "did not come in its turn")
}

// errTooLate refuses an upload for good.
func errTooLate(f *file, why string) error {
	return ingest.Reword(playview.ErrTooLate, fmt.Sprintf("upload %d %s, and its turn has passed; go on with the next", f.named.Number, why))
}
