package playlist

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

const (
	// RestreamLease is how long no other gateway is given a restream, after its holder has asked.
	RestreamLease = 2500 * time.Millisecond
	// restreamKeptFor is how long the next holder is told where the last one stopped. Gateways keep segments for about as long.
	restreamKeptFor = 15 * time.Second
)

// restreamLeases says which gateway sends each restream. Like the rest of a Roster, a new leader learns it from the holders.
type restreamLeases struct {
	byName map[[2]string]heardLease
	swept  time.Time
}

type heardLease struct {
	*pb.RestreamLease
	at time.Time
}

func (l heardLease) stands(now time.Time) bool {
	return l.RestreamLease != nil && !l.Released && now.Sub(l.at) < RestreamLease
}

// LeaseRestreams grants or renews each lease that is free or the asker's, and returns them all as they then are.
// An asker with no state has not had the lease. Its answer has the last holder's state and position.
func (r *Roster) LeaseRestreams(now time.Time, m *Machine, asked []*pb.RestreamLease) (answers []*pb.RestreamLease) {
	r.noteEpoch(now, m)
	r.restreams.sweep(now)
	for _, a := range asked {
		answers = append(answers, r.restreams.take(now, a, now.Before(r.filled)))
	}
	return answers
}

// take is told whether the leader is so new that it may not have heard from every holder.
func (l *restreamLeases) take(now time.Time, asked *pb.RestreamLease, leaderIsNew bool) *pb.RestreamLease {
	name := [2]string{asked.Channel, asked.Id}
	last := l.byName[name]
	if now.Sub(last.at) > restreamKeptFor {
		last = heardLease{}
	}
	newcomer := asked.State == ""
	switch {
	case last.stands(now) && last.Holder != asked.Holder:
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
	if now.Sub(l.swept) > restreamKeptFor {
		l.swept = now
		maps.DeleteFunc(l.byName, func(_ [2]string, lease heardLease) bool { return now.Sub(lease.at) > restreamKeptFor })
	}
}
