package hls

import (
	"fmt"
	"net/url"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// renderMultivariant offers each rendition that has recent segments of its own. It returns nil if there is nothing to play.
func renderMultivariant(view *playview.View, form form) []byte {
	variants := variantsOf(view)
	if len(variants) == 0 || view.Ended && len(view.Entries) == 0 {
		return nil
	}
	hasPictureInParts := func(v *variant) bool { return v.hasVideo() && !isSource(v.rung) }
	if form == lowLatency && listsParts(view) && slices.ContainsFunc(variants, hasPictureInParts) {
		variants = slices.DeleteFunc(variants, func(v *variant) bool { return isSource(v.rung) }) // It has no parts, so a player that moved to it would stall.
	}
	if form == chromium {
		variants = withoutSourceOfARungsSize(variants)
	}
	b := []byte("#EXTM3U\n#EXT-X-VERSION:3\n")
	if !slices.ContainsFunc(variants, func(v *variant) bool { return v.flags&playview.Dependent != 0 }) {
		b = append(b, "#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	var captions uint8
	for _, entry := range slices.Concat(view.Removed, view.Entries) {
		captions |= entry.Captions
	}
	for channel := range 4 {
		if captions>>channel&1 != 0 {
			b = fmt.Appendf(b, `#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="CC%d",LANGUAGE="und",INSTREAM-ID="CC%[1]d",AUTOSELECT=YES`+"\n", channel+1)
		}
	}
	for _, v := range variants {
		b = v.append(b, captions != 0, form)
	}
	return b
}

func (v *variant) append(b []byte, captions bool, form form) []byte {
	b = fmt.Appendf(b, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d", v.bandwidth, v.average)
	if names := v.codecs.String(); names != "" {
		b = fmt.Appendf(b, `,CODECS="%s"`, names)
	}
	if v.hasVideo() {
		b = fmt.Appendf(b, ",RESOLUTION=%dx%d", v.width, v.height)
		if v.frameRate > 0 {
			b = fmt.Appendf(b, ",FRAME-RATE=%d.%02d0", v.frameRate/100, v.frameRate%100)
		}
		b = append(append(b, ",VIDEO-RANGE="...), videoRange(v.flags)...)
		if captions {
			b = append(b, `,CLOSED-CAPTIONS="cc"`...)
		}
	}
	return fmt.Appendf(b, "\n%s%s.m3u8\n", url.PathEscape(v.rung.Name), form.suffix())
}

// videoRange names a mixture by its widest part, as the standard asks.
func videoRange(flags playview.Flags) string {
	switch {
	case flags&playview.PQ != 0:
		return "PQ"
	case flags&playview.HLG != 0:
		return "HLG"
	}
	return "SDR"
}
