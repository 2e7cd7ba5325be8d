package hls

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

// A cache may file an answer under its own reading of a URL, with escapes undone or letter case ignored, and give it to every viewer.
// So an answer that can be kept is given only for the spelling that all readers take alike.

// plainPath reports whether a path has only the characters that gateways put in one, with none escaped.
func plainPath(r *http.Request) bool {
	return r.URL.RawPath == "" && !strings.ContainsFunc(r.URL.Path, func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < '0' || c > '9') && !strings.ContainsRune("/._-", c)
	})
}

// blockingPosition returns the media sequence number that a query asks to wait for, if any.
// A CDN's own parameters are no concern of ours, even if malformed.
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
