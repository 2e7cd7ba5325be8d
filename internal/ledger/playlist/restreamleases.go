package playlist

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

const (
	// RestreamLease is how long no other gateway is given a restream, after its holder has asked.
	RestreamLease = 2500 * time.Millisecond
	// RestreamKeptFor is how long the next holder is told where the last one stopped. Gateways keep segments for about as long.
	RestreamKeptFor = 15 * time.Second
)

// restreamLeases says which gateway sends each restream. Like the rest of a Roster, a new leader learns it from the holders.
type restreamLeases struct {
	byName map[[2]string]heardLease
	swept  time.Time
}

type heardLease struct {
	*pb.RestreamLease
	at moment
}

// A moment is by the leader's clock and the group's. The group's stands still while the leader is paused, and hears no holder.
type moment struct {
	time.Time
	group playview.Time
}

func (m moment) since(earlier moment) time.Duration {
	return min(m.Sub(earlier.Time), m.group.Since(earlier.group))
}

func (l heardLease) stands(now moment) bool {
	return l.RestreamLease != nil && !l.Released && now.since(l.at) < RestreamLease
}

// LeaseRestreams grants or renews each lease that is free or the asker's, and returns them all as they then are.
// An asker with no state has not had the lease. Its answer has the last holder's state and position.
func (r *Roster) LeaseRestreams(now time.Time, m *Machine, asked []*pb.RestreamLease) (answers []*pb.RestreamLease) {
	r.noteEpoch(now, m)
	r.restreams.sweep(now)
	for _, a := range asked {
		answers = append(answers, r.restreams.take(moment{now, m.now}, a, now.Before(r.filled)))
	}
	return answers
}

// take is told whether the leader is so new that it may not have heard from every holder.
func (l *restreamLeases) take(now moment, asked *pb.RestreamLease, leaderIsNew bool) *pb.RestreamLease {
	name := [2]string{asked.Channel, asked.Id}
	last := l.byName[name]
	if now.Sub(last.at.Time) > RestreamKeptFor {
		last = heardLease{}
	}
	newcomer := asked.State == ""
	switch {
	case last.RestreamLease != nil && last.Holder != asked.Holder && (last.stands(now) || !newcomer): // An earlier holder's position is out of date.
		return last.RestreamLease
	case asked.Holder == 0, newcomer && leaderIsNew && !last.stands(now) && !last.GetReleased():
		return &pb.RestreamLease{Channel: asked.Channel, Id: asked.Id, Unsure: leaderIsNew}
	case newcomer && last.RestreamLease != nil:
		asked = proto.CloneOf(asked)
		asked.Next, asked.State, asked.Cause = last.Next, last.State, last.Cause
	}
	l.byName[name] = heardLease{asked, now}
	return asked
}

func (l *restreamLeases) sweep(now time.Time) {
	if l.byName == nil {
		l.byName = map[[2]string]heardLease{}
	}
	if now.Sub(l.swept) > RestreamKeptFor {
		l.swept = now
		maps.DeleteFunc(l.byName, func(_ [2]string, lease heardLease) bool { return now.Sub(lease.at.Time) > RestreamKeptFor })
	}
}
