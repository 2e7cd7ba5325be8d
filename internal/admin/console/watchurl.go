package console

import (
	"regexp"
	"strings"
)

// videoURL matches the address of a channel's page or playlist, or of one of its recordings. A recording's ID begins with the channel and a dot.
var videoURL = regexp.MustCompile(`/(?:watch|embed|hls|vod)/([a-z0-9_-]+)`)

// withChannelOfURL turns a search for an address that a viewer has reported into one for its channel.
func (q query) withChannelOfURL() query {
	address, _, _ := strings.Cut(strings.ReplaceAll(strings.ToLower(q.search), "#", "?"), "?")
	if match := videoURL.FindStringSubmatch(address); match != nil {
		q.search, q.in = `"`+match[1]+`"`, "name"
	}
	return q
}
