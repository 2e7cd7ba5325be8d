package whip

import (
	"fmt"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// A lost packet is asked for every resendEvery, and given up after videoPatience.
	resendEvery, videoPatience = 50 * time.Millisecond, 600 * time.Millisecond
	// keyframeAgain is askAgain, while no frame is shown.
	keyframeAgain = time.Duration(askAgain/ms) * time.Millisecond

	sliceUnit, idrUnit, spsUnit = 1, 5, 7
)

// A videoTrack makes frames of H.264 from packets in order. A decoder cannot tell that whole frames are missing, and would show
// wrong pictures. So after a loss it passes nothing until a keyframe.
type videoTrack struct {
	clock trackClock
	grid  keyframeGrid
	// emit takes each frame, and dropped is told of each that is left out after a loss.
	emit    func(mpegts.Frame) error
	dropped func()

	// The frame in the making has size bytes so far, of which data has the whole NAL units.
	stamp        uint32
	data         []byte
	size         int
	has          [32]bool // by type of unit
	depacketizer codecs.H264Packet
	// decodable says that no packet has been lost since the last keyframe began.
	decodable, everShown bool
	// wantsKeyframe is cleared by whoever asks for one.
	wantsKeyframe bool
}

func (v *videoTrack) add(p *rtp.Packet, afterLoss bool) error {
	if afterLoss {
		v.discard()
	}
	if len(p.Payload) == 0 {
		return nil // Padding, with which a browser probes its link.
	}
	if p.Timestamp != v.stamp {
		if err := v.finish(); err != nil {
			return err
		}
	}
	if v.stamp, v.size = p.Timestamp, v.size+len(p.Payload); v.size > mpegts.MaxFrameBytes {
		return fmt.Errorf("a frame of H.264 has more than %d MiB", mpegts.MaxFrameBytes>>20)
	}
	units, err := v.depacketizer.Unmarshal(p.Payload)
	for unit := range h26x.Units(units) {
		if len(unit) > 0 {
			v.has[unit[0]&0x1f] = true
		}
	}
	if v.data = append(v.data, units...); err != nil {
		v.discard()
	} else if p.Marker {
		return v.finish()
	}
	return nil
}

// keyframeBegun lets a segment end without waiting for all of it. No other frame may: a keyframe that was asked for can be a frame late.
func (v *videoTrack) keyframeBegun() bool { return v.has[spsUnit] }

func (v *videoTrack) discard() {
	v.data, v.size, v.has, v.depacketizer, v.decodable = v.data[:0], 0, [32]bool{}, codecs.H264Packet{}, false
}

func (v *videoTrack) finish() error {
	has := v.has
	if !has[sliceUnit] && !has[idrUnit] && has[spsUnit] {
		return nil // Some senders give the parameter sets a marker, or a time, of their own.
	}
	data := v.data
	if v.data, v.size, v.has = v.data[:0], 0, [32]bool{}; len(data) == 0 {
		return nil
	}
	// Parameter sets come before the slices, so they show that a keyframe is whole.
	at := v.clock.place(v.stamp)
	if v.decodable = v.decodable || has[spsUnit] && has[idrUnit]; !v.decodable {
		if v.everShown {
			v.dropped()
		}
		return nil
	}
	v.everShown, v.wantsKeyframe = true, v.grid.shouldAsk(at, has[idrUnit]) || v.wantsKeyframe
	return v.emit(mpegts.Frame{PTS: at.Stamp(), DTS: at.Stamp(), Key: has[idrUnit], Data: data})
}
