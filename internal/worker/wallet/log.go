package wallet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// The log is a row of records of one size, so that a damaged record costs only itself.
// Each is a checksum, a kind, a length and a body. The first names the format and the owner.
const (
	logName     = "tickets.log"
	logMagic    = "tombola tickets"
	logVersion  = 1
	recordBytes = 296
	bodyAt      = 7
	// spareRecords is the least that a log grows by before it is written afresh.
	spareRecords = 4096
)

const (
	kindOwner = iota + 1
	kindTicket
	kindTotals
)

// An Owner is the one worker, in one network, that a folder is for.
type Owner struct {
	Network, Worker proof.Key
}

type header struct {
	magic   string
	version uint8
	Owner
}

func (h *header) Fields(c *canon.Codec) {
	c.String(&h.magic)
	canon.U8(c, &h.version)
	h.Network.Fields(c)
	h.Worker.Fields(c)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendRecord(out []byte, kind byte, body canon.Value) []byte {
	out = append(out, make([]byte, recordBytes)...)
	record := out[len(out)-recordBytes:]
	record[4] = kind
	binary.BigEndian.PutUint16(record[5:], uint16(len(canon.Append(record[bodyAt:bodyAt], body))))
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], castagnoli))
	return out
}

func readRecord(record []byte, kind byte, body canon.Value) bool {
	if len(record) < recordBytes || record[4] != kind || binary.BigEndian.Uint32(record) != crc32.Checksum(record[4:recordBytes], castagnoli) {
		return false
	}
	end := bodyAt + int(binary.BigEndian.Uint16(record[5:]))
	return end <= recordBytes && canon.Unmarshal(record[bodyAt:end], body) == nil
}

// replay reads a folder's log. Without one, the holdings are empty.
func replay(dir string, owner Owner) (holdings, error) {
	h, path := newHoldings(), filepath.Join(dir, logName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return h, nil
	} else if err != nil {
		return h, err
	}
	var head header
	switch {
	case !readRecord(data, kindOwner, &head) || head.magic != logMagic || head.version != logVersion:
		return h, fmt.Errorf("%s is damaged, or not a ticket log of version %d; move it away to start afresh, and the ledger will still pay its wins", path, logVersion)
	case head.Owner != owner:
		return h, fmt.Errorf("%s belongs to worker %s of network %s; give each worker a dir of its own", path, head.Worker, head.Network)
	}
	damaged := 0
	for record := range slices.Chunk(data[recordBytes:], recordBytes) {
		var pay work.Pay
		switch {
		case readRecord(record, kindTicket, &pay):
			_ = h.add(&pay) // It was taken once, so it can only be one that has since been settled.
		case readRecord(record, kindTotals, &h.Totals):
			h.forget()
		default:
			damaged++
		}
	}
	if damaged > 0 {
		slog.Warn("skipped torn or damaged records", "file", path, "records", damaged)
	}
	return h, nil
}

// snapshot returns a log of just these holdings.
func (h *holdings) snapshot(owner Owner) []byte {
	out := appendRecord(make([]byte, 0, (2+h.tickets)*recordBytes), kindOwner, &header{logMagic, logVersion, owner})
	out = appendRecord(out, kindTotals, &h.Totals)
	var pay work.Pay
	for _, book := range h.books {
		for _, t := range book.tickets {
			pay = work.Pay{Book: book.Book, Ticket: t}
			out = appendRecord(out, kindTicket, &pay)
		}
	}
	return out
}

// A logFile has room to grow to twice its first size, which bounds both the file and the cost of rewriting it.
type logFile struct {
	*os.File
	room int
}

// createLog replaces a folder's log, atomically and durably.
func createLog(dir *os.File, records []byte) (*logFile, error) {
	path, room := filepath.Join(dir.Name(), logName), max(len(records), spareRecords*recordBytes)
	if err := durable.WriteFile(path, records, 0o600); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|unix.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	return &logFile{file, room}, nil
}

// add returns once the records are durable.
func (l *logFile) add(records []byte) error {
	l.room -= len(records)
	_, err := l.Write(records)
	return err
}
