package cues_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

// These are the sample messages of SCTE 35, 14.1 to 14.3.
var (
	opportunityStart, _ = base64.StdEncoding.DecodeString("/DA0AAAAAAAA///wBQb+cr0AUAAeAhxDVUVJSAAAjn/PAAGlmbAICAAAAAAsoKGKNAIAmsnRfg==")
	spliceInsert, _     = base64.StdEncoding.DecodeString("/DAvAAAAAAAA///wFAVIAACPf+/+c2nALv4AUsz1AAAAAAAKAAhDVUVJAAABNWLbowo=")
	opportunityEnd, _   = base64.StdEncoding.DecodeString("/DAvAAAAAAAA///wBQb+dGKQoAAZAhdDVUVJSAAAjn+fCAgAAAAALKChijUCAKnMZ1g=")
)

func readSection(section []byte) (cues.Timed, error) {
	marks, err := cues.ReadMarks(section)
	if err != nil {
		return cues.Timed{}, err
	}
	return marks[len(marks)-1], nil
}

func TestTheMarksOfBreaksAreRead(t *testing.T) {
	own := cues.BreakStart(7, 30_000)
	ownEnd := cues.PlannedEnd(own)
	for _, want := range []cues.Timed{
		{Cue: proof.Cue{Kind: proof.BreakStart, PlannedMs: 307_000, Data: opportunityStart}, At: 0x072bd0050, Splice: cues.Splice{Event: 0x4800008e, Depth: 1}},
		{Cue: proof.Cue{Kind: proof.BreakStart, PlannedMs: 60_293, Data: spliceInsert}, At: 0x07369c02e, Splice: cues.Splice{Event: 0x4800008f, Depth: 1}},
		{Cue: proof.Cue{Kind: proof.BreakEnd, Data: opportunityEnd}, At: 0x0746290a0, Splice: cues.Splice{Event: 0x4800008e, Depth: 1}},
		{Cue: own, Splice: cues.Splice{Immediate: true, Event: 7, Depth: 1}},
		{Cue: proof.Cue{Kind: proof.BreakEnd, Data: ownEnd.Data}, Splice: cues.Splice{Immediate: true, Event: 7, Depth: 1}},
	} {
		got, err := readSection(want.Data)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	require.Equal(t, "/DAbAAAAAAAAAP/wCgUAAAAHf18AAAAAAAA=", base64.StdEncoding.EncodeToString(ownEnd.Data[:26]), "playlist groups store it")
}

func TestADamagedSectionIsRefused(t *testing.T) {
	for i := range spliceInsert {
		flipped := bytes.Clone(spliceInsert)
		flipped[i] ^= 1
		for _, section := range [][]byte{flipped, spliceInsert[:i]} {
			_, err := readSection(section)
			require.ErrorContains(t, err, "damaged")
		}
	}
}

// Its checksum is made right, so that damage reaches the parser.
func FuzzSection(f *testing.F) {
	for _, section := range [][]byte{opportunityStart, spliceInsert, opportunityEnd} {
		f.Add(section[:len(section)-4])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		sum := mpegts.SectionSum(body)
		c, err := readSection(append(body, byte(sum>>24), byte(sum>>16), byte(sum>>8), byte(sum)))
		require.True(t, err != nil || c.Cancels || c.Valid())
	})
}

func TestTagsComeBackFromASegmentThatTheyWereAppendedTo(t *testing.T) {
	segment := mpegts.Write(0, nil, []mpegts.Frame{{PTS: 9, DTS: 9, Data: []byte{0xff, 0xf1, 0x4c, 0x80, 1, 0x1f, 0xfc, 0}}})
	var sent, got []mpegts.Frame
	for size := range 400 {
		sent = append(sent, mpegts.Frame{PTS: mpegts.Time(size), Data: cues.TextTag("", string(bytes.Repeat([]byte("a"), size)))})
	}
	r := mpegts.Reader{OnFrame: func(mpegts.Codec, mpegts.Frame) error { return nil }, OnCue: func(_ mpegts.Codec, f mpegts.Frame) {
		c, err := cues.ReadTag(f)
		require.NoError(t, err)
		got = append(got, mpegts.Frame{PTS: c.At, Data: c.Data})
	}}
	stripped := slices.Clone(sent)
	for i := range stripped {
		stripped[i].Data = stripped[i].Data[5:] // As ffmpeg 5 copies it.
	}
	for _, longer := range [][]byte{mpegts.WithID3(segment, sent, false), mpegts.WithID3(segment, sent, true), mpegts.WithID3(segment, stripped, true)} {
		got = nil
		_, err := r.Write(longer)
		require.NoError(t, err)
		require.Equal(t, sent, got)
		_, err = mpegts.Scan(longer)
		require.NoError(t, err)
	}
}

// A publisher chooses every byte of the segment to which a gateway adds tags.
func FuzzSegment(f *testing.F) {
	segment := mpegts.Write(0, nil, []mpegts.Frame{{Data: []byte{0xff, 0xf1, 0x4c, 0x80, 1, 0x1f, 0xfc, 0}}})
	tags := []mpegts.Frame{{Data: cues.TextTag("", "goal")}}
	f.Add(mpegts.WithID3(segment, tags, true))
	f.Add(append(segment, proof.CuePackets([]proof.Cue{cues.BreakStart(1, 4000)})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := mpegts.Reader{OnFrame: func(mpegts.Codec, mpegts.Frame) error { return nil }, OnCue: func(codec mpegts.Codec, f mpegts.Frame) {
			c, err := cues.ReadTag(f)
			if codec == mpegts.SCTE35 {
				c, err = readSection(f.Data)
			}
			require.True(t, err != nil || c.Cancels || c.Valid())
		}}
		_, _ = r.Write(data)
		for _, c := range proof.CuesOfSource(data) {
			require.True(t, c.Valid())
		}
		require.Zero(t, (len(mpegts.WithID3(data, tags, true))-len(data))%mpegts.PacketBytes)
	})
}

// The sizes put the end of a tag, and the next one's header, at every place in a packet.
func TestEveryTagOfAPESPacketIsRead(t *testing.T) {
	segment := mpegts.Write(0, nil, []mpegts.Frame{{PTS: 9, DTS: 9, Data: []byte{0xff, 0xf1, 0x4c, 0x80, 1, 0x1f, 0xfc, 0}}})
	for size := range 400 {
		tags := [][]byte{cues.TextTag("", string(bytes.Repeat([]byte("a"), size))), cues.TextTag("", "second"), cues.TextTag("", "third")}
		for rest, wantNamed := range map[string]int{"": 0, "\xff\xff\xff": 0, "\x00\x00": 0, "what is no tag at all": 1, string(tags[1][:15]): 1} {
			var got [][]byte
			named := 0
			r := mpegts.Reader{OnFrame: func(mpegts.Codec, mpegts.Frame) error { return nil }, OnCue: func(_ mpegts.Codec, f mpegts.Frame) {
				if c, err := cues.ReadTag(f); err != nil {
					named++
				} else if c.At == 7 {
					got = append(got, c.Data)
				}
			}}
			_, err := r.Write(mpegts.WithID3(segment, []mpegts.Frame{{PTS: 7, Data: append(slices.Concat(tags...), rest...)}, {PTS: 8, Data: tags[1]}}, true))
			require.NoError(t, err)
			require.Equal(t, tags, got, "%d, then %q", size, rest)
			require.Equal(t, wantNamed, named, "%d, then %q", size, rest)
		}
	}
}

func TestASectionCanEndOneBreakAndStartADeeperOne(t *testing.T) {
	const loopAt = 19 // The length of the descriptors follows a time.
	at := mpegts.Time(90_000)
	ends, starts := samples.Splice{Event: 1, Type: 0x34, Ends: true, At: &at}.Section(), samples.Splice{Event: 2, Type: 0x36, At: &at}.Section()
	both := slices.Concat(ends[:len(ends)-4], starts[loopAt+2:len(starts)-4])
	both[2], both[loopAt+1] = byte(len(both)+1), byte(len(both)-loopAt-2)
	marks, err := cues.ReadMarks(binary.BigEndian.AppendUint32(both, mpegts.SectionSum(both)))
	require.NoError(t, err)
	require.Len(t, marks, 2)
	require.Equal(t, []cues.Splice{{Event: 1, Depth: 1}, {Event: 2, Depth: 2}}, []cues.Splice{cues.SpliceOf(marks[0].Cue), cues.SpliceOf(marks[1].Cue)})
}
