package hls

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// A codec's name comes from a worker's output, and goes between quotes.
var codecName = regexp.MustCompile(`^[A-Za-z0-9.+-]+$`)

// renderMultivariant describes each rendition by its recent segments, and leaves out one that has none.
// It returns nil if there is nothing to play.
func renderMultivariant(view *playlist.View) []byte {
	if view.Ended && len(view.Entries) == 0 {
		return nil
	}
	var b []byte
	for _, profile := range view.Ladder {
		v, ok := measure(view, profile.Name)
		if !ok {
			continue
		}
		b = fmt.Appendf(b, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d", v.peak, v.average)
		if len(v.codecs) > 0 {
			b = fmt.Appendf(b, `,CODECS="%s"`, strings.Join(v.codecs, ","))
		}
		if v.height > 0 {
			b = fmt.Appendf(b, ",RESOLUTION=%dx%d", v.width, v.height)
		}
		b = fmt.Appendf(b, "\n%s.m3u8\n", url.PathEscape(profile.Name))
	}
	if b == nil {
		return nil
	}
	return append([]byte("#EXTM3U\n#EXT-X-VERSION:3\n"), b...)
}

type variant struct {
	peak, average uint64 // bits a second
	codecs        []string
	width, height uint16
}

type span struct{ bytes, ms uint64 }

func (s span) plus(t span) span { return span{s.bytes + t.bytes, s.ms + t.ms} }

func (s span) bitRate() uint64 { return max(1, (s.bytes*8000+s.ms-1)/s.ms) }

// measure takes bit rates from all the segments that the view knows of, codecs from those
// that are listed, and the picture size from the newest that has a picture.
func measure(view *playlist.View, rendition string) (v variant, ok bool) {
	var spans []span
	var total span
	for _, entry := range slices.Backward(slices.Concat(view.Removed, view.Entries)) {
		r := find(&entry, rendition)
		if r == nil {
			continue
		}
		if entry.Position >= view.First || len(spans) == 0 {
			v.note(r)
		}
		s := span{uint64(r.Bytes), durationMs(&entry)}
		spans, total = append(spans, s), total.plus(s)
	}
	if len(spans) == 0 {
		return v, false
	}
	v.average = total.bitRate()
	v.peak = max(v.average, peakBitRate(spans))
	return v, true
}

func (v *variant) note(r *playlist.Rendition) {
	v.width, v.height = cmp.Or(v.width, r.Width), cmp.Or(v.height, r.Height)
	for codec := range strings.SplitSeq(r.Codecs, ",") {
		if codec = strings.TrimSpace(codec); codecName.MatchString(codec) && !slices.Contains(v.codecs, codec) {
			v.codecs = append(v.codecs, codec)
		}
	}
}

// peakBitRate is that of the densest sequence of segments that lasts 0.5 to 1.5 target durations (RFC 8216, 4.1).
func peakBitRate(spans []span) (peak uint64) {
	for i := range spans {
		var window span
		for _, s := range spans[i:] {
			if window = window.plus(s); window.ms > targetMs*3/2 {
				break
			}
			if window.ms >= targetMs/2 {
				peak = max(peak, window.bitRate())
			}
		}
	}
	return peak
}
