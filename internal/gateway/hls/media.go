package hls

import (
	"cmp"
	"encoding/hex"
	"net/url"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

const (
	targetSeconds = 2
	targetMs      = 1000 * targetSeconds

	mediaHead = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES"
)

// renderMedia writes one rendition's playlist. All renditions have the same positions, durations and
// discontinuities, so that a player can switch at any of them; one that lacks a segment has a gap there.
func renderMedia(view *playview.View, rung proof.Profile, form form) []byte {
	rendition, folder := rung.Name, url.PathEscape(rung.Name)
	withParts := form == lowLatency && listsParts(view) && !isSource(rung)
	b := make([]byte, 0, 192+len(view.Entries)*(146+len(folder)))
	b = append(b, mediaHead...)
	if withParts {
		b = appendPartTarget(b, view, rendition)
	} else if form == lowLatency {
		b = append(b, wholeSegmentsHoldBack...)
	}
	b = append(b, "\n#EXT-X-MEDIA-SEQUENCE:"...)
	b = strconv.AppendUint(b, uint64(view.First), 10)
	b = append(b, "\n#EXT-X-DISCONTINUITY-SEQUENCE:"...)
	b = strconv.AppendUint(b, form.discontinuitySequence(view, rendition), 10)
	b = append(b, '\n')
	for i := range view.Entries {
		entry := &view.Entries[i]
		if form == chromium {
			b = appendForChromium(b, *entry, rendition, i > 0 && entry.TurnsToSource(&view.Entries[i-1]))
			continue
		}
		b = entry.AppendDateRanges(appendStart(b, entry.Discontinuity, entry.Time), entry.Position)
		if withParts && entry.Position >= firstWithParts(view) {
			b = appendParts(b, view, entry.Position, rendition, folder)
		}
		b = appendSegment(b, entry, rendition, folder)
	}
	if view.Ended {
		if n := len(view.Entries); n > 0 && form != chromium {
			b = cues.AppendCutEnd(b, view.CutBreak, view.Entries[n-1].Time, view.Entries[n-1].DurationMs)
		}
		b = append(b, "#EXT-X-ENDLIST\n"...)
	} else if withParts {
		b = appendLiveEdge(b, view, rendition, folder)
	}
	return b
}

// appendStart writes the tags that come before a segment and its parts. A date of 0 is left out.
func appendStart(b []byte, discontinuity bool, unixMs uint64) []byte {
	if discontinuity {
		b = append(b, "#EXT-X-DISCONTINUITY\n"...)
	}
	if unixMs != 0 {
		b = time.UnixMilli(int64(unixMs)).UTC().AppendFormat(append(b, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
	}
	return b
}

func appendSegment(b []byte, entry *playview.Entry, rendition, folder string) []byte {
	listed := find(entry, rendition)
	if listed == nil {
		b = append(b, "#EXT-X-GAP\n"...)
	}
	ms := durationMs(entry)
	b = strconv.AppendUint(append(b, "#EXTINF:"...), ms/1000, 10)
	b = append(b, '.', byte('0'+ms/100%10), byte('0'+ms/10%10), byte('0'+ms%10), ',', '\n')
	b = append(append(b, folder...), '/')
	b = append(strconv.AppendUint(b, uint64(entry.Position), 10), '-')
	if listed == nil {
		return append(b, "gap.ts\n"...)
	}
	return append(hex.AppendEncode(b, listed.Hash[:]), ".ts\n"...)
}

// durationMs gives the usual length to a position whose source never arrived.
func durationMs(entry *playview.Entry) uint64 { return uint64(cmp.Or(entry.DurationMs, targetMs)) }

func find(entry *playview.Entry, rendition string) *playview.Rendition {
	for i := range entry.Renditions {
		if entry.Renditions[i].Name == rendition {
			return &entry.Renditions[i]
		}
	}
	return nil
}
