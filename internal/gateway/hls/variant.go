package hls

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A rung is declared at its bitrate and a fifth more, for the encoder's buffer and MPEG-TS, and then at usualAudio more.
	// Its average is at least the bitrate and that audio. Players read the declaration once, so it must hold when a still picture begins to move.
	peakPerKbps = 1200
	usualAudio  = 160_000
	// HLS lets a live rendition's average be over the declared one by one part in averageSlack.
	averageSlack = 10
	// leastBandwidth is the first of the steps in which a measured peak is declared.
	leastBandwidth = 32_000
)

// A variant is a rendition as the multivariant playlist describes it.
type variant struct {
	rung               proof.Profile
	bandwidth, average uint64 // bits a second

	// The rest covers the segments that are listed, or else the newest.
	codecs           codecs
	width, height    uint16
	frameRate        uint16
	flags            playview.Flags
	own, substitutes int
}

func (v *variant) hasVideo() bool { return v.height > 0 }

// variantsOf returns the renditions to offer, highest first. The others keep their playlists, for players that have them.
func variantsOf(view *playview.View) (variants []*variant) {
	entries, soundOffered := slices.Concat(view.Removed, view.Entries), false
	for _, rung := range slices.Backward(view.Ladder) {
		v := measure(entries, view.First, rung)
		switch {
		case v.own == 0, !v.hasVideo() && soundOffered:
			continue
		case isSource(rung) && v.own <= 2*v.substitutes:
			continue // With keyframes 4 s apart, every second segment would be the source.
		}
		// Players rank variants by these, and a still picture can take fewer bits in a higher rung.
		for _, lower := range variants {
			if !rung.Transcoded() || rung.Height > lower.rung.Height {
				v.bandwidth, v.average = max(v.bandwidth, lower.bandwidth+1), max(v.average, lower.average+1)
			}
		}
		variants, soundOffered = append(variants, v), soundOffered || !v.hasVideo()
	}
	slices.Reverse(variants)
	return variants
}

type span struct{ bytes, ms uint64 }

func (s span) plus(t span) span { return span{s.bytes + t.bytes, s.ms + t.ms} }

func (s span) bitRate() uint64 { return max(1, (s.bytes*8000+s.ms-1)/s.ms) }

// measure takes bit rates from all of the entries, and the rest from those that are listed, which begin at first.
func measure(entries []playview.Entry, first proof.Position, rung proof.Profile) *variant {
	v := &variant{rung: rung}
	var spans []span
	var total span
	// Viewers read this once, so slates count only where there is nothing else.
	onlySlates := !slices.ContainsFunc(entries, func(e playview.Entry) bool { return !e.Slate && !e.Gap() })
	for _, entry := range slices.Backward(entries) {
		r := find(&entry, rung.Name)
		if r == nil || entry.Slate && !onlySlates {
			continue
		}
		if entry.Position >= first || len(spans) == 0 {
			v.note(r)
		}
		s := span{uint64(r.Bytes), durationMs(&entry)}
		spans, total = append(spans, s), total.plus(s)
	}
	if len(spans) == 0 {
		return v
	}
	v.average, v.bandwidth = total.bitRate(), leastBandwidth
	if rung.Transcoded() && v.hasVideo() {
		if onlySlates { // Every rung has the same one. This declares what the rung will have when the sender is back.
			v.width, v.height, v.frameRate = (rung.Height*16/9+1)&^1, rung.Height, 0
		}
		usual := uint64(rung.Kbps)*1000 + usualAudio
		if v.flags&playview.OnDemand != 0 && v.average < usual+usual/averageSlack {
			v.average = usual // As it was while the rung rested.
		}
		v.bandwidth, v.average = uint64(rung.Kbps)*peakPerKbps+usualAudio, max(v.average, usual)
		v.codecs.cover(rung, int(v.width), int(v.height), int(v.frameRate+99)/100)
	}
	for peak := max(v.average, peakBitRate(spans)); v.bandwidth < peak; {
		v.bandwidth += v.bandwidth / 4
	}
	return v
}

func (v *variant) note(r *playview.Rendition) {
	if int(r.Width)*int(r.Height) > int(v.width)*int(v.height) {
		v.width, v.height = r.Width, r.Height
	}
	v.frameRate, v.flags = max(v.frameRate, r.FrameRate), v.flags|r.Flags
	v.codecs.add(r.Codecs)
	if r.Flags&playview.Substitute != 0 && !r.StandsIn() {
		v.substitutes++
	} else {
		v.own++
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
