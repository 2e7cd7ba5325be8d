package whip

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/rtp"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	opusRate = 48000
	// Browsers do not send sound again, so audioPatience only allows for packets that overtake each other.
	audioPatience = 40 * time.Millisecond
	// A hole of up to longestFilled is filled. The segmenter deals with a longer one.
	longestFilled = mpegts.Second
	silenceLength = 20 * ms
)

var silence = []byte{0xf8, 0xff, 0xfe}

// An audioTrack passes Opus on with unbroken timestamps, since players count its samples. It adds or drops a packet
// whenever that brings it nearer to the video: after a loss or a silence, and as the microphone's clock drifts.
type audioTrack struct {
	clock trackClock
	// emit takes each packet, and dropped is told of each that is left out.
	emit    func(mpegts.Frame) error
	dropped func()

	// next is where the last packet ended. That is nil before the first.
	next ticks
	last []byte
}

func lengthOf(packet []byte) ticks {
	return ticks(opus.PacketDuration2(packet)) * mpegts.Second / opusRate
}

func (a *audioTrack) add(p *rtp.Packet, _ bool) error {
	if len(p.Payload) == 0 || lengthOf(p.Payload) == 0 {
		return nil
	}
	at := a.clock.place(p.Timestamp)
	if a.last == nil || mpegts.Apart(at, a.next) > longestFilled {
		a.next = at
	}
	if a.next-at >= lengthOf(p.Payload)*3/4 {
		a.dropped()
		return nil
	}
	for filler := a.last; at-a.next >= silenceLength*3/4; filler = silence {
		if lengthOf(filler) != silenceLength {
			filler = silence
		}
		if err := a.pass(filler); err != nil { // One repeat is less easily heard than a hole.
			return err
		}
	}
	a.last = p.Payload
	return a.pass(p.Payload)
}

func (a *audioTrack) pass(packet []byte) error {
	at := a.next.Stamp()
	a.next += lengthOf(packet)
	return a.emit(mpegts.Frame{PTS: at, DTS: at, Data: packet})
}
