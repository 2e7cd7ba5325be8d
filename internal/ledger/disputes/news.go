package disputes

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Gateways do not poll every node. Each hears of disputes from the money group's leader, in the reads that it makes anyway.

// newsPage is how many older disputes a gateway is sent with each read after a change of leader. All gateways ask a new
// leader at once, and a full store for each would take its link for seconds.
const newsPage = 32

// A newsLog has the changes that matter to gateways, in the order of their serial numbers. Store.mu guards it.
type newsLog struct {
	run     uint64
	changes []change
	// Changes up to compactedTo are kept only if they are a dispute's last. sweptAt is the serial number at the last sweep.
	compactedTo, sweptAt uint64
}

type change struct {
	serial uint64
	id     proof.Hash
}

// noteNews follows each change to a dispute, and its removal. It needs Store.mu.
func (s *Store) noteNews(id proof.Hash, r record) {
	if r.ruling != Doubted {
		s.news.changes = append(s.news.changes, change{s.serial, id})
	}
}

// compactNews keeps a removal for at least the time between two sweeps. It needs Store.mu.
func (s *Store) compactNews() {
	n := &s.news
	n.compactedTo, n.sweptAt = n.sweptAt, s.serial
	n.changes = slices.DeleteFunc(n.changes, func(c change) bool { return c.serial <= n.compactedTo && s.records[c.id].serial != c.serial })
}

// indexOf returns the place of the first change from this serial number on.
func (n *newsLog) indexOf(serial uint64) int {
	i, _ := slices.BinarySearchFunc(n.changes, serial, func(c change, serial uint64) int { return cmp.Compare(c.serial, serial) })
	return i
}

// News answers a gateway. One that has just started gets all disputes, and one that comes from another node the newest first.
func (s *Store) News(cursor *pb.DisputeCursor) *pb.DisputeNews {
	s.mu.Lock()
	defer s.mu.Unlock()
	news := &pb.DisputeNews{Restarted: cursor.Run != s.news.run || cursor.Through < s.news.compactedTo}
	from, through := cursor.From, cursor.Through
	if cursor.Run == 0 {
		from, through = 0, 0
	} else if news.Restarted {
		from, through = s.serial+1, s.serial
	}
	for _, c := range s.news.changes[s.news.indexOf(through+1):] {
		if r, kept := s.records[c.id]; !kept || r.ruling == Doubted {
			news.Dropped = append(news.Dropped, c.id[:])
		} else if r.serial == c.serial {
			news.Disputes = append(news.Disputes, r.listed())
		}
	}
	older, from := s.olderNews(from)
	news.Disputes, news.Whole = append(news.Disputes, older...), from == 0 && s.caughtUp
	news.Cursor = &pb.DisputeCursor{Run: s.news.run, From: from, Through: s.serial}
	return news
}

// olderNews returns a page of the disputes that last changed before a serial number, and the number at which it ends, which is 0 for the last page.
func (s *Store) olderNews(before uint64) (page []*pb.Dispute, from uint64) {
	for _, c := range slices.Backward(s.news.changes[:s.news.indexOf(before)]) {
		if r := s.records[c.id]; r.serial == c.serial {
			if page = append(page, r.listed()); len(page) == newsPage {
				return page, c.serial
			}
		}
	}
	return page, 0
}

// fromLeader stands for whichever node leads, in Tracker.listed.
const fromLeader = "the leader"

// Hear takes the answer to a gateway's read. What a former leader said is kept until the present one has said all that it has.
func (d *Tracker) Hear(news *pb.DisputeNews) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.noteSilent(news.GetSilentNodes())
	heard := d.listedBy(fromLeader)
	if news.GetRestarted() {
		d.unconfirmed = maps.Clone(heard)
	}
	for _, listed := range news.GetDisputes() {
		delete(d.unconfirmed, proof.Sum(listed.Receipt))
	}
	d.take(fromLeader, news.GetDisputes())
	before := len(heard)
	for _, id := range news.GetDropped() {
		delete(heard, proof.Hash(id))
	}
	if news.GetWhole() {
		for id := range d.unconfirmed {
			delete(heard, id)
		}
		d.unconfirmed = nil
	}
	if len(heard) < before {
		signal(d.changed)
	}
}
