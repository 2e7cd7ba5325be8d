package hls

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

// blockingTarget returns what a query asks to wait for, if anything. Only a low-latency playlist waits for a part.
func blockingTarget(rawQuery string, form form) (*target, error) {
	number, hasNumber := directive(rawQuery, "_HLS_msn")
	index, hasIndex := directive(rawQuery, "_HLS_part")
	if !hasNumber && !hasIndex {
		return nil, nil
	}
	if hasIndex && form == lowLatency {
		if part, ok := parsePart(number, index); ok {
			return &part, nil
		}
	} else if n, err := strconv.ParseUint(number, 10, 64); err == nil {
		return segmentAt(proof.Position(n)), nil
	}
	return nil, errBadDirective
}

func parsePart(number, index string) (part target, ok bool) {
	n, errNumber := strconv.ParseUint(number, 10, 64)
	i, errIndex := strconv.ParseUint(index, 10, 8)
	return target{proof.Position(n), int(i)}, errNumber == nil && errIndex == nil
}

// directive reports whether any cache could read a parameter of that name in a query. The value is empty unless
// all would read it alike. A CDN's own parameters are no concern of ours, even if malformed.
func directive(rawQuery, name string) (value string, mentioned bool) {
	mentions := 0
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if key, v, _ := strings.Cut(pair, "="); key == name {
			value = v
		}
		for pair := range strings.SplitSeq(pair, ";") {
			key, _, _ := strings.Cut(pair, "=")
			if key, _ = url.QueryUnescape(key); strings.EqualFold(key, name) {
				mentions++
			}
		}
	}
	if mentions > 1 {
		return "", true
	}
	return value, mentions == 1
}
