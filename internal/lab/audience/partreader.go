package audience

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// hasParts reports whether the reader's rendition may be shown in parts.
func (r *reader) hasParts() bool {
	return r.Plan.Settings.Record(r.channel.Index).GetLowLatency() && r.ladder[r.request.Rendition].Name != proof.SourceRendition
}

// partList reads the low-latency playlist, and returns its parts and its whole segments. With wait, it blocks until that position has a part.
func (r *reader) partList(wait *proof.Position, within time.Duration) (e *record.PartList, whole listing) {
	e, path := new(record.PartList), r.path+".ll.m3u8"
	if wait != nil {
		path += fmt.Sprintf("?_HLS_msn=%d&_HLS_part=0", *wait)
	}
	e.Request = r.get(path, r.Clock.Now()+within, func(body []byte) {
		var header record.Playlist
		entries, err := parse(body, &header, nil)
		if err == nil {
			e.Parts, err = parseParts(body, header.First)
		}
		if err != nil {
			e.Malformed = err.Error()
		}
		e.Next, whole = header.First+proof.Position(len(entries)), listing{entries, header.Ended}
	})
	r.write(e)
	return e, whole
}

var partLine = regexp.MustCompile(`^#EXT-X-PART:DURATION=([\d.]+),URI="[^"]*/(\d+\.\d+)\.ts"(,INDEPENDENT=YES)?(,GAP=YES)?\n$`)

// parseParts reads the parts of a playlist whose first segment has that position.
func parseParts(body []byte, first proof.Position) (parts []record.Part, _ error) {
	next := record.PartName{Position: first}
	var target float64
	for line := range bytes.Lines(body) {
		if declared, ok := bytes.CutPrefix(line, []byte("#EXT-X-PART-INF:PART-TARGET=")); ok {
			target, _ = strconv.ParseFloat(string(bytes.TrimSpace(declared)), 64) // Without one, every part is too long.
		}
		if bytes.HasPrefix(line, []byte("#EXTINF:")) {
			next = record.PartName{Position: next.Position + 1}
		}
		if !bytes.HasPrefix(line, []byte("#EXT-X-PART:")) {
			continue
		}
		match := partLine.FindSubmatch(line)
		if match == nil || string(match[2]) != fmt.Sprintf("%d.%d", next.Position, next.Index) {
			return nil, fmt.Errorf("line %q is not part %d of position %d", line, next.Index, next.Position)
		}
		seconds, err := strconv.ParseFloat(string(match[1]), 64)
		if err != nil || seconds > target {
			return nil, errors.Join(err, fmt.Errorf("line %q has no duration of at most %g s", line, target))
		}
		parts = append(parts, record.Part{PartName: next, DurationMs: uint32(math.Round(seconds * 1000)), Gap: match[4] != nil})
		next.Index++
	}
	return parts, nil
}

// fetchPart returns the part's proof if it got one.
func (r *reader) fetchPart(e *record.PartFetch, keepProof bool, within time.Duration) (status int, chain *proof.PartProof) {
	e.Request = r.get(fmt.Sprintf("%s/%d.%d.ts", r.path, e.Position, e.Index), r.Clock.Now()+within, func(body []byte) {
		e.Served = proof.Sum(body)
		if media, parsed, err := proof.ParsePart(body); err == nil {
			e.Media, chain = proof.Sum(media), parsed
		}
	})
	if chain != nil && keepProof {
		e.Proof = canon.Marshal(chain)
	}
	r.write(e)
	return int(e.Status), chain
}

// sampleParts gets the newest part and one other between two reads, each at another gateway.
func (v *probe) sampleParts() {
	var list *record.PartList
	reload := func() int {
		list, _ = v.partList(nil, probeTimeout)
		return int(list.Status)
	}
	if !v.retry(reload) || len(list.Parts) == 0 {
		return
	}
	for _, part := range []record.Part{list.Parts[len(list.Parts)-1], list.Parts[v.random.IntN(len(list.Parts))]} {
		keepProof := v.random.Float64() < v.Plan.Scenario.Viewers.ProofShare
		v.retry(func() int {
			status, _ := v.fetchPart(&record.PartFetch{PartName: part.PartName, Listed: !part.Gap}, keepProof, probeTimeout)
			if part.Gap {
				return http.StatusOK // Once is enough to see that a gap is not served.
			}
			return status
		})
	}
	v.retry(reload)
}
