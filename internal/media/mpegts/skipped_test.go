package mpegts

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachMessageOfAStreamThatIsNotFollowedIsNamed(t *testing.T) {
	types := []Codec{H264, 0x15, 0x86, 0x06, HEVC, 0x81, 0xc7, AAC, AAC}
	program := []byte{0xe1, 0, 0xf0, 0}
	for i, codec := range types {
		program = append(binary.BigEndian.AppendUint16(append(program, byte(codec)), 0xe100+uint16(i)), 0xf0, 0)
	}
	var w writer
	w.table(patPID, tablePAT, []byte{0, 1, 0xe0 | pmtPID>>8, pmtPID & 0xff})
	w.table(pmtPID, tablePMT, program)
	stream := w.out
	for counter := range byte(2) {
		for i := range types {
			start := []byte{syncByte, 0x41, byte(i), 0x10 | counter, 0, 0, 1, privateID, 0, 0, 0x80, 0x80, 5, 0x21, 0, 1, 0, 1}
			stream = slices.Concat(stream, start, make([]byte, PacketBytes-len(start)))
		}
	}
	named := map[string]int{}
	r := Reader{OnFrame: func(Codec, Frame) error { return nil }, OnSkip: func(stream string) { named[stream]++ }}
	_, err := r.Write(stream)
	require.NoError(t, err)
	require.Equal(t, map[string]int{
		"timed metadata (ID3 or KLV)": 2, "SCTE-35": 2, dataNames[0x06]: 2, "a stream of type 0xc7": 2,
		"a further track of HEVC": 2, "a further track of AC-3": 2, "a further track of AAC": 2,
	}, named)
}
