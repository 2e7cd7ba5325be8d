package ingest_test

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// This file has one rule of the simulation: once a living node that had a segment has reached the playlist group
// for reachedFor, a read 6 s after ingest shows the segment or its gap.

const reachedFor = 300 * time.Millisecond

// expect makes that read, for a segment that a gateway has from now on. A nil gateway is an ingest process, which reaches the group while all gateways do.
// shown is called with the lock.
func (n *simNetwork) expect(g *simGateway, what string, ingested time.Time, shown func() bool) {
	inTheWay := func(f *fault) bool {
		concerns := g == nil || f.kind == outage || n.gateways[f.gateway] == g
		return concerns && f.kind != cutFromPeers && f.until.After(time.Now().Add(-reachedFor))
	}
	read := func() (over bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if g != nil && (g.alive.Err() != nil || g.fault != nil && g.fault.kind == drain) {
			return true
		} else if slices.ContainsFunc(n.faults, inTheWay) {
			return false
		}
		if n.apply(nil); !shown() {
			n.logLocked("LATE: %s", what)
			n.late = append(n.late, fmt.Sprintf("%s is neither listed nor a gap after %s", what, time.Since(ingested)))
		}
		return true
	}
	n.background.Go(func() {
		const commit = 60 * time.Millisecond // A resend's date may differ by that.
		for wait := max(time.Until(ingested.Add(deadlines.Gap+commit)), reachedFor); n.sleep(wait) && !read(); {
			wait = 10 * time.Millisecond
		}
	})
}

func (n *simNetwork) expectPosition(g *simGateway, p proof.Position, ingested time.Time) {
	n.expect(g, fmt.Sprint("position ", p), ingested, func() bool { return n.view.Next() > p })
}

// expectFile is for a file that is sent to a gateway now.
func (n *simNetwork) expectFile(g *simGateway, f *simFile) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.ContainsFunc(slices.Collect(maps.Keys(n.firstPositions)), func(frame int64) bool { return frame/(1000*simFPS) == int64(f.film) }) {
		return // A broadcast has no positions until it has begun.
	}
	arrived := slices.MaxFunc([]time.Time{f.made, time.Now()}, time.Time.Compare)
	n.expect(g, fmt.Sprint(f, " at ", g.name), arrived, func() bool {
		firstFrame := func(r playlist.UploadRecord) int64 {
			if frame, reset := n.resetFilm.Load(r.File.Opening); reset {
				return frame.(int64)
			}
			return int64(r.File.Begin) * simFPS / 45_000
		}
		records := n.apply(&pb.Command{Op: &pb.Command_UploadClaim{UploadClaim: new(pb.UploadClaim)}}).Uploads.Records
		records = slices.DeleteFunc(records, func(r playlist.UploadRecord) bool { return firstFrame(r)/(1000*simFPS) != int64(f.film) })
		i := slices.IndexFunc(records, func(r playlist.UploadRecord) bool { return firstFrame(r) >= f.firstFrame() })
		if i < 0 {
			return false
		}
		r := records[i]
		return r.Gap || r.Listed > 0 || firstFrame(r) > f.firstFrame() && n.view.Next() >= r.At
	})
}
