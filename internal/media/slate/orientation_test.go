package slate_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image/jpeg"
	"slices"
	"testing"

	"github.com/disintegration/imaging"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/slate"
)

func app1(data string) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{0xff, 0xe1}, uint16(len(data)+2)), data...)
}

func pngChunk(kind, data string) []byte {
	chunk := append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), kind+data...)
	return binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
}

// The library reads an orientation in a JPEG's first segment, and so says what each should look like.
func TestAnOrientationCountsWhereverItIsInTheFile(t *testing.T) {
	var photo bytes.Buffer
	require.NoError(t, jpeg.Encode(&photo, testCard(48, 32), nil))
	withSegments := func(segments ...[]byte) []byte {
		return slices.Concat(photo.Bytes()[:2], slices.Concat(segments...), photo.Bytes()[2:])
	}
	encode := func(file []byte) []byte {
		keyframe, err := slate.Encode(file, maxBytes)
		require.NoError(t, err)
		return keyframe
	}
	unturned, err := imaging.Decode(bytes.NewReader(photo.Bytes()))
	require.NoError(t, err)
	drawing := asPNG(t, imaging.Clone(unturned))
	for orientation := range rune(10) {
		big := "MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00" + string(orientation) + "\x00\x00\x00\x00\x00\x00"
		little := "II*\x00\x08\x00\x00\x00\x01\x00\x12\x01\x03\x00\x01\x00\x00\x00" + string(orientation) + "\x00\x00\x00\x00\x00\x00\x00"
		turned, err := imaging.Decode(bytes.NewReader(withSegments(app1("Exif\x00\x00"+big))), imaging.AutoOrientation(true))
		require.NoError(t, err)
		want := encode(asPNG(t, imaging.Clone(turned)))
		require.Equal(t, want, encode(withSegments(app1("http://ns.adobe.com/xap/1.0/\x00"), app1("Exif\x00\x00"+big))), orientation)
		require.Equal(t, want, encode(slices.Insert(slices.Clone(drawing), 33, pngChunk("eXIf", little)...)), orientation)
		if orientation == 0 {
			for cut := range len(big) {
				require.Equal(t, want, encode(withSegments(app1("Exif\x00\x00"+big[:cut]))), "damaged EXIF is passed over")
			}
		}
	}
}
