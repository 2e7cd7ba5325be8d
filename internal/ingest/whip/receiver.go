package whip

import (
	"errors"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// Why frames are left out.
const (
	droppedAfterLoss = "packets were lost for good, so the pictures until the next keyframe were left out; check the sender's link, or lower its bitrate"
	droppedForSync   = "the sound had fallen behind the picture, so some of it was left out"
)

// An arrival is a packet or a sender report of one track.
type arrival struct {
	video  bool
	at     time.Time
	packet *rtp.Packet
	report *rtcp.SenderReport
}

// A receiver turns a session's packets into frames on one timeline. It does no I/O, and reads no clock.
type receiver struct {
	aligner                    aligner
	videoPackets, audioPackets reorderer
	video                      videoTrack
	audio                      audioTrack
	ssrc                       uint32
	// askedAt is when a keyframe was last asked for.
	askedAt time.Time
}

// newReceiver's functions must not keep a frame's data.
func newReceiver(emit func(mpegts.Codec, mpegts.Frame) error, dropped func(what, cause string)) *receiver {
	r := new(receiver)
	r.video = videoTrack{clock: trackClock{rate: int64(mpegts.Second)}, emit: func(f mpegts.Frame) error { return emit(mpegts.H264, f) }}
	r.audio = audioTrack{clock: trackClock{rate: opusRate}, emit: func(f mpegts.Frame) error { return emit(mpegts.Opus, f) }}
	r.video.dropped = func() { dropped(ingest.DroppedVideo, droppedAfterLoss) }
	r.audio.dropped = func() { dropped(ingest.DroppedAudio, droppedForSync) }
	r.aligner = aligner{video: alignedTrack{clock: &r.video.clock}, audio: alignedTrack{clock: &r.audio.clock}, pass: r.reorder}
	r.videoPackets = reorderer{patience: videoPatience, emit: r.video.add}
	r.audioPackets = reorderer{patience: audioPatience, emit: r.audio.add}
	return r
}

func (r *receiver) take(a arrival) error { return r.aligner.take(a) }

func (r *receiver) reorder(a arrival) error {
	if !a.video {
		return r.audioPackets.add(a.packet, a.at)
	}
	if len(a.packet.Payload) > 0 {
		r.ssrc = a.packet.SSRC
	}
	return r.videoPackets.add(a.packet, a.at)
}

// tick gives up the packets that are overdue, and returns what to tell the sender.
func (r *receiver) tick(now time.Time) (feedback []rtcp.Packet, _ error) {
	if err := errors.Join(r.aligner.tick(now), r.videoPackets.release(now), r.audioPackets.release(now)); err != nil {
		return nil, err
	}
	const mostPairs = 250 // So many fit one packet.
	if missing := r.videoPackets.missing(now, resendEvery); len(missing) > 0 {
		pairs := rtcp.NackPairsFromSequenceNumbers(missing)
		feedback = append(feedback, &rtcp.TransportLayerNack{MediaSSRC: r.ssrc, Nacks: pairs[:min(len(pairs), mostPairs)]})
	}
	if r.video.wantsKeyframe || r.awaitsKeyframe() && now.Sub(r.askedAt) >= keyframeAgain {
		r.video.wantsKeyframe, r.askedAt = false, now
		feedback = append(feedback, &rtcp.PictureLossIndication{MediaSSRC: r.ssrc})
	}
	return feedback, nil
}

// awaitsKeyframe gives the first one, which senders make unasked, the time to come.
func (r *receiver) awaitsKeyframe() bool {
	return r.aligner.video.placed && (!r.video.decodable || !r.video.hasSets) && (r.video.hadKeyframe || r.video.size == 0)
}

// waits reports whether tick has something to do though nothing comes.
func (r *receiver) waits() bool {
	return r.packetsHeld() > 0 || r.awaitsKeyframe()
}

func (r *receiver) packetsHeld() int {
	return r.aligner.packetsHeld() + len(r.videoPackets.slots) + len(r.audioPackets.slots)
}

// flush passes on what waits, at the end of the stream.
func (r *receiver) flush() error {
	return errors.Join(r.aligner.release(r.aligner.until), r.videoPackets.flush(), r.audioPackets.flush())
}

// buffered returns about how many bytes it holds.
func (r *receiver) buffered() int {
	return 2*max(r.video.size, cap(r.video.data)) + r.packetsHeld()*packetBytes
}
