package library

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"encoding/binary"
	"hash/crc32"
	"io"
	"sync"

	"github.com/tombola-live/tombola/proof/canon"
)

// A piece is part of a playlist, compressed by itself. Pieces join into one gzip file, so a long playlist
// is not compressed again for each viewer.
type piece struct {
	deflated []byte
	// size and crc are those of the text.
	size int
	crc  uint32
	// end is set in the piece of a page.
	end pageEnd
}

func (p *piece) Fields(c *canon.Codec) {
	size := uint32(p.size)
	canon.U32(c, &size)
	canon.U32(c, &p.crc)
	p.size = int(size)
	p.end.Fields(c)
	c.Bytes(&p.deflated)
}

var deflaters = sync.Pool{New: func() any {
	writer, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	return writer
}}

func newPiece(text []byte) piece {
	var deflated bytes.Buffer
	writer := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(writer)
	writer.Reset(&deflated)
	_, _ = writer.Write(text) // A buffer does not fail.
	_ = writer.Flush()        // This ends on a whole byte, so that another piece can follow.
	return piece{deflated: bytes.Clone(deflated.Bytes()), size: len(text), crc: crc32.ChecksumIEEE(text)}
}

// joinPieces returns a file in the format of RFC 1952.
func joinPieces(pieces []piece) []byte {
	const header, lastBlock = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff", "\x01\x00\x00\xff\xff"
	var crc, size uint32
	var zeros []byte
	file := []byte(header)
	for _, p := range pieces {
		// A CRC is linear, so zeros carry the earlier text's share past this piece.
		zeros = append(zeros[:0], make([]byte, p.size)...)
		crc = crc32.Update(crc, crc32.IEEETable, zeros) ^ crc32.ChecksumIEEE(zeros) ^ p.crc
		file, size = append(file, p.deflated...), size+uint32(p.size)
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(file, lastBlock...), crc), size)
}

func gunzip(file []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
