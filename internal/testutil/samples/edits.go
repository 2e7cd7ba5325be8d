package samples

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file gives a sound stream its quirk.

type edit = func(testing.TB, []byte) []byte

func (t *tag) offset() int { return int(binary.BigEndian.Uint32(t.body[1:]) & 0xffffff) }

func (t *tag) setOffset(ms int) { binary.BigEndian.PutUint32(t.body[1:], 1<<24|uint32(ms)) }

// units returns a picture's NAL units, each with its length.
func (t *tag) units() (units [][]byte) {
	for rest := t.body[videoHeaderBytes:]; len(rest) > 0; {
		end := 4 + binary.BigEndian.Uint32(rest)
		units, rest = append(units, rest[:end]), rest[end:]
	}
	return units
}

func (t *tag) useStartCodes() {
	for _, unit := range t.units() {
		binary.BigEndian.PutUint32(unit, 1)
	}
}

// editTags changes every picture of an FLV file.
func editTags(change func(*tag)) edit {
	return func(_ testing.TB, flv []byte) []byte {
		tags := readTags(flv)
		for i := range tags {
			if tags[i].isPicture() {
				change(&tags[i])
			}
		}
		return writeTags(tags)
	}
}

// editPicture changes one, by its place in decoding order.
func editPicture(index int, change func(*tag)) edit {
	return func(t testing.TB, flv []byte) []byte {
		count := 0
		return editTags(func(picture *tag) {
			if count++; count == index+1 {
				change(picture)
			}
		})(t, flv)
	}
}

// slicesApart sends each NAL unit in a message of its own.
func slicesApart(_ testing.TB, flv []byte) []byte {
	var tags []tag
	for _, t := range readTags(flv) {
		if !t.isPicture() {
			tags = append(tags, t)
			continue
		}
		for _, unit := range t.units() {
			tags = append(tags, tag{t.kind, t.ms, slices.Concat(t.body[:videoHeaderBytes], unit)})
		}
	}
	return writeTags(tags)
}

// withSecondSPS adds to the configuration record a set of another id and size, which no picture uses.
func withSecondSPS(t testing.TB, flv []byte) []byte {
	const countAt = videoHeaderBytes + 5
	sps := func(config tag) []byte {
		return config.body[countAt+1:][:2+binary.BigEndian.Uint16(config.body[countAt+1:])]
	}
	other, err := os.ReadFile(Encode(t, "other.flv", upright+"-frames 1 -c:v libx264 -x264-params sps-id=1"))
	require.NoError(t, err)
	tags, others := readTags(flv), readTags(other)
	config := &tags[slices.IndexFunc(tags, tag.isConfig)]
	config.body[countAt]++
	config.body = slices.Insert(config.body, countAt+1+len(sps(*config)), sps(others[slices.IndexFunc(others, tag.isConfig)])...)
	return writeTags(tags)
}

// withoutAACHeader drops the AAC's configuration, and may put that in each frame instead.
func withoutAACHeader(adts bool) edit {
	return func(_ testing.TB, flv []byte) []byte {
		tags := slices.DeleteFunc(readTags(flv), func(t tag) bool { return t.kind == audioTag && t.body[1] == 0 })
		for i, t := range tags {
			if size := len(t.body) + 5; t.kind == audioTag && adts {
				tags[i].body = slices.Insert(t.body, 2, 0xff, 0xf1, 0x4c, 0x40|byte(size>>11), byte(size>>3), byte(size<<5)|0x1f, 0xfc)
			}
		}
		return writeTags(tags)
	}
}

// mislabelled fills the video or the audio of MPEG-TS with something else.
func mislabelled(video bool) edit {
	return func(t testing.TB, stream []byte) []byte {
		info, err := mpegts.Scan(stream)
		require.NoError(t, err)
		tracks := map[bool][]mpegts.Frame{true: info.Video.Frames(), false: info.Audio.Frames()}
		for i, f := range tracks[video] {
			tracks[video][i].Data = bytes.Repeat([]byte{0x56}, len(f.Data))
		}
		return mpegts.Write(info.Video.Codec, tracks[true], tracks[false])
	}
}

type frameEdit = func(mpegts.Codec, []mpegts.Frame) []mpegts.Frame

// editFrames changes the video of MPEG-TS, whose frames are in decoding order. Each is written as one PES packet.
func editFrames(changes ...frameEdit) edit {
	return func(t testing.TB, stream []byte) []byte {
		info, err := mpegts.Scan(stream)
		require.NoError(t, err)
		video := info.Video.Frames()
		for _, change := range changes {
			video = change(info.Video.Codec, video)
		}
		return mpegts.Write(info.Video.Codec, video, info.Audio.Frames())
	}
}

func withoutOffsets(_ mpegts.Codec, video []mpegts.Frame) []mpegts.Frame {
	for i := range video {
		video[i].PTS = video[i].DTS
	}
	return video
}

// withNegativeOffsets decodes every frame later, so that a keyframe is shown at once, and B-frames before they are decoded.
func withNegativeOffsets(_ mpegts.Codec, video []mpegts.Frame) []mpegts.Frame {
	delay := video[0].PTS.Sub(video[0].DTS)
	for i := range video {
		video[i].DTS = video[i].DTS.Add(delay)
	}
	return video
}

func without(index int) frameEdit {
	return func(_ mpegts.Codec, video []mpegts.Frame) []mpegts.Frame { return slices.Delete(video, index, index+1) }
}

// cutSPS takes that many bytes off the end of each sequence parameter set.
func cutSPS(count int) frameEdit {
	return func(codec mpegts.Codec, video []mpegts.Frame) []mpegts.Frame {
		next := map[mpegts.Codec]string{mpegts.H264: "\x00\x00\x00\x01\x68", mpegts.HEVC: "\x00\x00\x00\x01\x44\x01"}[codec]
		for i := range video {
			if end := bytes.Index(video[i].Data, []byte(next)); video[i].Key {
				video[i].Data = slices.Delete(video[i].Data, end-count, end)
			}
		}
		return video
	}
}

// withSubLayerLevel states a level for the lower of two sub-layers in each HEVC sequence parameter set.
func withSubLayerLevel(_ mpegts.Codec, video []mpegts.Frame) []mpegts.Frame {
	const twoSubLayers, flagsAt = "\x00\x00\x01\x42\x01\x02", 21 // With the three bytes that x265 has to escape.
	for i, f := range video {
		if at := bytes.Index(f.Data, []byte(twoSubLayers)) + flagsAt; at >= flagsAt {
			video[i].Data = slices.Concat(f.Data[:at], []byte{0x40, 0, f.Data[at-1]}, f.Data[at+2:])
		}
	}
	return video
}

// withSEI puts a message before the only slice of each keyframe.
func withSEI(codec mpegts.Codec, video []mpegts.Frame, message string) []mpegts.Frame {
	header := map[mpegts.Codec]string{mpegts.H264: "\x00\x00\x01\x06", mpegts.HEVC: "\x00\x00\x01\x4e\x01"}[codec]
	for i := range video {
		if video[i].Key {
			video[i].Data = slices.Insert(video[i].Data, bytes.LastIndex(video[i].Data, []byte{0, 0, 1}), []byte(header+message+"\x80")...)
		}
	}
	return video
}

func withBrokenSEI(codec mpegts.Codec, video []mpegts.Frame) []mpegts.Frame {
	return withSEI(codec, video, "\x05\xf0a camera's notes, which are shorter than they say")
}

// turnedRight says that an HEVC picture is to be turned by three quarters anticlockwise.
func turnedRight(codec mpegts.Codec, video []mpegts.Frame) []mpegts.Frame {
	return withSEI(codec, video, "\x2f\x03\x18\x00\x18")
}

// together puts three frames in each PES packet.
func together(_ mpegts.Codec, video []mpegts.Frame) (packets []mpegts.Frame) {
	for run := range slices.Chunk(video, 3) {
		run[0].Data = slices.Concat(run[0].Data, run[1].Data, run[2].Data)
		packets = append(packets, run[0])
	}
	return packets
}

// astride moves the end of each frame into the next one's PES packet.
func astride(_ mpegts.Codec, video []mpegts.Frame) []mpegts.Frame {
	var tail []byte
	for i := range video[:len(video)-1] {
		data := video[i].Data
		video[i].Data, tail = slices.Concat(tail, data[:len(data)-9]), data[len(data)-9:]
	}
	video[len(video)-1].Data = slices.Concat(tail, video[len(video)-1].Data)
	return video
}

// withoutDescriptors gives a private tag to those in ffmpeg's program map that begin so.
func withoutDescriptors(starts ...string) edit {
	return func(t testing.TB, stream []byte) []byte {
		return editTables(func(section []byte) []byte {
			if section[0] == 0 {
				return summed(section) // The PAT has none.
			}
			for _, start := range starts {
				require.Contains(t, string(section), start)
				section[bytes.Index(section, []byte(start))] = 0x80
			}
			return summed(section)
		})(t, stream)
	}
}

func keepPackets(stream []byte, keep func(pid uint16, starts bool) bool) (kept []byte) {
	for packet := range slices.Chunk(stream, mpegts.PacketBytes) {
		if keep(binary.BigEndian.Uint16(packet[1:])&0x1fff, packet[1]&0x40 != 0) {
			kept = append(kept, packet...)
		}
	}
	return kept
}

func withoutPID(lost uint16) edit {
	return func(_ testing.TB, stream []byte) []byte {
		return keepPackets(stream, func(pid uint16, _ bool) bool { return pid != lost })
	}
}

// losePackets keeps only the first packet of three frames of the first GOP.
func losePackets(_ testing.TB, stream []byte) []byte {
	const videoPID = 0x100
	frame := -1
	return keepPackets(stream, func(pid uint16, starts bool) bool {
		if pid == videoPID && starts {
			frame++
		}
		return pid != videoPID || starts || frame != 9 && frame != 41 && frame != 73
	})
}

// scrambleOnePacket marks as scrambled a video packet that is a quarter of the way in.
func scrambleOnePacket(_ testing.TB, stream []byte) []byte {
	at := len(stream) / 4 / mpegts.PacketBytes * mpegts.PacketBytes
	for !bytes.HasPrefix(stream[at:], []byte{0x47, 0x01, 0x00}) {
		at += mpegts.PacketBytes
	}
	stream[at+3] |= 0x80
	return stream
}

// editTables changes each PAT and PMT, which must fit a packet, and ends it with whatever change returns.
func editTables(change func(section []byte) []byte) edit {
	return func(_ testing.TB, stream []byte) []byte {
		const sectionAt = 5
		for packet := range slices.Chunk(stream, mpegts.PacketBytes) {
			if bytes.HasPrefix(packet, []byte("\x47\x40\x00")) || bytes.HasPrefix(packet, []byte("\x47\x50\x00")) {
				section := change(bytes.Clone(packet[sectionAt:][:packet[sectionAt+2]-1]))
				copy(packet[sectionAt:], append(section, bytes.Repeat([]byte{0xff}, mpegts.PacketBytes)...))
			}
		}
		return stream
	}
}

// summed gives a section its length and its checksum, which is that of package crc32 with every bit in the opposite order and no last inversion.
func summed(section []byte) []byte {
	section[2] = byte(len(section) + 1)
	mirrored := make([]byte, len(section))
	for i, b := range section {
		mirrored[i] = bits.Reverse8(b)
	}
	return binary.BigEndian.AppendUint32(section, bits.Reverse32(^crc32.ChecksumIEEE(mirrored)))
}

func withWrongSum(section []byte) []byte { return append(section, "sum?"...) }

func withoutAudioListed(section []byte) []byte {
	section, _, _ = bytes.Cut(section, []byte("\x0f\xe1\x01"))
	return summed(section)
}

// listedUnderAnotherID changes the PID in a track's entry of the PMT, which starts with these bytes.
func listedUnderAnotherID(entry string) func([]byte) []byte {
	return func(section []byte) []byte {
		return summed(bytes.Replace(section, []byte(entry), []byte(entry[:2]+"\x55"), 1))
	}
}

func withAbsentProgram(section []byte) []byte {
	if section[0] == 0 {
		section = slices.Insert(section, 8, 0, 7, 0xf0, 0x77)
	}
	return summed(section)
}
