package samples

import (
	"cmp"
	"slices"
	"testing"
)

// This file changes when the messages of FLV are sent, or whether they are.

func (t tag) isSound() bool { return t.kind == audioTag && t.body[1] == 1 }

// sentAt orders pictures and sound by a time other than their own.
func sentAt(ms func(tag) int) edit {
	return func(_ testing.TB, flv []byte) []byte {
		tags := slices.DeleteFunc(readTags(flv), func(t tag) bool { return t.kind == videoTag && !t.isPicture() && !t.isConfig() })
		sent := func(t tag) int {
			if t.isPicture() || t.isSound() {
				return ms(t)
			}
			return -1
		}
		slices.SortStableFunc(tags, func(a, b tag) int { return cmp.Compare(sent(a), sent(b)) })
		return writeTags(tags)
	}
}

// inClumps holds one track back, and sends what it has every so often.
func inClumps(kind byte, everyMs int) edit {
	return sentAt(func(t tag) int {
		if t.kind == kind {
			return (t.ms + everyMs - 1) / everyMs * everyMs
		}
		return t.ms
	})
}

// behind sends one track late.
func behind(kind byte, ms int) edit {
	return sentAt(func(t tag) int {
		if t.kind == kind {
			return t.ms + ms
		}
		return t.ms
	})
}

// dropping leaves out the messages of some kinds in [fromMs, toMs).
func dropping(fromMs, toMs int, kinds ...byte) edit {
	return func(_ testing.TB, flv []byte) []byte {
		return writeTags(slices.DeleteFunc(readTags(flv), func(t tag) bool {
			return (t.isPicture() || t.isSound()) && slices.Contains(kinds, t.kind) && t.ms >= fromMs && t.ms < toMs
		}))
	}
}

// straying stamps every so many messages of a kind wrongly.
func straying(kind byte, every, byMs int) edit {
	return func(_ testing.TB, flv []byte) []byte {
		tags, count := readTags(flv), 0
		for i, t := range tags {
			if t.kind == kind && (t.isPicture() || t.isSound()) {
				if count++; count%every == 0 {
					tags[i].ms += byMs
				}
			}
		}
		return writeTags(tags)
	}
}

// Outage returns a Quirk with B-frames and a keyframe every 2 s, of which nothing is sent in [fromMs, toMs).
func Outage(fromMs, toMs int) Quirk {
	return quirk("outage.flv", avc+" -g 60", dropping(fromMs, toMs, videoTag, audioTag))
}

// Luma returns the brightness of a Quirk's corner in a frame.
func Luma(frame int) int { return firstLuma + lumaStep*(frame%lumas) }

func retimed(change func(ms int) int) edit {
	return func(_ testing.TB, flv []byte) []byte {
		tags := readTags(flv)
		for i := range tags {
			tags[i].ms = change(tags[i].ms)
		}
		return writeTags(tags)
	}
}
