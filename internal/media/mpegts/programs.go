package mpegts

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
)

// This file chooses a live stream's program, and follows its tables (ISO/IEC 13818-1, 2.4.4).

const (
	// The choice waits for choiceRounds of the PAT at most. Packets are kept meanwhile, up to maxEarlyBytes.
	choiceRounds  = 4
	maxEarlyBytes = 2 << 20
	maxPrograms   = 64
)

// A program is an entry of the PAT.
type program struct {
	number, pmtPID uint16
}

// A choice gathers what each program has, until it is clear which is best.
type choice struct {
	early  []byte
	rounds int
	// maps has the tables by PID, and tracks what they say by program. flows has the PIDs on which a frame has begun.
	maps   map[uint16]*sections
	tracks map[uint16]*scanner
	flows  map[uint16]bool
	// refusal is why the first program that cannot be played cannot.
	refusal error
}

// A Selection is the number of a program, and above that the PID of its audio. Either is 0 if there is none.
type Selection uint32

func (s Selection) audio() uint16 { return uint16(s >> 16) }

// Selected returns what is followed.
func (r *Reader) Selected() Selection {
	return Selection(r.spare.heard)<<16 | Selection(r.program.number)
}

// Lists reports which tracks the program has, whether or not a frame of them has come.
func (r *Reader) Lists() (video, audio bool) { return r.video.codec != 0, r.audio.codec != 0 }

func (r *Reader) readPAT(section []byte) error {
	part, lastPart := section[6], section[7]
	if section[0] != tablePAT {
		return nil
	}
	if r.parts == nil {
		r.parts = map[byte][]program{}
	}
	listed := programsOf(section[8 : len(section)-4])
	maps.DeleteFunc(r.parts, func(p byte, _ []program) bool { return p > lastPart })
	r.parts[part], r.programs = listed, r.programs[:0]
	for _, p := range slices.Sorted(maps.Keys(r.parts)) {
		r.programs = append(r.programs, r.parts[p][:min(len(r.parts[p]), maxPrograms-len(r.programs))]...)
	}
	if part == 0 {
		r.choice.rounds++
	}
	// The program stays for as long as it is listed, wherever that is.
	kept := cmp.Or(r.program.number, uint16(r.Prefer))
	switch i := slices.IndexFunc(r.programs, func(p program) bool { return p.number == kept }); {
	case i >= 0:
		r.follow(r.programs[i])
	case len(r.programs) == 1 && lastPart == 0:
		r.follow(r.programs[0])
	case r.program.number != 0:
		r.program, r.choice = program{}, choice{}
	}
	return nil
}

func programsOf(list []byte) (programs []program) {
	for ; len(list) >= 4; list = list[4:] {
		if p := (program{binary.BigEndian.Uint16(list), low13(list[2:])}); p.number != 0 && p.pmtPID != 0 {
			programs = append(programs, p)
		}
	}
	return programs
}

func (r *Reader) follow(p program) {
	if p != r.program {
		r.program, r.pmt = p, sections{}
	}
}

// weigh takes a packet while no program is followed.
func (r *Reader) weigh(p packet) error {
	c, pid := &r.choice, p.pid()
	if c.maps == nil {
		c.maps, c.tracks, c.flows = map[uint16]*sections{}, map[uint16]*scanner{}, map[uint16]bool{}
	}
	if c.flows[pid] = c.flows[pid] || p.starts(); slices.ContainsFunc(r.programs, func(p program) bool { return p.pmtPID == pid }) {
		if c.maps[pid] == nil {
			c.maps[pid] = new(sections)
		}
		_ = c.maps[pid].add(p, func(section []byte) error { c.note(pid, section, r.Converts); return nil })
	}
	if len(r.programs) > 0 && c.rank(r.programs[0]) == bestRank || c.rounds > choiceRounds || len(c.early) >= maxEarlyBytes {
		return r.choose()
	}
	return nil
}

func (c *choice) note(pid uint16, section []byte, converts bool) {
	if section[0] != tablePMT || len(c.tracks) > maxPrograms {
		return
	}
	if s, err := tracksOf(pid, section, converts); err != nil {
		c.refusal = cmp.Or(c.refusal, err)
	} else if s != nil {
		c.tracks[binary.BigEndian.Uint16(section[3:])] = s
	}
}

const bestRank = 4

// rank prefers video and audio to video alone, that to audio alone, and that to tracks of which nothing has come.
func (c *choice) rank(p program) (rank int) {
	s := c.tracks[p.number]
	if s == nil {
		return 0
	}
	if s.Video.Codec != 0 && c.flows[s.Video.pid] {
		rank += 2
	}
	if s.Audio.Codec != 0 && c.flows[s.Audio.pid] {
		rank++
	}
	return rank + 1
}

// choose follows the first of the best programs, if any can be played.
func (r *Reader) choose() error {
	c := &r.choice
	if len(r.programs) == 0 {
		return nil
	}
	best := slices.MaxFunc(r.programs, func(a, b program) int { return c.rank(a) - c.rank(b) })
	if c.rank(best) == 0 {
		return c.refusal
	}
	r.follow(best)
	return r.takeTracks(c.tracks[best.number])
}

// tracksOf returns nil for an empty PMT, which marks a splice. A whole one follows (2.4.3.5).
func tracksOf(pid uint16, section []byte, converts bool) (*scanner, error) {
	body, s := section[8:len(section)-4], &scanner{pmtPID: pid, converts: converts}
	if len(body) == 4 {
		return nil, nil //nolint:nilnil // See above.
	}
	if err := s.readStreams(body); err != nil {
		return nil, err
	}
	if s.Video.Codec == 0 && s.Audio.Codec == 0 {
		return nil, errors.New("the MPEG-TS has no H.264, HEVC or AAC track")
	}
	return s, nil
}

func (r *Reader) readPMT(section []byte) error {
	if section[0] != tablePMT || binary.BigEndian.Uint16(section[3:]) != r.program.number {
		return nil
	}
	s, err := tracksOf(r.program.pmtPID, section, r.Converts)
	if s == nil {
		return err
	}
	return r.takeTracks(s)
}

func (r *Reader) takeTracks(s *scanner) error {
	spare, listed := &r.spare, s.otherAudio
	r.converted = s.converted
	if s.Audio.Codec != 0 {
		listed = slices.Insert(listed, 0, s.Audio.pid)
	}
	if !r.mapped() && uint16(r.Prefer) == r.program.number && slices.Contains(listed, r.Prefer.audio()) {
		spare.heard = r.Prefer.audio()
	}
	if r.data, r.listed, r.listedAs = s.data, s.listed, s.listedAs; !slices.Equal(listed, spare.listed) || slices.Contains(spare.tracks, s.Video.pid) {
		spare.tracks, spare.listed, spare.packets = listed, listed, nil
	}
	if slices.Contains(spare.tracks, spare.heard) {
		s.Audio = Track{Codec: r.audioCodec(spare.heard), pid: spare.heard}
	} else {
		spare.heard = 0
	}
	return errors.Join(r.assign(&r.video, &s.Video), r.assign(&r.audio, &s.Audio))
}
