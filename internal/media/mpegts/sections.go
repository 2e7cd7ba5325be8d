package mpegts

import "bytes"

// sections joins and splits the tables of one PID. A damaged one is skipped, since each comes several times a second.
type sections struct {
	continuity
	// rest is the start of a section, whose length has 12 bits.
	rest []byte
	// unsound is the last section that failed its checksum, and sound says that one has passed.
	unsound []byte
	sound   bool
	// private says that the sections have another syntax than tables, and that their reader checks them.
	private bool
}

func (s *sections) add(p packet, each func(section []byte) error) error {
	payload := p.payload()
	if repeat, _ := s.next(p); repeat || !p.starts() && len(s.rest) == 0 {
		return nil
	}
	if p.starts() {
		first := min(1+int(payload[0]), len(payload))
		if err := s.join(payload[1:first], each); err != nil {
			return err
		}
		s.rest, payload = s.rest[:0], payload[first:]
	}
	return s.join(payload, each)
}

func (s *sections) join(data []byte, each func([]byte) error) error {
	const stuffing, current = 0xff, 1
	s.rest = append(s.rest, data...)
	data = s.rest
	for len(data) >= 3 && data[0] != stuffing && len(data) >= 3+low12(data[1:]) {
		section := data[:3+low12(data[1:])]
		if data = data[len(section):]; s.private || len(section) >= 12 && section[5]&current != 0 && s.intact(section) {
			if err := each(section); err != nil {
				return err
			}
		}
	}
	if s.rest = s.rest[:0]; len(data) > 0 && data[0] != stuffing {
		s.rest = append(s.rest, data...)
	}
	return nil
}

// intact also passes a section that comes twice alike from a multiplexer that gets every checksum wrong. Damage does not repeat.
func (s *sections) intact(section []byte) bool {
	if tableSum(section) == 0 {
		s.sound = true
		return true
	}
	again := bytes.Equal(section, s.unsound)
	s.unsound = append(s.unsound[:0], section...)
	return again && !s.sound
}
