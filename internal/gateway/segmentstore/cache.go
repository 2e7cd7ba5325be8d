package segmentstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A removed segment must stay for the length of the playlist plus its own (RFC 8216, 6.2.2).
	// Both holders keep it for another window and this much more, since either may die.
	lingerMargin = 2500 * time.Millisecond
	// A blob from another gateway is kept for fetchedFor. Viewers ask for a segment as soon as it is listed, and a later one has it fetched again.
	fetchedFor = 4 * time.Second
	// blobOverhead is what the bookkeeping costs for a blob, so that tiny blobs are bounded too.
	blobOverhead = 192
	// A gateway that has fetched from so many of a channel's segments in a row will probably want the next. One that a cache
	// asked by chance will not, and copies that followed such readers would go to every gateway.
	steadyReads = 3
)

type segmentID struct {
	origin incarnation
	serial uint64
}

// A segment is the blobs of one Hold, or one blob that was fetched. Only its custody changes, under the cache's lock.
type segment struct {
	id                 segmentID
	channel            string
	position           proof.Position
	blobs              []Blob
	until, lingerUntil playview.Time
	// part says that it is from a HoldPart.
	part bool
	custody
}

type custody struct {
	// partner has the other copy, or is zero.
	partner incarnation
	copying bool
	// held says that it goes only when it expires. Otherwise it is spare: it was fetched, or viewers still download it.
	held, spare bool
	// absorbed says that it is a part, and that its whole segment has taken its place.
	absorbed bool
	// viewers has a function for each download, which cuts it off.
	viewers map[*func()]struct{}
	// readers are the gateways that have fetched from it.
	readers []string
}

func (seg *segment) cost() (bytes int64) {
	for _, b := range seg.blobs {
		bytes += int64(len(b.Data)+len(b.Suffix)) + blobOverhead
	}
	return bytes
}

func (seg *segment) blob(hash proof.Hash) int {
	return slices.IndexFunc(seg.blobs, func(b Blob) bool { return b.Hash == hash })
}

// A shelf has one channel's segments, oldest first. reader is the gateway that last fetched steadyReads of them in a row.
type shelf struct {
	segments []*segment
	reader   string
	// check is nil until its playlist is first read.
	check *playlistCheck
}

// noteRead takes the index of the segment from which a gateway has fetched.
func (sh *shelf) noteRead(index int, reader string) {
	if seg := sh.segments[index]; !slices.Contains(seg.readers, reader) {
		seg.readers = append(seg.readers, reader)
	}
	inARow := 0
	for _, seg := range slices.Backward(sh.segments[:index+1]) {
		if !slices.Contains(seg.readers, reader) {
			break
		}
		inARow++
	}
	if inARow >= steadyReads {
		sh.reader = reader
	}
}

// replacement returns the first held segment that pushes seg out of the last few of its playlist, or nil.
func (sh *shelf) replacement(seg *segment) *segment {
	for _, later := range sh.segments {
		if later.held && !later.part && later.position >= seg.position+playview.MinEntries {
			return later
		}
	}
	return nil
}

// mayBeListed reports whether a held segment may be in its playlist.
func (sh *shelf) mayBeListed(seg *segment, now playview.Time) bool {
	return now < seg.until || sh.mayOverstay(seg, now, 0) && sh.replacement(seg) == nil
}

// expired reports whether no viewer can need a segment. One that has overstayed lingers while its replacement is listed.
func (sh *shelf) expired(seg *segment, now playview.Time) bool {
	if now <= seg.lingerUntil {
		return seg.absorbed
	}
	if !seg.held || !sh.mayOverstay(seg, now, lingerMargin) {
		return true
	}
	later := sh.replacement(seg)
	return later != nil && now > later.until
}

// A cache has the held segments, and spare ones in the room that those leave.
type cache struct {
	limit int64
	// recorded is as in Config.
	recorded func(channel string) bool
	// These are written under mu.
	heldBytes, spareBytes atomic.Int64

	mu      sync.Mutex
	shelves map[string]*shelf
	spares  []*segment // oldest first
	kept    keptForRecorders
}

// find returns the newest segment that has a blob, or nil. reader, if any, is the gateway that asks.
func (c *cache) find(channel string, hash proof.Hash, reader string) *segment {
	c.mu.Lock()
	defer c.mu.Unlock()
	if sh := c.shelves[channel]; sh != nil {
		for i, seg := range slices.Backward(sh.segments) {
			if seg.blob(hash) >= 0 {
				if reader != "" {
					sh.noteRead(i, reader)
				}
				return seg
			}
		}
	}
	return nil
}

func (c *cache) reader(channel string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shelf(channel).reader
}

func (c *cache) shelf(channel string) *shelf {
	if c.shelves[channel] == nil {
		c.shelves[channel] = new(shelf)
	}
	return c.shelves[channel]
}

// hold takes seg, unless memory is full. A segment that is held already only learns of its new custody.
func (c *cache) hold(seg *segment) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	sh := c.shelf(seg.channel)
	if i := slices.IndexFunc(sh.segments, func(have *segment) bool { return have.id == seg.id && have.held }); i >= 0 {
		if seg.partner != 0 {
			sh.segments[i].partner = seg.partner
		}
		return true
	}
	more := seg.cost()
	for _, part := range sh.partsOf(seg) {
		more -= part.cost()
	}
	if c.heldBytes.Load()+more > c.limit {
		return false
	}
	sh.segments, seg.held = append(sh.segments, seg), true
	c.heldBytes.Add(seg.cost())
	c.trim()
	return true
}

// charge counts bytes that are on no shelf as held, or with a negative number no longer.
func (c *cache) charge(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heldBytes.Add(bytes)
	c.trim()
}

func (c *cache) partnerOf(seg *segment) incarnation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return seg.partner
}

// copied ends an attempt to copy seg. partner is zero if it has no new one.
func (c *cache) copied(seg *segment, partner incarnation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if seg.copying = false; partner != 0 {
		seg.partner = partner
	}
}

// forget drops a new segment that found no second holder.
func (c *cache) forget(seg *segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !seg.absorbed {
		c.drop(seg)
	}
}

// lend counts seg's bytes for as long as a viewer downloads them. cut ends that download, and must not block.
func (c *cache) lend(seg *segment, cut func()) (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if seg.viewers == nil {
		seg.viewers = map[*func()]struct{}{}
	}
	if seg.viewers[&cut] = struct{}{}; !seg.held && !seg.spare {
		c.addSpare(seg)
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(seg.viewers, &cut)
	}
}

func (c *cache) addSpare(seg *segment) {
	sh := c.shelf(seg.channel)
	sh.segments, c.spares, seg.spare = append(sh.segments, seg), append(c.spares, seg), true
	c.spareBytes.Add(seg.cost())
	c.trim()
}

// trim drops the oldest spare segments that nobody downloads, and then the oldest downloads.
// Refusing the newest instead would let a few viewers who never read keep all others out.
func (c *cache) trim() {
	for len(c.spares) > 1 && c.spareBytes.Load() > max(c.limit/16, min(c.limit/4, c.limit-c.heldBytes.Load())) {
		seg := c.spares[max(0, slices.IndexFunc(c.spares, func(seg *segment) bool { return len(seg.viewers) == 0 }))]
		for cut := range seg.viewers {
			cutOff.Inc()
			(*cut)()
		}
		clear(seg.viewers)
		c.drop(seg)
	}
	c.kept.dropOldestWhile(func(*segment) bool { return c.kept.bytes > c.limit-c.heldBytes.Load()-c.spareBytes.Load() })
}

// drop takes seg off its shelf. One that viewers still download comes back as a spare.
func (c *cache) drop(seg *segment) {
	sh := c.shelf(seg.channel)
	if sh.segments = without(sh.segments, seg); seg.held {
		c.heldBytes.Add(-seg.cost())
	} else {
		c.spares = without(c.spares, seg)
		c.spareBytes.Add(-seg.cost())
	}
	if seg.held, seg.spare = false, false; len(seg.viewers) > 0 {
		c.addSpare(seg)
	}
}

// without removes seg, which is usually near the front, by moving those before it.
func without(list []*segment, seg *segment) []*segment {
	copy(list[1:], list[:slices.Index(list, seg)])
	list[0] = nil
	return list[1:]
}

// sweep drops what the playlists no longer need. While a group's clock stands still, its bytes stay.
// It returns the segments that may still be listed and whose partner is lost.
// The caller must call copied for each.
func (c *cache) sweep(clock func(string) playview.Time, alive func(partner incarnation) bool) (orphans []*segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var expired []*segment
	for channel, sh := range c.shelves {
		if len(sh.segments) == 0 {
			delete(c.shelves, channel)
		}
		now := clock(channel)
		for _, seg := range sh.segments {
			switch {
			case seg.copying, seg.spare && len(seg.viewers) > 0:
			case sh.expired(seg, now):
				expired = append(expired, seg)
			case seg.held && sh.mayBeListed(seg, now) && !alive(seg.partner):
				seg.copying, orphans = true, append(orphans, seg)
			}
		}
	}
	for _, seg := range expired {
		keep := seg.held && !seg.part && c.recorded != nil && c.recorded(seg.channel)
		if seg.held || seg.spare { // A trim may have taken it.
			c.drop(seg)
		}
		if keep {
			c.kept.add(seg)
		}
	}
	return orphans
}

// inventory returns a copy of each held segment, as it is now: those that may be listed, and the rest that are still needed.
func (c *cache) inventory(clock func(string) playview.Time) (listed, removed []*segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for channel, sh := range c.shelves {
		now := clock(channel)
		for _, seg := range sh.segments {
			switch {
			case !seg.held || sh.expired(seg, now):
			case sh.mayBeListed(seg, now):
				listed = append(listed, new(*seg))
			default:
				removed = append(removed, new(*seg))
			}
		}
	}
	return listed, removed
}
