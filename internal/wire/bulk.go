package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"time"
)

// An experiment: a large payload travels between TLS's records, in pieces sealed under a key exported from TLS.
// WIRE_BULK must be the same at both ends.
var bulkMode = os.Getenv("WIRE_BULK")

const (
	headerBytes = 5
	pieceType   = 0xb0
	pieceBytes  = 32 << 10
)

type sealer struct {
	cipher.AEAD
	count uint64
	nonce [12]byte
}

func (s *sealer) next() []byte {
	s.count++
	binary.BigEndian.PutUint64(s.nonce[4:], s.count)
	return s.nonce[:]
}

func newSealer(conn *tls.Conn, client bool) *sealer {
	if bulkMode == "clear" {
		return &sealer{AEAD: unsealed{}}
	}
	state, label := conn.ConnectionState(), "EXPORTER-tombola-server"
	if client {
		label = "EXPORTER-tombola-client"
	}
	key, _ := state.ExportKeyingMaterial(label, nil, 16)
	block, _ := aes.NewCipher(key)
	gcm, _ := cipher.NewGCM(block)
	return &sealer{AEAD: gcm}
}

// unsealed gives the bound on what any faster cipher could save.
type unsealed struct{ cipher.AEAD }

func (unsealed) Overhead() int                            { return 0 }
func (unsealed) Seal(dst, _, p, _ []byte) []byte          { return append(dst, p...) }
func (unsealed) Open(dst, _, p, _ []byte) ([]byte, error) { return append(dst, p...), nil }

func (c *Conn) writePieces(chunk []byte) error {
	s := c.socket
	for piece := range slices.Chunk(chunk, pieceBytes) {
		s.mu.Lock()
		if s.sealed == nil {
			s.sealed = buffers.Get().(*[]byte)
		}
		out := slices.Grow(*s.sealed, headerBytes+len(piece)+16)
		out = binary.BigEndian.AppendUint16(append(out, pieceType, 0, 0), uint16(len(piece)))
		out = c.out.Seal(out, c.out.next(), piece, nil)
		*s.sealed = out
		s.mu.Unlock()
		if len(out) >= burstBytes {
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Read gives TLS its records, and keeps back whatever follows the first piece.
func (s *socket) Read(p []byte) (n int, err error) {
	if bulkMode == "" {
		return s.Conn.Read(p)
	}
	fromAhead := len(s.ahead) > 0
	if fromAhead {
		n = copy(p, s.ahead)
	} else {
		n, err = s.Conn.Read(p)
	}
	at := 0
	for at < n {
		if s.body > 0 {
			step := min(s.body, n-at)
			at, s.body = at+step, s.body-step
			continue
		}
		if s.seen == 0 && p[at] == pieceType {
			break
		}
		s.header[s.seen] = p[at]
		at++
		if s.seen++; s.seen == headerBytes {
			s.seen, s.body = 0, int(binary.BigEndian.Uint16(s.header[3:]))
		}
	}
	if fromAhead {
		s.ahead = s.ahead[at:]
	} else if at < n {
		s.borrow()
		s.ahead = append(s.room[:0], p[at:n]...)
	}
	if at == 0 && n > 0 {
		return 0, errors.New("a piece came out of turn")
	}
	s.giveBack()
	return at, err
}

func (s *socket) borrow() {
	if s.borrowed == nil {
		s.borrowed = buffers.Get().(*[]byte)
		*s.borrowed = slices.Grow(*s.borrowed, burstBytes)
		s.room = (*s.borrowed)[:burstBytes]
	}
}

func (s *socket) giveBack() {
	if len(s.ahead) == 0 && s.borrowed != nil {
		release(s.borrowed)
		s.borrowed, s.room, s.ahead = nil, nil, nil
	}
}

func (c *Conn) fill(want int) error {
	s := c.socket
	if len(s.ahead) >= want {
		return nil
	}
	s.borrow()
	s.ahead = s.room[:copy(s.room, s.ahead)]
	for len(s.ahead) < want {
		n, err := s.Conn.Read(s.room[len(s.ahead):])
		if err != nil {
			return err
		}
		s.ahead = s.room[:len(s.ahead)+n]
		c.heard.Store(int64(time.Since(c.born)))
	}
	return nil
}

// readPieces fills part, which must end where a piece does.
func (c *Conn) readPieces(part []byte) error {
	s := c.socket
	for len(part) > 0 {
		if err := c.fill(headerBytes); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint16(s.ahead[3:]))
		if s.ahead[0] != pieceType || size > len(part) {
			return io.ErrUnexpectedEOF
		}
		end := headerBytes + size + c.in.Overhead()
		if err := c.fill(end); err != nil {
			return err
		}
		if _, err := c.in.Open(part[:0], c.in.next(), s.ahead[headerBytes:end], nil); err != nil {
			return err
		}
		s.ahead, part, c.unread = s.ahead[end:], part[size:], c.unread-size
	}
	s.giveBack()
	return nil
}
