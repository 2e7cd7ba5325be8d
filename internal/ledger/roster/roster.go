// Package roster is one ledger node's memory of the recorders. It shares the recorded channels among them, and gives each its feed.
//
// Nothing here is replicated. If two nodes disagree on a channel's owner, its store still takes each pack only once.
package roster

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// CallEvery is how often a recorder calls each node.
	CallEvery = 500 * time.Millisecond
	// AbsentAfter is the silence after which a recorder's channels go to others.
	AbsentAfter = 6 * CallEvery
	// CallLimit is how long a recorder waits for an answer.
	CallLimit = 5 * time.Second
	// A node that has heard nobody for warmUp, as after a start or a pause, listens for as long before it judges who is absent.
	// The time that the caller's slow link takes does not count.
	warmUp = 3 * CallEvery
	// diskPatience is how long others wait for an absent recorder that has the only copy of a segment on its disk.
	diskPatience = 5 * time.Minute
)

var errWarmingUp = errors.New("this node has yet to hear all recorders")

// A Roster may be called by any goroutine.
type Roster struct {
	// IsElsewhere reports whether a channel is another cell's, whose recorders share the store. It is set before the first call.
	IsElsewhere func(channel string) bool

	started time.Time

	mu      sync.Mutex
	members map[string]*member
	// The node has heard calls without a break from listeningSince until lastCall.
	listeningSince, lastCall time.Time
	unwatched                unwatched
	// holders has each active channel's owner and then its backups, among the recorders that were present when it was filled.
	holders map[string][]string
	present []string
}

type member struct {
	*pb.Recorder
	// It has been heard from arrived until heard, and was never absent between.
	arrived, heard time.Time
	// roundTrip is by how much more than CallEvery its last two calls were apart.
	roundTrip time.Duration
	// progress is nil if its last call had none.
	progress map[recording.Channel]*pb.Progress
	// storedWhole has how far it has found leaving channels to be stored and closed.
	storedWhole map[recording.Channel]*pb.Cursor
	// hearsay says that it was another node that last heard it.
	hearsay bool
	// lastSent is the last view of the present recorders that it was sent, and lastTaken the last that it has said it took.
	lastSent, lastTaken view
}

// New returns a roster that knows of no recorder.
func New() *Roster {
	return &Roster{
		IsElsewhere: func(string) bool { return false },
		started:     time.Now(),
		members:     map[string]*member{}, holders: map[string][]string{}, lastCall: time.Now().Add(-assumedBreak), unwatched: unwatched{sinceEver: true},
	}
}

// Hear takes a recorder's call. It fails if the node cannot give that recorder a feed. store is the money group's record, or nil.
func (r *Roster) Hear(name string, call *pb.FollowRequest, store *moneyv1.RecordingStore) error {
	if call.Recorder == nil {
		return money.Refuse(money.Invalid, "the call does not describe its recorder")
	}
	m := &member{Recorder: call.Recorder, arrived: time.Now(), heard: time.Now(), lastTaken: view{call.LastPresent, call.LastPresentId}}
	m.Name, m.Absent = name, false
	m.storedWhole = make(map[recording.Channel]*pb.Cursor, len(call.StoredWhole))
	for _, p := range call.StoredWhole {
		m.storedWhole[recording.ChannelFromProto(p.Channel)] = p.Next
	}
	if call.HasProgress {
		m.progress = make(map[recording.Channel]*pb.Progress, len(call.Progress))
		for _, p := range call.Progress {
			m.progress[recording.ChannelFromProto(p.Channel)] = p
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.admit(m, store); err != nil {
		return err
	}
	silence := m.heard.Sub(r.lastCall)
	if last := r.members[name]; last != nil {
		m.follow(last)
		silence -= last.roundTrip
	}
	r.noteSilent(call.Silent)
	if silence > warmUp {
		r.listeningSince = m.heard
		r.unwatched.addBreak(r.lastCall)
	}
	if r.members[name], r.lastCall = m, m.heard; m.heard.Sub(r.listeningSince) < warmUp {
		return errWarmingUp
	}
	return nil
}

// follow takes what is known from the recorder's last call.
func (m *member) follow(last *member) {
	if m.lastSent = last.lastSent; !last.absent() {
		m.arrived = last.arrived
	}
	if beyond := m.heard.Sub(last.heard) - CallEvery; beyond <= CallLimit {
		m.roundTrip = max(beyond, 0)
	}
}

// noteSilent learns of recorders that went on for longer than this node heard them, so that it does not know what they hold.
func (r *Roster) noteSilent(recorders []*pb.Recorder) {
	for _, told := range recorders {
		heard := time.Now().Add(-time.Duration(told.SilentMs) * time.Millisecond)
		if known := r.members[told.Name]; known == nil || heard.Sub(known.heard) > AbsentAfter {
			r.members[told.Name] = &member{Recorder: told, heard: heard, hearsay: true}
		}
	}
}

// Silent returns those of some recorders that have missed a call, and whose disks are still waited for.
func Silent(recorders []*pb.Recorder) []*pb.Recorder {
	return slices.DeleteFunc(recorders, func(r *pb.Recorder) bool {
		silence := time.Duration(r.SilentMs) * time.Millisecond
		return silence < 2*CallEvery || silence > diskPatience
	})
}

// admit keeps out a recorder whose store is not the network's. It fills in the ID for one that could not read it at a location that has worked.
func (r *Roster) admit(m *member, recorded *moneyv1.RecordingStore) error {
	store := recorded
	if store == nil {
		store = r.storeOfOthers(m)
	}
	if m.StoreId == "" && slices.Contains(store.Locations, m.Store) {
		m.StoreId = store.Id
	}
	if store.Id != "" && store.Id != m.StoreId {
		return money.Refuse(money.Unmet, "the network has another store, whose label has the id %s; all recorders must share one bucket, or one folder", store.Id)
	}
	return nil
}

// storeOfOthers stands in for the money group's record, until that has one. A recorder with a label is held only against those that are present.
func (r *Roster) storeOfOthers(m *member) *moneyv1.RecordingStore {
	store, heard := new(moneyv1.RecordingStore), time.Time{}
	for _, other := range r.members {
		if other.StoreId == "" || m.StoreId != "" && (other.Name == m.Name || other.absent()) {
			continue
		}
		if store.Locations = append(store.Locations, other.Store); other.heard.After(heard) {
			store.Id, heard = other.StoreId, other.heard
		}
	}
	return store
}

func (m *member) absent() bool { return m.hearsay || time.Since(m.heard) > AbsentAfter }

// Forget drops the recorders whose keys are revoked.
func (r *Roster) Forget(revoked func(name string) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.members, func(name string, _ *member) bool { return revoked(name) })
}

// Recorders returns all that have called, by name.
func (r *Roster) Recorders() []*pb.Recorder {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.recorders()
}

func (r *Roster) recorders() (all []*pb.Recorder) {
	for _, name := range slices.Sorted(maps.Keys(r.members)) {
		m := r.members[name]
		described := proto.CloneOf(m.Recorder)
		described.Absent, described.SilentMs, described.PresentMs = m.absent(), uint64(time.Since(m.heard).Milliseconds()), 0
		if !described.Absent {
			described.PresentMs = uint64(time.Since(m.arrived).Milliseconds())
		}
		all = append(all, described)
	}
	return all
}
