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

	sliceUnit, idrUnit, spsUnit, ppsUnit = 1, 5, 7, 8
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
	// decodable says that no packet has been lost since the last keyframe began, and afterLoss that one was just before this frame.
	decodable, afterLoss, hadKeyframe bool
	// hasSets says that parameter sets have been passed on, and repeatsSets that the last keyframe had its own.
	sets                 parameterSets
	hasSets, repeatsSets bool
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
	if v.size == 0 && !v.depacketizer.IsPartitionHead(p.Payload) {
		return nil // The start of its unit was lost.
	}
	if v.stamp, v.size = p.Timestamp, v.size+len(p.Payload); v.size > mpegts.MaxFrameBytes {
		return fmt.Errorf("a frame of H.264 has more than %d MiB", mpegts.MaxFrameBytes>>20)
	}
	units, err := v.depacketizer.Unmarshal(p.Payload)
	for unit := range h26x.Units(units) {
		v.has[kindOf(unit)] = true
	}
	if v.data = append(v.data, units...); err != nil {
		v.discard()
	} else if p.Marker {
		return v.finish()
	}
	return nil
}

// keyframeBegun lets a segment end without waiting for all of it. No other frame may: a keyframe that was asked for can be a frame late.
func (v *videoTrack) keyframeBegun() bool { return v.has[spsUnit] || v.has[idrUnit] }

func (v *videoTrack) discard() {
	v.sets.keep(v.data)
	v.data, v.size, v.has, v.depacketizer = v.data[:0], 0, [32]bool{}, codecs.H264Packet{}
	v.decodable, v.afterLoss = false, true
}

func (v *videoTrack) finish() error {
	data, has, afterLoss := v.data, v.has, v.afterLoss
	if !has[sliceUnit] && !has[idrUnit] && has[spsUnit] {
		return nil // Some senders give the parameter sets a marker, or a time, of their own.
	}
	if v.data, v.size, v.has = v.data[:0], 0, [32]bool{}; len(data) == 0 {
		return nil
	}
	at, key := v.clock.place(v.stamp), has[idrUnit]
	if v.afterLoss = false; !v.decodable {
		var whole bool
		whole, key = h26x.Begins(data)
		// What was lost may have been new parameter sets, without which its pictures would be wrong.
		lacksSets := key && afterLoss && v.repeatsSets && !has[spsUnit]
		// Until the first keyframe, the segmenter counts the frames, and refuses a stream that never has one.
		if !whole || lacksSets || !key && v.hadKeyframe {
			v.sets.keep(data)
			v.dropped()
			return nil
		}
		v.decodable, v.hadKeyframe = key, v.hadKeyframe || key
	}
	if v.hasSets = v.hasSets || has[spsUnit] || key && len(v.sets) > 0; key {
		data, v.repeatsSets = v.sets.giveTo(data, has), has[spsUnit]
	}
	if v.decodable {
		v.wantsKeyframe = v.grid.shouldAsk(at, key) || v.wantsKeyframe
	}
	return v.emit(mpegts.Frame{PTS: at.Stamp(), DTS: at.Stamp(), Key: key, Data: data})
}
