package mpegts

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxFrameBytes bounds one frame of a live stream.
	MaxFrameBytes = 10 << 20
	// maxNoiseBytes is how much a Reader skips in search of a packet, and maxUnmappedBytes of a PMT.
	maxNoiseBytes    = 64 << 10
	maxUnmappedBytes = 8 << 20
	// A track is scrambled once maxScrambled packets are marked so. It takes scrambledWeight clear ones to make up for one.
	maxScrambled, scrambledWeight = 8, 16
)

// A Reader takes a live stream apart, in pieces of any size. Where Scan refuses, it carries on:
// the stream may start anywhere, lose packets and change its PMT.
type Reader struct {
	// OnFrame gets the program's first video track and first audio track that can be used. It must copy the data to keep it.
	OnFrame func(Codec, Frame) error
	// OnSkip, if set, gets the name of any other stream of the program, at each of its messages.
	OnSkip func(stream string)
	// OnCue, if set, gets each tag of ID3 and each section of SCTE-35, unchecked. It must copy the data to keep it.
	OnCue func(Codec, Frame)
	// Prefer is what was followed in the stream's last file, or 0. It is followed again if it is listed.
	Prefer Selection
	// Converts says that OnFrame also takes Opus, MPEG audio and AC-3, from a program that has no AAC.
	Converts bool

	rest     []byte // the start of a packet
	noise    int
	unmapped int
	pat, pmt sections
	// parts has the PAT by section, and programs all of it in order.
	parts        map[byte][]program
	programs     []program
	program      program
	choice       choice
	video, audio assembly
	spare        spare
	converted    Track
	cues         map[uint16]*cueStream
	// listed has the program's streams, and data those of no known codec.
	listed, data []uint16
	listedAs     []Codec
	// omitted counts the frames of video that the PMT omits, while that which it lists has had none.
	omitted int
	// alone says that only audio has come since the run that began at aloneSince.
	alone      bool
	aloneSince Time
}

// An assembly collects one track's current frame.
type assembly struct {
	continuity
	codec Codec
	pid   uint16
	// header is the start of a PES header that goes on in the next packet.
	header []byte
	frame  Frame
	// missing is what the PES packet still owes, or negative if it gave no length.
	missing int
	// filling is false from a loss until the next frame starts.
	filling bool
	// padded says that the last packet had room to spare, and so ended its PES packet.
	padded bool
	// scrambled rises with each packet that is marked so, and falls with each other.
	scrambled int
}

// continuity follows the packets of one PID.
type continuity struct {
	// counter is the last packet's, and first the first's, if begun.
	counter, first byte
	begun          bool
	last           []byte
}

// Counters has the continuity counters with which the video and the audio began, and those that would come next.
type Counters struct{ First, Next [2]byte }

// Counters returns those of the stream so far.
func (r *Reader) Counters() (c Counters) {
	for i, a := range []*assembly{&r.video, &r.audio} {
		if a.begun {
			c.First[i], c.Next[i] = a.first, (a.counter+1)&15
		}
	}
	return c
}

// next reports whether a packet adds nothing, and whether others were lost before it.
// An equal counter alone shows no repeat: 15 packets may be lost, or a new segment may count from 0.
func (c *continuity) next(p packet) (repeat, lost bool) {
	payload, counter := p.payload(), p[3]&15
	if len(payload) == 0 || counter == c.counter && bytes.Equal(payload, c.last) {
		return true, false
	}
	if !c.begun {
		c.first, c.begun = counter, true
	}
	lost = counter != (c.counter+1)&15 && !p.flagged(flagDiscontinuity)
	c.counter, c.last = counter, append(c.last[:0], payload...)
	return false, lost
}

// Write implements io.Writer.
func (r *Reader) Write(data []byte) (int, error) {
	size := len(data)
	if len(r.rest) > 0 {
		n := min(len(data), PacketBytes-len(r.rest))
		if r.rest, data = append(r.rest, data[:n]...), data[n:]; len(r.rest) < PacketBytes {
			return size, nil
		}
		if err := r.packet(r.rest); err != nil {
			return 0, err
		}
	}
	for len(data) > 0 {
		// After noise, one sync byte may be chance. The next packet's confirms it.
		if data[0] != syncByte || r.noise > 0 && len(data) > PacketBytes && data[PacketBytes] != syncByte {
			if data, r.noise = data[1:], r.noise+1; r.noise > maxNoiseBytes {
				return 0, errors.New("the stream is not MPEG-TS")
			}
			continue
		}
		if len(data) < PacketBytes {
			break
		}
		if err := r.packet(packet(data[:PacketBytes])); err != nil {
			return 0, err
		}
		data = data[PacketBytes:]
	}
	r.rest = append(r.rest[:0], data...)
	return size, nil
}

// Flush hands on the last frames. More may be written afterwards, from the start of a packet.
func (r *Reader) Flush() error {
	if r.rest = r.rest[:0]; r.program.number == 0 {
		if err := errors.Join(r.choose(), r.replay()); err != nil {
			return err
		}
	}
	if r.unmapped+r.noise > 0 && !r.mapped() {
		return r.whyUnmapped()
	}
	if !r.video.begun && r.omitted >= maxOmitted/6 {
		return errVideoOmitted
	}
	err := r.takeSpare()
	r.video.last, r.audio.last = nil, nil
	return errors.Join(err, r.deliver(&r.video), r.deliver(&r.audio))
}

// mapped reports whether the tracks of the program are known.
func (r *Reader) mapped() bool {
	return r.program.number != 0 && (r.video.codec != 0 || r.audio.codec != 0)
}

func (r *Reader) whyUnmapped() error {
	switch {
	case len(r.pat.unsound) > 0 && !r.pat.sound && len(r.programs) == 0, len(r.pmt.unsound) > 0:
		return errors.New("the tables of the MPEG-TS fail their checksums; check its multiplexer")
	case len(r.programs) > 0:
		return errors.New("the MPEG-TS lists programs, but has a program map for none of them")
	}
	return errors.New("the stream is not MPEG-TS with a program map")
}

func (r *Reader) packet(p packet) (err error) {
	if r.noise = 0; r.mapped() {
		return r.route(p)
	}
	if r.unmapped += PacketBytes; r.unmapped > maxUnmappedBytes {
		return r.whyUnmapped()
	}
	switch pid, c := p.pid(), &r.choice; {
	case p[1]&0x80 != 0 || pid == nullPID:
		return nil
	case pid == patPID || pid == r.program.pmtPID:
		err = r.route(p)
	case len(c.early) >= maxEarlyBytes:
		c.early = append(c.early[:0], p...)
	default:
		c.early = append(c.early, p...)
	}
	if err == nil && r.program.number == 0 {
		err = r.weigh(p)
	}
	return errors.Join(err, r.replay())
}

// replay takes the packets that came before the program was known, once it is.
func (r *Reader) replay() error {
	if !r.mapped() {
		return nil
	}
	early := r.choice.early
	r.choice, r.unmapped = choice{}, 0
	for p := range slices.Chunk(early, PacketBytes) {
		if err := r.route(p); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) route(p packet) error {
	if p[1]&0x80 != 0 {
		return nil // Marked as damaged, and so treated as lost.
	}
	switch pid := p.pid(); {
	case pid == patPID:
		return r.pat.add(p, r.readPAT)
	case pid == r.program.pmtPID:
		return r.pmt.add(p, r.readPMT)
	case pid == r.video.pid:
		r.alone = false
		return r.assemble(&r.video, p)
	case pid == r.audio.pid:
		if p.starts() {
			r.spare.heard, r.spare.packets = pid, nil
		}
		return r.assemble(&r.audio, p)
	case r.cueCodec(pid) != 0:
		r.readCue(r.cueCodec(pid), p)
		return nil
	case p.starts():
		return r.startOther(p)
	}
	return r.keepSpare(p)
}

// startOther takes a packet that starts a message on a stream that is not followed.
func (r *Reader) startOther(p packet) error {
	pid := p.pid()
	switch r.noteSkipped(pid); {
	case slices.Contains(r.data, pid):
		return r.unnamed(p.payload())
	case len(r.programs) == 1 && (!r.video.begun || r.spare.heard == 0) && !slices.Contains(r.listed, pid) && !slices.Contains(r.spare.tracks, pid):
		return r.unlisted(p)
	}
	return r.keepSpare(p)
}

func (r *Reader) assign(a *assembly, t *Track) error {
	if a.codec == t.Codec && a.pid == t.pid {
		return nil
	}
	err := r.deliver(a)
	*a = assembly{codec: t.Codec, pid: t.pid}
	return err
}

func (r *Reader) assemble(a *assembly, p packet) error {
	if p[3]&0xc0 != 0 {
		// A few such packets are damage, and are treated as lost.
		if a.scrambled += scrambledWeight; a.scrambled > maxScrambled*scrambledWeight {
			return errors.New("the stream is scrambled")
		}
		return nil
	}
	a.scrambled = max(a.scrambled-1, 0)
	repeat, lost := a.next(p)
	if repeat {
		return nil
	}
	if lost || p.starts() && len(a.header) > 0 {
		// The part before the loss is kept: a decoder conceals the rest, and the frame still counts.
		a.frame.Damaged = a.frame.Damaged || a.filling && !a.padded && !a.codec.IsAudio()
		a.filling, a.header = false, nil
	}
	a.padded = p.padded()
	payload := p.payload()
	if p.starts() || len(a.header) > 0 {
		var err error
		if payload, err = r.begin(a, payload); err != nil {
			return err
		}
	}
	if !a.filling || len(payload) == 0 {
		return nil
	}
	if a.frame.Data = append(a.frame.Data, payload...); len(a.frame.Data) > MaxFrameBytes {
		return fmt.Errorf("a frame of %s has more than %d MiB", a.codec, MaxFrameBytes>>20)
	}
	// A video frame may go on in a PES packet without a timestamp, so only the next one shows its end.
	if a.missing -= len(payload); a.missing == 0 && a.codec.IsAudio() {
		err := r.deliver(a)
		a.filling, a.frame.Untimed = true, true
		return err
	}
	return nil
}

// begin reads a PES header, and returns what follows it.
func (r *Reader) begin(a *assembly, pes []byte) ([]byte, error) {
	if len(a.header) > 0 {
		pes, a.header = append(a.header, pes...), nil
	}
	if len(pes) < 9 || len(pes) < pesHeaderBytes(pes) {
		a.header = bytes.Clone(pes)
		return nil, nil
	}
	if !bytes.HasPrefix(pes, []byte{0, 0, 1}) {
		a.filling = false
		return nil, nil
	}
	stamps := pes[9:pesHeaderBytes(pes)]
	if pes[7]&0x80 != 0 && len(stamps) >= 5 {
		if err := r.deliver(a); err != nil {
			return nil, err
		}
		a.frame.PTS, a.frame.DTS, a.frame.Untimed, a.filling = readTime(stamps), readTime(stamps), false, true
		if pes[7]&0x40 != 0 && len(stamps) >= 10 {
			a.frame.DTS = readTime(stamps[5:])
		}
	}
	a.missing = int(pes[4])<<8 | int(pes[5]) - 3 - len(stamps)
	return pes[pesHeaderBytes(pes):], nil
}

func (r *Reader) deliver(a *assembly) error {
	frame := a.frame
	if a.frame.Data, a.frame.Damaged, a.filling = frame.Data[:0], false, false; len(frame.Data) == 0 {
		return nil
	}
	if a.codec.IsAudio() {
		if !r.alone {
			r.alone, r.aloneSince = true, frame.PTS
		}
		// Video that has stopped sends no next frame to show that its last is whole. A padded packet nearly shows it.
		if span := frame.PTS.Sub(r.aloneSince); span > 700*TicksPerMs || span > 100*TicksPerMs && r.video.padded {
			if err := r.deliver(&r.video); err != nil {
				return err
			}
		}
	}
	if a.codec == Opus {
		return r.deliverOpus(frame)
	}
	return r.OnFrame(a.codec, frame)
}
