package slate

import (
	"bytes"
	"encoding/binary"
	"image"

	"github.com/disintegration/imaging"
)

// This file turns a photo as its EXIF says. The library that decodes images looks for that only in a JPEG's first APP1 segment.

// turns has what sets each orientation upright.
var turns = map[uint16]func(image.Image) *image.NRGBA{
	2: imaging.FlipH, 3: imaging.Rotate180, 4: imaging.FlipV, 5: imaging.Transpose, 6: imaging.Rotate270, 7: imaging.Transverse, 8: imaging.Rotate90,
}

func upright(img image.Image, format string, file []byte) image.Image {
	find := exifOfJPEG
	if format == "png" {
		find = exifOfPNG
	}
	if turn := turns[orientation(find(file))]; turn != nil {
		return turn(img)
	}
	return img
}

func exifOfJPEG(file []byte) []byte {
	const fill, app1, startOfScan = 0xff, 0xe1, 0xda
	for rest := file[2:]; len(rest) >= 4 && rest[1] != startOfScan; {
		if rest[1] == fill {
			rest = rest[1:]
			continue
		}
		end := min(max(2+int(binary.BigEndian.Uint16(rest[2:])), 4), len(rest))
		if exif, found := bytes.CutPrefix(rest[4:end], []byte("Exif\x00\x00")); found && rest[1] == app1 {
			return exif
		}
		rest = rest[end:]
	}
	return nil
}

func exifOfPNG(file []byte) []byte {
	const signatureBytes, headerBytes, sumBytes = 8, 8, 4
	for rest := file[signatureBytes:]; len(rest) >= headerBytes+sumBytes; {
		end := headerBytes + min(uint64(binary.BigEndian.Uint32(rest)), uint64(len(rest)-headerBytes-sumBytes))
		if string(rest[4:headerBytes]) == "eXIf" {
			return rest[headerBytes:end]
		}
		rest = rest[end+sumBytes:]
	}
	return nil
}

// orientation returns 0 if the first directory of EXIF data has none.
func orientation(exif []byte) uint16 {
	const headerBytes, entryBytes, orientationTag = 8, 12, 0x0112
	if len(exif) < headerBytes {
		return 0
	}
	var order binary.ByteOrder = binary.BigEndian
	if exif[0] == 'I' {
		order = binary.LittleEndian
	}
	directory := exif[min(uint64(order.Uint32(exif[4:])), uint64(len(exif)-2)):]
	for count, entry := order.Uint16(directory), directory[2:]; count > 0 && len(entry) >= entryBytes; count, entry = count-1, entry[entryBytes:] {
		if order.Uint16(entry) == orientationTag {
			return order.Uint16(entry[8:])
		}
	}
	return 0
}
