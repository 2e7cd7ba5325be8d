package library

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

// A recording's files have the same names under /vod/ID/ and in an exported folder. Entries are numbered from 0.
const (
	IndexFile    = "index.m3u8"
	ManifestFile = "manifest"
	// Only a clip has an MP4File.
	MP4File = "clip.mp4"
)

// PageFile has the page's length in its name, so that an earlier manifest of a live recording still finds its last page.
func PageFile(m *proof.Manifest, index int) string {
	return fmt.Sprintf("%d-%d.page", index, pageLength(m, index))
}

// ProofFile names an entry's proof.
func ProofFile(entry int) string { return fmt.Sprintf("%d.proof", entry) }

// SegmentFile has enough of the hash to keep caches right. All of it would make a long playlist five times as large on the wire.
func SegmentFile(rendition string, entry int, hash proof.Hash) string {
	return fmt.Sprintf("%s/%d-%x.ts", rendition, entry, hash[:4])
}

// IsSegmentFile reports whether a name is that of this entry's segment, whatever its hash.
func IsSegmentFile(name, rendition string, entry int) bool {
	m := segmentName.FindStringSubmatch(name)
	return m != nil && m[1] == rendition && number(m[2]) == entry
}

// GapFile is what a playlist lists where there is no segment. It holds GapSegment.
func GapFile(rendition string, entry int) string {
	return fmt.Sprintf("%s/%d-gap.ts", rendition, entry)
}

// GapSegment is two null packets of MPEG-TS. Players that ignore EXT-X-GAP go on after it, and video.js stops for good at a 404.
var GapSegment = strings.Repeat("\x47\x1f\xff\x10"+strings.Repeat("\xff", 184), 2)

const numberPattern = `(0|[1-9]\d{0,8})`

var (
	playlistName = regexp.MustCompile(`^([\w-]+)(\.chromium)?\.m3u8$`)
	pageName     = regexp.MustCompile(`^` + numberPattern + `-([1-9]\d{0,2})\.page$`)
	gapName      = regexp.MustCompile(`^[\w-]+/` + numberPattern + `-gap\.ts$`)
	proofName    = regexp.MustCompile(`^` + numberPattern + `\.proof$`)
	// A player that reads the signed pages does not know the hash, and leaves it out.
	segmentName = regexp.MustCompile(`^([\w-]+)/` + numberPattern + `(-[0-9a-f]{8})?\.ts$`)
)

// number reads digits that a pattern has matched.
func number(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

// NamesHash reports whether a name from SegmentFile was made with this hash.
func NamesHash(name string, hash proof.Hash) bool {
	return strings.HasSuffix(name, fmt.Sprintf("-%x.ts", hash[:4]))
}
