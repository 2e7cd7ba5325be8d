package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A viewer reads one channel through any gateway, one request at a time.
// It fails the test when a playlist shows less than an earlier one, or contradicts it.
type viewer struct {
	n       *network
	channel string

	mu          sync.Mutex
	first, next proof.Position
	seen        map[place]entry
}

type place struct {
	rendition string
	position  proof.Position
}

// An entry is all that a playlist says of one position.
type entry struct {
	place
	uri, duration      string
	gap, discontinuity bool
	// timeline counts the discontinuities up to this one.
	timeline uint64
}

func (n *network) viewer(channel string) *viewer {
	return &viewer{n: n, channel: channel, seen: map[place]entry{}}
}

var errNotFound = errors.New("not found")

// get allows for the 3 s in which a gateway waits for an election.
func (v *viewer) get(g *cluster.Node, file string) ([]byte, error) {
	client := http.Client{Timeout: 5 * time.Second}
	response, err := client.Get(beside(g.PlaylistURL(v.channel), file))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		return body, err
	case http.StatusNotFound:
		v.n.t.Errorf("%s denies that %s/%s exists: %s", g.Name, v.channel, file, body)
		return nil, errNotFound
	}
	return nil, fmt.Errorf("%s: %s: %s", g.Name, response.Status, body)
}

// read returns a rendition's playlist at one gateway. A gateway may fail to answer, but may not answer wrongly.
func (v *viewer) read(g *cluster.Node, rendition string) ([]entry, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	text, err := v.get(g, rendition+".m3u8")
	if err != nil {
		return nil, err
	}
	first, entries := parseEntries(rendition, string(text))
	next := first + proof.Position(len(entries))
	if first < v.first || next < v.next {
		v.n.t.Errorf("%s shows [%d, %d) of %s, after [%d, %d) was seen", g.Name, first, next, v.channel, v.first, v.next)
	}
	v.first, v.next = first, next
	for _, e := range entries {
		if before, ok := v.seen[e.place]; ok && before != e {
			v.n.t.Errorf("%s shows %+v in %s, which was %+v", g.Name, e, v.channel, before)
		}
		v.seen[e.place] = e
	}
	return entries, nil
}

// parseEntries also reads a playlist without segments, which libraries refuse.
func parseEntries(rendition, text string) (first proof.Position, entries []entry) {
	e := entry{place: place{rendition: rendition}}
	for line := range strings.Lines(text) {
		tag, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		number, _ := strconv.ParseUint(value, 10, 64)
		switch tag {
		case "#EXT-X-MEDIA-SEQUENCE":
			first, e.position = proof.Position(number), proof.Position(number)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			e.timeline = number
		case "#EXT-X-DISCONTINUITY":
			e.discontinuity, e.timeline = true, e.timeline+1
		case "#EXT-X-GAP":
			e.gap = true
		case "#EXTINF":
			e.duration = value
		}
		if !strings.HasPrefix(tag, "#") {
			e.uri = tag
			entries = append(entries, e)
			e = entry{place: place{rendition, e.position + 1}, timeline: e.timeline}
		}
	}
	return first, entries
}

// fetch gets an entry's bytes and their proof through one gateway, and verifies them.
func (v *viewer) fetch(g *cluster.Node, e entry) (*proof.Proof, error) {
	data, err := v.get(g, e.uri)
	if err != nil {
		return nil, err
	}
	encoded, err := v.get(g, fmt.Sprintf("%d.proof", e.position))
	if err != nil {
		return nil, err
	}
	p, err := proof.Parse(encoded)
	if err == nil {
		err = p.Verify(v.n.Network.Key, proof.Segment{Channel: v.channel, Position: e.position, Rendition: e.rendition, Hash: proof.Sum(data)})
	}
	assert.NoError(v.n.t, err, "%s/%s at %s", v.channel, e.uri, g.Name)
	return p, err
}

// alternate reloads one rendition at each gateway in turn, and shows each new segment to also, if set.
// The other renditions stay out of the gateways' caches, where they would hide a lost copy.
func (v *viewer) alternate(gateways []*cluster.Node, also func(entry)) (stop func()) {
	turn, shown := 0, proof.Position(0)
	return repeat(v.n.t, 50*time.Millisecond, func() {
		turn++
		entries, _ := v.read(gateways[turn%len(gateways)], "240p")
		for _, e := range entries {
			if e.position >= shown && !e.gap && also != nil {
				also(e)
			}
			shown = max(shown, e.position+1)
		}
	})
}

// play fetches a segment from the first gateway that is up. One that stays up must give it at the first request.
func (v *viewer) play(e entry) {
	var failures error
	for _, g := range v.n.Gateways {
		process := g.Process()
		isUp := func() bool { return g.Ready(context.Background()) == nil && g.Process() == process }
		wasUp := isUp()
		_, err := v.fetch(g, e)
		if err == nil {
			return
		} else if wasUp && isUp() {
			v.n.t.Errorf("%s/%s is listed, and a gateway that is up did not give it: %v", v.channel, e.uri, err)
		}
		failures = errors.Join(failures, err)
	}
	v.n.t.Errorf("%s/%s is listed and cannot be fetched: %v", v.channel, e.uri, failures)
}

// await reads at a gateway until it shows all positions before next.
func (v *viewer) await(g *cluster.Node, rendition string, next proof.Position) (entries []entry) {
	v.n.t.Helper()
	eventually(v.n.t, fmt.Sprintf("%s to reach position %d at %s", v.channel, next, g.Name), func() bool {
		entries, _ = v.read(g, rendition)
		return len(entries) > 0 && entries[len(entries)-1].position+1 >= next
	})
	return entries
}

// review reads every rendition at every gateway, up to next, and fetches all that is listed.
func (v *viewer) review(next proof.Position) map[proof.Position]*proof.Proof {
	v.n.t.Helper()
	proofs := map[proof.Position]*proof.Proof{}
	for _, g := range v.n.Gateways {
		for _, profile := range proof.DefaultLadder() {
			for _, e := range v.await(g, profile.Name, next) {
				if !e.gap {
					p, err := v.fetch(g, e)
					require.NoError(v.n.t, err, "%s/%s is listed", v.channel, e.uri)
					proofs[e.position] = p
				}
			}
		}
	}
	return proofs
}

// confirm is review, which also requires that the playlists show what a broadcaster was told of each segment.
func (v *viewer) confirm(told ...*segment) map[proof.Position]*proof.Proof {
	v.n.t.Helper()
	told = slices.DeleteFunc(slices.Clone(told), func(s *segment) bool { return s.err != nil })
	require.NotEmpty(v.n.t, told)
	var next proof.Position
	for _, s := range told {
		next = max(next, s.Position+1)
	}
	proofs := v.review(next)
	for _, s := range told {
		shown, p := push.Gap, proofs[s.Position]
		if p != nil {
			require.Equal(v.n.t, s.Source, p.Source)
			if shown = push.Partial; len(p.Receipts)+len(p.Seal.Derived) == len(proof.DefaultLadder()) {
				shown = push.Listed
			}
		}
		require.Equal(v.n.t, s.outcome, shown, "%s", s)
	}
	return proofs
}

// history returns every entry that the viewer has seen.
func (v *viewer) history() map[place]entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.seen)
}
