package verify

import (
	"bytes"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/proof"
)

const lowLatencySuffix = ".ll.m3u8"

// A livePlaylist is a media playlist with only the lines that a gateway writes, in their order.
type livePlaylist struct {
	m3u8.Media
	// open has the tags and parts that follow the last segment.
	open *m3u8.MediaSegment
	tags map[*m3u8.MediaSegment]segmentTags
}

// liveOrder matches the names of a playlist's tags. Players differ on which of two like tags counts, and on a tag that is out of its place.
var liveOrder = regexp.MustCompile(`^EXTM3U (VERSION )?TARGETDURATION (SERVER-CONTROL )?(PART-INF )?MEDIA-SEQUENCE (DISCONTINUITY-SEQUENCE )?` +
	`((DISCONTINUITY )?(PROGRAM-DATE-TIME )?(DATERANGE ){0,2}(PART )*(GAP )?EXTINF URI )*` +
	`((DATERANGE )?ENDLIST |((DISCONTINUITY )?(PROGRAM-DATE-TIME )?(PART )+)?(PRELOAD-HINT )?(RENDITION-REPORT )*)$`)

func parseLive(from *url.URL, text []byte) (*livePlaylist, error) {
	// The parser refuses a playlist with no segment, and drops the tags after the last. So it is given one more.
	var p livePlaylist
	if err := p.Unmarshal(append(bytes.Clone(text), "\n#EXTINF:1,\nopen\n"...)); err != nil {
		return nil, fmt.Errorf("%s is not a playlist: %w", from, err)
	}
	listed := len(p.Segments) - 1
	p.Segments, p.open = p.Segments[:listed], p.Segments[listed]
	allowed := mediaLines
	if strings.HasSuffix(from.Path, lowLatencySuffix) {
		allowed = lowLatencyLines
	}
	if err := checkLines(from, text, allowed, listed); err != nil {
		return nil, err
	}
	if !liveOrder.MatchString(tagNames(text)) {
		return nil, fmt.Errorf("%s has a tag that is repeated, missing or out of its place, %s", from, unwritten)
	}
	p.tags = tagsOf(text, p.Segments)
	return &p, nil
}

func tagNames(text []byte) string {
	var names strings.Builder
	for line := range strings.FieldsSeq(string(text)) {
		name := "URI"
		if tag, ok := strings.CutPrefix(line, "#"); ok {
			name, _, _ = strings.Cut(strings.TrimPrefix(tag, "EXT-X-"), ":")
		}
		names.WriteString(name + " ")
	}
	return names.String()
}

func (p *livePlaylist) first() proof.Position { return proof.Position(p.MediaSequence) }

// next is the position of the open segment.
func (p *livePlaylist) next() proof.Position { return p.first() + proof.Position(len(p.Segments)) }
