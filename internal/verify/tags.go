package verify

import (
	"bytes"
	"fmt"
	"net/url"
	"regexp"
)

// A playlist is not signed, and many tags make a player fetch or decode other bytes than those checked. So only what a gateway writes is let by.
const (
	anyLine    = `|#EXTM3U|#EXT-X-VERSION:\d+|` + uriPattern
	uriPattern = `[\w./?&=%:~+-]{1,1000}`
	// Captions are inside the video, so their EXT-X-MEDIA has no URI.
	indexLine = `#EXT-X-INDEPENDENT-SEGMENTS` +
		`|#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS(,(GROUP-ID|NAME|LANGUAGE|INSTREAM-ID|AUTOSELECT)=` + attributeValue + `)+` +
		`|#EXT-X-STREAM-INF:BANDWIDTH=\d+(,(AVERAGE-BANDWIDTH|CODECS|RESOLUTION|FRAME-RATE|VIDEO-RANGE|CLOSED-CAPTIONS)=` + attributeValue + `)*`
	attributeValue = `([\w.]+|"[\w.,+-]*")`
	mediaLine      = `#EXT-X-TARGETDURATION:2|#EXT-X-(MEDIA-SEQUENCE|DISCONTINUITY-SEQUENCE):\d+|#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES` +
		`|#EXT-X-(DISCONTINUITY|GAP|ENDLIST)|#EXT-X-PROGRAM-DATE-TIME:[\dTZ:.-]+|#EXTINF:[\d.]+,` + dateRangeLine
	partLine = `|#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=[\d.]+|#EXT-X-PART-INF:PART-TARGET=[\d.]+` +
		`|#EXT-X-PART:DURATION=[\d.]+,URI="` + uriPattern + `"(,INDEPENDENT=YES|,GAP=YES)?|#EXT-X-PRELOAD-HINT:TYPE=PART,URI="` + uriPattern + `"` +
		`|#EXT-X-RENDITION-REPORT:URI="` + uriPattern + `",LAST-MSN=\d+(,LAST-PART=\d+)?`
)

var (
	indexLines      = regexp.MustCompile(`^(` + indexLine + anyLine + `)$`)
	mediaLines      = regexp.MustCompile(`^(` + mediaLine + anyLine + `)$`)
	lowLatencyLines = regexp.MustCompile(`^(` + mediaLine + partLine + anyLine + `)$`)
)

const unwritten = "which no gateway writes: a player could play other bytes than those checked"

// checkLines refuses a playlist with a line that is not allowed, or with more URIs than the parser found in it.
func checkLines(playlist *url.URL, text []byte, allowed *regexp.Regexp, parsed int) error {
	for line := range bytes.Lines(text) {
		line = bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
		if !allowed.Match(line) {
			quoted := fmt.Sprintf("%.100q", line)
			return fmt.Errorf("%s has %s, %s", playlist, quoted[1:len(quoted)-1], unwritten)
		}
		if len(line) > 0 && line[0] != '#' {
			parsed--
		}
	}
	if parsed < 0 {
		return fmt.Errorf("%s has a URI with no tag, %s", playlist, unwritten)
	}
	return nil
}
