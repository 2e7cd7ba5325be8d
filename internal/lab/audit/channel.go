package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A channel is all that the record says about one.
type channel struct {
	*audit
	record.Channel
	slots map[proof.Position]*slot
	// reads are in the order in which they were sent, once all are loaded.
	reads           []read
	discontinuities map[proof.Position]uint64
	// goneSegments and goneParts have the requests for what had been withdrawn, and failures the others that got nothing.
	goneSegments []*record.Fetch
	goneParts    []*record.PartFetch
	failures     []failure
	// offered has every segment, even one that got no position.
	offered  []*record.Segment
	proofs   []*record.Proof
	recorded []*record.Recorded
	// offers has the requests to keep a source, and keptSources those that the store has.
	offers      []*record.Offer
	keptSources []*record.KeptSource
	// captures has what an encoder of real video sent.
	captures []*record.Capture
	// partReads are in the order in which they were sent, once they have been checked.
	partReads    []partRead
	partFailures []*record.PartFetch
	// requests has those for a playlist, if the channel has on_demand.
	requests []record.Request
	// suspension is nil unless staff suspended it.
	suspension *record.Suspension
}

// A slot is one position. It has several segments if a new broadcast took it over.
type slot struct {
	position proof.Position
	segments []*record.Segment
	attempts []*attempt
	// failed has the pushes that failed, and silences those whose gateway was left for saying nothing.
	failed, silences []*record.PushAttempt
	// shown is by rendition.
	shown []*sighting
	// parts is by rendition too, or nil if none was seen.
	parts []shownParts
	// listed is the segment whose outputs were shown, if any.
	listed *record.Segment
	// examined has an entry for each segment of real video.
	examined []*record.Examination
	// leasedUntil is set if real video that lacks its end may have had no trailer.
	leasedUntil *record.Time
}

// A sighting is an entry, and the first read that showed it.
type sighting struct {
	record.Entry
	read record.Request
	// fetched and proved are when the last requests that succeeded ended.
	fetched, proved record.Time
	// askedFor is when the last request for its bytes that succeeded began.
	askedFor record.Time
	// standsIn says that it has a lower rung's output, in a channel with on_demand.
	standsIn bool
}

// An attempt is a task and what became of it. Its Task has as much of its first ticket as is due.
type attempt struct {
	*record.Task
	// excess has any part of that ticket beyond its price, and extra a second that its trailer brought.
	excess, extra *record.Task
	// again has the ticket that took their place, if its result was late.
	again   *record.Task
	trailer *record.Trailer
	// closed says that its source was one that a gateway closed.
	closed    bool
	reply     *record.Reply
	parts     []*record.PartReceipt
	cancelled record.Time
	// acknowledged says that the worker answered the cancel with no result.
	acknowledged bool
}

// gave reports whether the attempt's result had this output in its receipt.
func (r *attempt) gave(output proof.Hash) bool { return r.reply != nil && r.reply.Output == output }

func (a *audit) checkChannels(dir string) error {
	channels, attempts := map[uint32]*channel{}, map[record.TaskKey]*attempt{}
	of := func(index uint32) *channel {
		if channels[index] == nil {
			channels[index] = &channel{
				audit: a, Channel: a.run.Channels[index],
				slots: map[proof.Position]*slot{}, discontinuities: map[proof.Position]uint64{},
			}
		}
		return channels[index]
	}
	err := record.Read(dir, func(e record.Event) {
		switch e := e.(type) {
		case *record.Segment:
			if of(e.Channel).offered = append(of(e.Channel).offered, e); e.Placed {
				s := of(e.Channel).slot(e.Source.Position)
				s.segments = append(s.segments, e)
			}
		case *record.PushAttempt:
			if e.Path == push.PathSegment {
				s := of(e.Channel).slot(e.Position)
				if e.Silent {
					s.silences = append(s.silences, e)
				} else {
					s.failed = append(s.failed, e)
				}
			}
		case *record.Examination:
			s := of(e.Channel).slot(e.Position)
			s.examined = append(s.examined, e)
		case *record.Recorded:
			of(e.Channel).recorded = append(of(e.Channel).recorded, e)
		case *record.Offer:
			of(e.Channel).offers = append(of(e.Channel).offers, e)
		case *record.KeptSource:
			of(e.Channel).keptSources = append(of(e.Channel).keptSources, e)
		case *record.Playlist:
			of(e.Channel).noteRequest(e.Request)
			of(e.Channel).notePlaylist(e)
		case *record.Capture:
			c := of(e.Channel)
			c.captures = append(c.captures, e)
		case *record.Suspension:
			of(e.Channel).suspension = e
		case *record.Intrusion:
			of(e.Channel).checkIntrusion(e)
		case *record.Fetch:
			of(e.Channel).noteFetch(e)
		case *record.Proof:
			of(e.Channel).noteProof(e)
		case *record.PartList:
			of(e.Channel).noteRequest(e.Request)
			of(e.Channel).notePartList(e)
		case *record.PartFetch:
			of(e.Channel).notePartFetch(e)
		case *record.PartReceipt:
			attempts[e.TaskKey].parts = append(attempts[e.TaskKey].parts, e)
		case *record.Task:
			s := of(e.Channel).slot(e.Position)
			attempts[e.TaskKey] = &attempt{Task: e, cancelled: record.Never}
			s.attempts = append(s.attempts, attempts[e.TaskKey])
		case *record.Trailer:
			attempts[e.TaskKey].trailer = e
		case *record.Repay:
			r := attempts[e.TaskKey]
			a.byBook.write(bookKey(e.Book.ID), e)
			added := new(*r.Task)
			if added.Book, added.Slice = e.Book, e.Slice; r.delivered() && e.At > r.reply.At {
				r.again = added
			} else {
				r.extra = added
			}
		case *record.Reply:
			attempts[e.TaskKey].reply = e
		case *record.Cancel:
			attempts[e.TaskKey].cancelled = min(attempts[e.TaskKey].cancelled, e.At)
		case *record.Acknowledgement:
			attempts[e.TaskKey].acknowledged = true
		}
	})
	for _, c := range channels {
		if err == nil && !c.External {
			err = c.check()
		}
	}
	return err
}

func (c *channel) slot(position proof.Position) *slot {
	if c.slots[position] == nil {
		c.slots[position] = &slot{position: position, shown: make([]*sighting, len(c.run.Ladder))}
	}
	return c.slots[position]
}

func (c *channel) check() error {
	slices.SortFunc(c.reads, func(x, y read) int { return cmp.Compare(x.Sent, y.Sent) })
	slots := slices.SortedFunc(maps.Values(c.slots), func(x, y *slot) int { return cmp.Compare(x.position, y.position) })
	for _, s := range slots {
		slices.SortStableFunc(s.attempts, func(x, y *attempt) int { return cmp.Compare(x.At, y.At) })
		for _, e := range s.examined {
			c.dateVideo(s, e)
		}
		if err := c.checkSlot(s); err != nil {
			return err
		}
	}
	c.checkOrder(slots)
	c.checkReads()
	c.checkDeadlines(slots)
	c.checkProofs()
	c.checkFailures()
	c.checkGoneParts()
	c.checkGoneSegments()
	c.checkPartReads()
	c.checkPartFailures()
	c.checkDeaths()
	c.checkOnAir(slots)
	c.checkSuspension(slots)
	c.checkRecordings(slots)
	c.checkKeptSources()
	return nil
}

func (c *channel) checkSlot(s *slot) error {
	own, closed := c.split(s)
	c.checkStandIns(own)
	c.checkWanted(s)
	if err := c.checkOutputs(own); err != nil {
		return err
	}
	s.listed = own.listed
	c.checkParts(s)
	c.checkWithdrawn(own)
	c.checkVideo(own)
	c.checkAnswers(own)
	c.checkMadeOnTime(own)
	c.checkClosed(s)
	for _, source := range closed {
		c.checkCause(source)
	}
	for _, source := range append(closed, own) {
		c.checkPurchases(source)
		c.checkListable(source)
	}
	for _, r := range s.attempts {
		c.checkBan(s, r)
		c.checkPrice(s, r)
		c.noteUse(s, r)
		c.passTicketOn(s, r)
	}
	return nil
}

// firstBegan is the earliest that any gateway had a header for the slot.
func (s *slot) firstBegan() record.Time {
	first := record.Never
	for _, segment := range s.segments {
		first = min(first, segment.Began)
	}
	return first
}

// lastDue is the latest ingest of a segment for the slot, which must have one.
func (s *slot) lastDue() record.Time {
	return slices.MaxFunc(s.segments, func(x, y *record.Segment) int { return cmp.Compare(x.Due, y.Due) }).Due
}

// shows reports whether a rendition was listed with an output of its own.
func (s *slot) shows(rendition uint8) bool {
	return s.shown[rendition] != nil && !s.shown[rendition].Gap && !s.shown[rendition].standsIn
}

func (c *channel) job(position proof.Position, rendition uint8) string {
	return fmt.Sprintf("%s/%s position %d", c.Name, c.run.Ladder[rendition].Name, position)
}

func (c *channel) describe(r record.Request) string {
	return fmt.Sprintf("a request to %s from %s to %s", c.run.Gateways[r.Gateway], at(r.Sent), at(r.Received))
}
