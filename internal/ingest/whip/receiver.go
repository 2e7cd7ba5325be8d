package whip

import (
	"errors"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// timelineStart leaves room for a track that the sender's reports move earlier.
const timelineStart = 10 * mpegts.Second

// An arrival is a packet or a sender report of one track.
type arrival struct {
	video  bool
	at     time.Time
	packet *rtp.Packet
	report *rtcp.SenderReport
}

// A receiver turns a session's packets into frames on one timeline. It does no I/O, and reads no clock.
type receiver struct {
	began                      time.Time
	videoPackets, audioPackets reorderer
	video                      videoTrack
	audio                      audioTrack
	// reports has the newest of each track that has yet to begin, by whether that is the video.
	reports map[bool]*rtcp.SenderReport
	ssrc    uint32
	// askedAt is when a keyframe was last asked for.
	askedAt time.Time
}

// newReceiver's functions must not keep a frame's data.
func newReceiver(emit func(mpegts.Codec, mpegts.Frame) error, droppedPicture func()) *receiver {
	r := &receiver{reports: map[bool]*rtcp.SenderReport{}}
	r.video = videoTrack{clock: trackClock{rate: int64(mpegts.Second)}, dropped: droppedPicture, emit: func(f mpegts.Frame) error { return emit(mpegts.H264, f) }}
	r.audio = audioTrack{clock: trackClock{rate: opusRate}, emit: func(f mpegts.Frame) error { return emit(mpegts.Opus, f) }}
	r.videoPackets = reorderer{patience: videoPatience, emit: r.video.add}
	r.audioPackets = reorderer{patience: audioPatience, emit: r.audio.add}
	return r
}

func (r *receiver) take(a arrival) error {
	clock, packets := &r.audio.clock, &r.audioPackets
	if a.video {
		clock, packets = &r.video.clock, &r.videoPackets
	}
	if a.report != nil {
		r.reports[a.video] = a.report
	} else if len(a.packet.Payload) > 0 {
		if r.began.IsZero() {
			r.began = a.at
		}
		if clock.begin(a.packet.Timestamp, timelineStart+ticksOf(a.at.Sub(r.began))); a.video {
			r.ssrc = a.packet.SSRC
		}
	}
	if report := r.reports[a.video]; report != nil && clock.begun {
		delete(r.reports, a.video)
		clock.report(report.NTPTime, report.RTPTime)
		r.audio.clock.follow(&r.video.clock)
	}
	if a.packet == nil {
		return nil
	}
	return packets.add(a.packet, a.at)
}

// tick gives up the packets that are overdue, and returns what to tell the sender.
func (r *receiver) tick(now time.Time) (feedback []rtcp.Packet, _ error) {
	if err := errors.Join(r.videoPackets.release(now), r.audioPackets.release(now)); err != nil {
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
	return r.video.clock.begun && !r.video.decodable && (r.video.everShown || r.video.size == 0)
}

// waits reports whether tick has something to do though nothing comes.
func (r *receiver) waits() bool {
	return len(r.videoPackets.slots)+len(r.audioPackets.slots) > 0 || r.awaitsKeyframe()
}

// flush passes on what waits, at the end of the stream.
func (r *receiver) flush() error { return errors.Join(r.videoPackets.flush(), r.audioPackets.flush()) }

// buffered returns about how many bytes it holds.
func (r *receiver) buffered() int {
	return 2*max(r.video.size, cap(r.video.data)) + (len(r.videoPackets.slots)+len(r.audioPackets.slots))*packetBytes
}
