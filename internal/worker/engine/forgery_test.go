package engine

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// withSameCRC returns other bytes with the same length, ADTS header and CRC-32C.
func withSameCRC(t *testing.T, data []byte) []byte {
	table := crc32.MakeTable(crc32.Castagnoli)
	forged := slices.Clone(data)
	body := forged[:len(forged)-crc32.Size]
	clear(body[7:])
	// Four bytes at the end steer the sum. Run it backwards from the wanted value to find them.
	state := ^crc32.Checksum(data, table)
	for range 32 {
		state = state<<1 ^ state>>31*(crc32.Castagnoli<<1&(1<<32-1)|1)
	}
	binary.LittleEndian.PutUint32(forged[len(body):], state^^crc32.Checksum(body, table))
	require.Equal(t, crc32.Checksum(data, table), crc32.Checksum(forged, table))
	require.NotEqual(t, data, forged)
	return forged
}

func TestCheckLeavesAWorkerNothingButThePictures(t *testing.T) {
	e := expect(t, Builtin, clip.Segment(1), 0, 60)
	good := run(t, builtin{}, e, small)
	info := scan(t, good)
	withAudio := func(change func(audio []mpegts.Frame)) []byte {
		audio := info.Audio.Frames()
		change(audio)
		return mpegts.Write(mpegts.H264, info.Video.Frames(), audio)
	}
	plain := withAudio(func([]mpegts.Frame) {})
	_, err := e.Check(small, plain)
	require.NoError(t, err)

	const videoPID, audioPID = 0x100, 0x101
	onPID := func(p []byte, pid uint16) bool { return binary.BigEndian.Uint16(p[1:])&0x1fff == pid }
	packets := func() [][]byte { return slices.Collect(slices.Chunk(slices.Clone(plain), mpegts.PacketBytes)) }
	// inStart changes the packet that starts a track's second unit.
	inStart := func(pid uint16, change func(packet, pes []byte)) []byte {
		all := packets()
		starts := slices.DeleteFunc(slices.Clone(all), func(p []byte) bool { return !onPID(p, pid) || p[1]&0x40 == 0 })
		change(starts[1], starts[1][5+starts[1][4]:])
		return slices.Concat(all...)
	}
	audioLast := slices.Concat(slices.DeleteFunc(packets(), func(p []byte) bool { return onPID(p, audioPID) }),
		slices.DeleteFunc(packets(), func(p []byte) bool { return !onPID(p, audioPID) }))
	otherTables := mpegts.Write(mpegts.HEVC, info.Video.Frames()[:1], nil)[:2*mpegts.PacketBytes]
	otherPID := packets()[2]
	otherPID[2] = 0x55

	for name, output := range map[string][]byte{
		"audio with the same CRC": withAudio(func(audio []mpegts.Frame) {
			for i := range audio {
				audio[i].Data = withSameCRC(t, audio[i].Data)
			}
		}),
		"audio cut at another byte": withAudio(func(audio []mpegts.Frame) {
			audio[0].Data, audio[1].Data = append(audio[0].Data, audio[1].Data[:9]...), audio[1].Data[9:]
		}),
		"audio decoded at another time": withAudio(func(audio []mpegts.Frame) { audio[1].DTS-- }),
		"audio after all the video":     slices.Concat(audioLast...),
		"audio with another stream id":  inStart(audioPID, func(_, pes []byte) { pes[3] = 0xbd }),
		"video marked as scrambled":     inStart(videoPID, func(_, pes []byte) { pes[6] |= 0x30 }),
		"another clock":                 inStart(videoPID, func(p, _ []byte) { p[6] ^= 0x40 }),
		"a discontinuity":               inStart(videoPID, func(p, _ []byte) { p[5] |= 0x80 }),
		"a second program map":          slices.Concat(plain[:10*mpegts.PacketBytes], otherTables, plain[10*mpegts.PacketBytes:]),
		"another PID":                   slices.Concat(plain, otherPID),
		"packets before the tables":     slices.Concat(packets()[2], plain),
		"two stamps":                    mpegts.Stamp(slices.Clone(good), [32]byte{}),
	} {
		_, err := e.Check(small, output)
		assert.Error(t, err, name)
	}
}

// BenchmarkCheck checks a rendition of real size: 700 KB of video, and AAC at 160 kbit/s.
func BenchmarkCheck(b *testing.B) {
	video, audio := scan(b, clip.Segment(0)).Video.Frames(), make([]mpegts.Frame, 94)
	for i := range video {
		video[i].Data = append(video[i].Data, slices.Repeat([]byte{0x55}, 11_000)...)
	}
	for i := range audio {
		at := video[0].DTS.Add(int64(i) * 1920)
		audio[i] = mpegts.Frame{PTS: at, DTS: at, Data: slices.Repeat([]byte{0xff, 0xf1}, 213)}
	}
	e := expect(b, Builtin, mpegts.Write(mpegts.H264, video, audio), 0, 60)
	output := run(b, builtin{}, e, small)
	b.SetBytes(int64(len(output)))
	for b.Loop() {
		if _, err := e.Check(small, output); err != nil {
			b.Fatal(err)
		}
	}
}
