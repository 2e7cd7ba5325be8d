package mpegts

import "slices"

// A spare is a later AAC track, whose packets are kept for as long as the first has sent none. Multiplexers list tracks that they have no input for.
type spare struct {
	// listed has the program's other AAC tracks, and pid is the first of them to have sent something.
	listed  []uint16
	pid     uint16
	packets []byte
	since   Time
}

const (
	// spareAfter is how much of a spare track comes before it takes the place of the first. maxSpareBytes is that much at 1 Mbit/s.
	spareAfter    = 1000 * TicksPerMs
	maxSpareBytes = 128 << 10
)

func (r *Reader) keepSpare(p packet) error {
	s := &r.spare
	if r.audio.last != nil || !slices.Contains(s.listed, p.pid()) || len(s.packets) > 0 && p.pid() != s.pid {
		return nil
	}
	pes, at := p.payload(), s.since
	if timed := p.starts() && len(pes) >= 14 && pes[7]&0x80 != 0; timed {
		at = readTime(pes[9:])
	} else if len(s.packets) == 0 {
		return nil
	}
	if len(s.packets) == 0 {
		s.pid, s.since = p.pid(), at
	}
	if s.packets = append(s.packets, p...); at.Sub(s.since) < spareAfter && len(s.packets) < maxSpareBytes {
		return nil
	}
	return r.takeSpare()
}

// takeSpare makes the spare the audio track, if the first is still silent.
func (r *Reader) takeSpare() error {
	packets := r.spare.packets
	if r.spare.packets = nil; len(packets) == 0 || r.audio.last != nil {
		return nil
	}
	r.audio = assembly{codec: AAC, pid: r.spare.pid}
	for p := range slices.Chunk(packets, PacketBytes) {
		if err := r.assemble(&r.audio, p); err != nil {
			return err
		}
	}
	return nil
}
