package fleet

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

const (
	// thinnedKbps is the bitrate of a source whose renditions come out at their own: the default ladder is 14/15 of it.
	thinnedKbps = 5893
	// A picture's headers fit headPackets, and the first picture's fit firstPackets more.
	headPackets, firstPackets = 2, 16
	videoPID                  = 0x100
)

// A thinner cuts the pictures of real video that the builtin engine has passed through, so that a rendition has the size
// that ffmpeg would give it. The result is well-formed, and cannot be decoded.
type thinner struct {
	share float64
	out   []byte
	read  int
	// credit is the packets that it may still keep. Once that is spent, the rest of the picture goes.
	credit    float64
	inPicture int
	cut       bool
	counter   byte
}

// thin puts a thinner before each rendition's Done, and before progress.
func thin(renditions []engine.Rendition, progress engine.Progress) engine.Progress {
	thinners := make([]thinner, len(renditions))
	for i, r := range renditions {
		thinners[i] = thinner{share: float64(r.Profile.Kbps) / thinnedKbps, credit: firstPackets}
		renditions[i].Done = func(output []byte, err error) { r.Done(thinners[i].follow(output), err) }
	}
	if progress == nil {
		return nil
	}
	return func(ms uint32, outputs [][]byte) {
		outputs = slices.Clone(outputs)
		for i, output := range outputs {
			outputs[i] = thinners[i].follow(output)
		}
		progress(ms, outputs)
	}
}

// follow takes all of an output so far, and returns all that is kept of it.
func (t *thinner) follow(output []byte) []byte {
	for ; t.read+mpegts.PacketBytes <= len(output); t.read += mpegts.PacketBytes {
		packet := output[t.read:][:mpegts.PacketBytes]
		if int(packet[1]&0x1f)<<8|int(packet[2]) != videoPID {
			t.out = append(t.out, packet...)
			continue
		}
		if startsPicture := packet[1]&0x40 != 0; startsPicture {
			t.inPicture, t.cut = 0, false
		}
		t.inPicture, t.credit = t.inPicture+1, t.credit+t.share
		if t.cut = t.cut || t.inPicture > headPackets && t.credit < 1; t.cut {
			continue
		}
		t.out = append(t.out, packet...)
		t.out[len(t.out)-mpegts.PacketBytes+3] = packet[3]&0xf0 | t.counter&0x0f
		t.credit, t.counter = t.credit-1, t.counter+1
	}
	return t.out
}
