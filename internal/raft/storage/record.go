package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/tombola-live/tombola/proof/canon"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var (
	errChecksum = errors.New("its checksum is wrong")
	errVersion  = errors.New("run the build that wrote it, or a later one")
)

// seal appends a record: the format's version, v, and a checksum that also covers where the record belongs.
func seal(buf, place []byte, v canon.Value) []byte {
	buf = canon.Append(append(buf, formatVersion), v)
	return binary.BigEndian.AppendUint32(buf, checksum(place, buf))
}

func unseal(record, place []byte, v canon.Value) error {
	end := len(record) - crc32.Size
	if end < 1 || binary.BigEndian.Uint32(record[end:]) != checksum(place, record[:end]) {
		return errChecksum
	}
	if record[0] != formatVersion {
		return fmt.Errorf("it has format version %d, and this build reads version %d; %w", record[0], formatVersion, errVersion)
	}
	return canon.Unmarshal(record[1:end], v)
}

func checksum(place, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, body)
}

type number uint64

func (n *number) Fields(c *canon.Codec) { canon.U64(c, n) }
