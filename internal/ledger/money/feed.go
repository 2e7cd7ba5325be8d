package money

import (
	"container/list"
	"iter"

	"google.golang.org/protobuf/proto"
)

// A feed keeps records in the order of their last change, so that a gateway's
// question "what changed since?" costs no more than its answer.
type feed struct {
	version uint64
	order   list.List
	places  map[proto.Message]*list.Element
}

type change struct {
	version uint64
	record  proto.Message
}

func newFeed() *feed { return &feed{places: map[proto.Message]*list.Element{}} }

// touch notes that a record is new or has changed.
func (f *feed) touch(record proto.Message) { f.touchAt(f.version+1, record) }

func (f *feed) touchAt(version uint64, record proto.Message) {
	f.drop(record)
	f.version = version
	f.places[record] = f.order.PushBack(change{version, record})
}

// versionOf returns that of a record's last change, or 0.
func (f *feed) versionOf(record proto.Message) uint64 {
	if place := f.places[record]; place != nil {
		return place.Value.(change).version
	}
	return 0
}

func (f *feed) drop(record proto.Message) {
	if place := f.places[record]; place != nil {
		f.order.Remove(place)
		delete(f.places, record)
	}
}

// since yields the records that changed after a version, oldest change first.
func (f *feed) since(version uint64) iter.Seq[change] {
	return func(yield func(change) bool) {
		first := f.order.Front()
		if version > 0 {
			first = nil
			for e := f.order.Back(); e != nil && e.Value.(change).version > version; e = e.Prev() {
				first = e
			}
		}
		for e := first; e != nil; e = e.Next() {
			if !yield(e.Value.(change)) {
				return
			}
		}
	}
}

// SyncVersion returns the version that Sync would give.
func (m *Machine) SyncVersion() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feed.version
}
