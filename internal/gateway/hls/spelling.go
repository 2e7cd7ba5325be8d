package hls

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

// blockingPosition returns the media sequence number that a query asks to wait for, if any.
// It takes only the spelling that all caches read alike. A CDN's own parameters are no concern of ours, even if malformed.
func blockingPosition(rawQuery string) (*proof.Position, error) {
	const directive = "_HLS_msn"
	var number string
	mentions, part := 0, false
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if value, ok := strings.CutPrefix(pair, directive+"="); ok {
			number = value
		}
		for pair := range strings.SplitSeq(pair, ";") {
			name, _, _ := strings.Cut(pair, "=")
			if name, _ = url.QueryUnescape(name); strings.EqualFold(name, directive) {
				mentions++
			}
			part = part || name == "_HLS_part"
		}
	}
	if mentions == 0 && !part {
		return nil, nil
	}
	n, err := strconv.ParseUint(number, 10, 64)
	if err != nil || mentions > 1 {
		return nil, errBadDirective
	}
	return new(proof.Position(n)), nil
}
