package audience

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

// A reader makes the requests about one rendition, one at a time, and records them.
type reader struct {
	*audience
	channel *scenario.Channel
	request record.Request
	path    string
	// gateway is the one to ask, modulo their number.
	gateway int
	// hedge, if set, is the gateway to ask too when that one is silent.
	hedge *int
	// moves says that it leaves a gateway that advises that, or has frozen, as the web player does.
	moves  bool
	frozen frozenWatch
	// idleTimeout starts a request's time anew whenever bytes arrive.
	idleTimeout bool
	// entries is the last playlist, end the position after it, and ended whether it was closed.
	entries, spare []record.Entry
	end            proof.Position
	ended          bool
}

func (a *audience) newReader(viewer uint32, c *scenario.Channel, rendition int) *reader {
	return &reader{
		audience: a, channel: c, path: folderOf(c.Name, a.tokens[c.Name]) + a.ladder[rendition].Name,
		request: record.Request{Viewer: viewer, Channel: uint32(c.Index), Rendition: uint8(rendition)},
	}
}

// get calls use with the body of an answer with status 200. The body is not kept.
func (r *reader) get(path string, deadline record.Time, use func(body []byte)) record.Request {
	e := r.request
	e.Gateway, e.Sent = uint16(r.gateway%len(r.gateways)), r.Clock.Now()
	limit := timeout{deadline: r.Clock.At(deadline)}
	if r.idleTimeout {
		limit.idle = deadline - e.Sent
	}
	take := func(status int, body []byte) {
		if e.Received = r.Clock.Now(); status == http.StatusOK {
			use(body)
		}
	}
	var status int
	if r.hedge == nil || strings.Contains(path, "_HLS_msn=") {
		status = r.ask(path, limit, take)
	} else {
		status = r.race(path, limit, take)
		e.Gateway = uint16(r.gateway % len(r.gateways))
	}
	if e.Status = uint16(status); status == 0 {
		e.Received = r.Clock.Now()
	}
	return e
}

// ask makes a request at the reader's gateway alone.
func (r *reader) ask(path string, limit timeout, use func(status int, body []byte)) (status int) {
	watched := r.moves && strings.Contains(path, "_HLS_msn=")
	if watched {
		r.frozen.apply(&limit)
	}
	got := r.gateways[r.gateway%len(r.gateways)].ask(path, limit, use)
	if watched {
		r.frozen.adapt(got.status != 0)
	}
	if r.moves && got.avoid {
		r.gateway++
	}
	return got.status
}

func (r *reader) playlist(wait *proof.Position, deadline record.Time) (status int) {
	e, path := new(record.Playlist), r.path+".m3u8"
	if wait != nil {
		e.Blocking, e.Wait = true, *wait
		path += "?_HLS_msn=" + strconv.FormatUint(uint64(*wait), 10)
	}
	e.Request = r.get(path, deadline, func(body []byte) {
		entries, err := parse(body, e, r.spare[:0])
		if err != nil {
			e.Malformed = err.Error()
		}
		e.Count, e.Changes = uint32(len(entries)), changes(r.entries, entries)
		if len(entries) > 0 && e.First+proof.Position(len(entries)) > r.end {
			r.frozen.due = time.Now().Add(length(entries[len(entries)-1]))
		}
		r.entries, r.spare, r.end = entries, r.entries, e.First+proof.Position(len(entries))
		r.ended = e.Ended
	})
	r.write(e)
	return int(e.Status)
}

func (r *reader) fetch(entry record.Entry, within time.Duration) (status int) {
	e := &record.Fetch{Position: entry.Position, Listed: entry.Hash}
	path := fmt.Sprintf("%s/%d-%s.ts", r.path, entry.Named, entry.Hash)
	e.Request = r.get(path, r.Clock.Now()+within, func(body []byte) {
		if !r.inCrowd {
			e.Got = proof.Sum(body)
		}
	})
	r.write(e)
	return int(e.Status)
}

// fetchProof leaves it to the caller to record the request.
func (r *reader) fetchProof(entry record.Entry, within time.Duration) *record.Proof {
	e := &record.Proof{Position: entry.Position, Listed: entry.Hash}
	path := fmt.Sprintf("%s%d.proof", folderOf(r.channel.Name, r.tokens[r.channel.Name]), entry.Named)
	e.Request = r.get(path, r.Clock.Now()+within, func(body []byte) { e.Body = append(e.Body, body...) })
	return e
}

func changes(before, after []record.Entry) (changed []record.Entry) {
	for _, e := range after {
		if len(before) > 0 {
			if i := e.Position - before[0].Position; i < proof.Position(len(before)) && before[i] == e {
				continue
			}
		}
		changed = append(changed, e)
	}
	return changed
}

// parse reads a media playlist: its header into p, and its entries onto entries.
func parse(body []byte, p *record.Playlist, entries []record.Entry) ([]record.Entry, error) {
	if !bytes.HasPrefix(body, []byte("#EXTM3U\n")) {
		return entries, errors.New("it does not begin with #EXTM3U")
	}
	var e record.Entry
	for line := range bytes.Lines(body) {
		line = bytes.TrimSpace(line)
		tag, value, _ := bytes.Cut(line, []byte(":"))
		var err error
		switch string(tag) {
		case "#EXT-X-MEDIA-SEQUENCE":
			p.First, err = parsePosition(value)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			p.Discontinuities, err = strconv.ParseUint(string(value), 10, 64)
		case "#EXT-X-ENDLIST":
			p.Ended = true
		case "#EXT-X-DISCONTINUITY":
			e.Discontinuity = true
		case "#EXT-X-GAP":
			e.Gap = true
		case "#EXT-X-PROGRAM-DATE-TIME":
			var date time.Time
			err = date.UnmarshalText(value)
			e.Date = date.UnixMilli()
		case "#EXTINF":
			var seconds float64
			value, _, _ = bytes.Cut(value, []byte(","))
			seconds, err = strconv.ParseFloat(string(value), 64)
			e.DurationMs = uint32(math.Round(seconds * 1000))
		default:
			if len(line) == 0 || line[0] == '#' {
				continue
			}
			e.Position = p.First + proof.Position(len(entries))
			if e.Named = e.Position; !e.Gap {
				err = parseURI(line, &e)
			}
			entries, e = append(entries, e), record.Entry{}
		}
		if err != nil {
			return entries, fmt.Errorf("line %q: %w", line, err)
		}
	}
	return entries, nil
}

func parseURI(uri []byte, e *record.Entry) (err error) {
	position, hash, _ := bytes.Cut(uri[bytes.LastIndexByte(uri, '/')+1:], []byte("-"))
	if e.Named, err = parsePosition(position); err != nil {
		return err
	}
	return e.Hash.UnmarshalText(bytes.TrimSuffix(hash, []byte(".ts")))
}

func parsePosition(text []byte) (proof.Position, error) {
	n, err := strconv.ParseUint(string(text), 10, 64)
	return proof.Position(n), err
}
