package mpegts

import (
	"encoding/binary"
	"errors"
	"slices"
)

// This file follows the tables of a live stream (ISO/IEC 13818-1, 2.4.4).

// sections joins and splits the tables of one PID. A damaged one is skipped, since each comes several times a second.
type sections struct {
	continuity
	// rest is the start of a section, whose length has 12 bits.
	rest []byte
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
		if data = data[len(section):]; len(section) >= 12 && section[5]&current != 0 && tableSum(section) == 0 {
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

// A program is the one that a Reader follows.
type program struct {
	number, pmtPID uint16
	// listedIn is the section of the PAT that names it.
	listedIn byte
}

func (r *Reader) readPAT(section []byte) error {
	part, lastPart := section[6], section[7]
	if section[0] != tablePAT || r.program.number != 0 && part > r.program.listedIn && r.program.listedIn <= lastPart {
		return nil
	}
	number, pid := firstProgram(section[8 : len(section)-4])
	if first := (program{number, pid, part}); first != r.program && (number != 0 || part == r.program.listedIn) {
		r.program, r.pmt = first, sections{}
	}
	return nil
}

func (r *Reader) readPMT(section []byte) error {
	if section[0] != tablePMT || binary.BigEndian.Uint16(section[3:]) != r.program.number {
		return nil
	}
	body, s := section[8:len(section)-4], scanner{pmtPID: r.program.pmtPID}
	if len(body) == 4 {
		return nil // An empty PMT marks a splice, and a whole one follows (2.4.3.5).
	}
	if err := s.readStreams(body); err != nil {
		return err
	}
	if s.Video.Codec == 0 && s.Audio.Codec == 0 {
		return errors.New("the MPEG-TS has no H.264, HEVC or AAC track")
	}
	if r.spare.listed, r.data = s.otherAudio, s.data; slices.Contains(s.otherAudio, r.audio.pid) {
		s.Audio.pid = r.audio.pid // It took the place of a silent one.
	}
	return errors.Join(r.assign(&r.video, &s.Video), r.assign(&r.audio, &s.Audio))
}

// Lists reports which tracks the program has, whether or not a frame of them has come.
func (r *Reader) Lists() (video, audio bool) { return r.video.codec != 0, r.audio.codec != 0 }
