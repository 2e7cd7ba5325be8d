package mpegts

import "slices"

// This file chooses among a program's audio tracks. Multiplexers list tracks that they have no input for, so it is the first that has had data.

// A spare is a later track, whose packets are kept for as long as none has been heard.
type spare struct {
	// tracks has the program's AAC tracks in order: those that its PMT lists, and then any that it omits.
	tracks, listed []uint16
	// heard is the first of them to have had data, or 0.
	heard uint16
	// packets are those of pid, from the time since.
	pid     uint16
	packets []byte
	since   Time
}

const (
	// spareAfter is how much of a spare track comes before it takes the place of the first. maxSpareBytes is that much at 1 Mbit/s.
	spareAfter    = 3000 * TicksPerMs
	maxSpareBytes = 384 << 10
)

// keepSpare takes a packet of any track but those that are followed.
func (r *Reader) keepSpare(p packet) error {
	s := &r.spare
	rank := slices.Index(s.tracks, p.pid())
	if rank < 0 {
		return nil
	}
	pes := p.payload()
	timed := p.starts() && len(pes) >= 14 && pes[7]&0x80 != 0
	if s.heard != 0 {
		if !timed || rank > slices.Index(s.tracks, s.heard) {
			return nil
		}
		return r.takeAudio(p.pid(), p)
	}
	if timed && (len(s.packets) == 0 || rank < slices.Index(s.tracks, s.pid)) {
		s.pid, s.packets, s.since = p.pid(), nil, readTime(pes[9:])
	} else if len(s.packets) == 0 || p.pid() != s.pid {
		return nil
	}
	if s.packets = append(s.packets, p...); len(s.packets) < maxSpareBytes && (!timed || readTime(pes[9:]).Sub(s.since) < spareAfter) {
		return nil
	}
	return r.takeSpare()
}

// takeSpare makes the spare the audio track, if none has been heard.
func (r *Reader) takeSpare() error {
	packets := r.spare.packets
	if r.spare.packets = nil; len(packets) == 0 || r.spare.heard != 0 {
		return nil
	}
	return r.takeAudio(r.spare.pid, packets)
}

// takeAudio follows another track, from these packets of it.
func (r *Reader) takeAudio(pid uint16, packets []byte) error {
	if err := r.assign(&r.audio, &Track{Codec: r.audioCodec(pid), pid: pid}); err != nil {
		return err
	}
	r.spare.heard = pid
	for p := range slices.Chunk(packets, PacketBytes) {
		if err := r.assemble(&r.audio, p); err != nil {
			return err
		}
	}
	return nil
}
