// Package archive keeps a ledger node's money entries and hourly backups in a folder, and reads them back for a restore.
//
// Files are only ever appended to, and a closed file never changes. They are encrypted, because they tell the winning tickets in advance.
package archive

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"google.golang.org/protobuf/proto"

	"github.com/tombola-live/tombola/proof"
)

// A file is a row of frames. Each has the magic, the length of the rest, a nonce, and one encrypted message.
// The magic lets a reader find the next frame after a damaged one.
const (
	magic       = "tombola\x01"
	headerBytes = len(magic) + 4
)

// A Key encrypts one network's archives.
type Key struct {
	aead cipher.AEAD
	// network begins the name of each file.
	network string
}

// NewKey derives the key from the network's secret one.
func NewKey(network *proof.Signer) Key {
	public, secret := network.Key(), proof.Sum(slices.Concat([]byte("tombola/archive/1\x00"), network.Private().Seed()))
	aead, _ := chacha20poly1305.NewX(secret[:]) // Only a key of another length fails.
	return Key{aead, hex.EncodeToString(public[:4])}
}

func (k Key) appendFrame(to []byte, m proto.Message) ([]byte, error) {
	plain, err := proto.Marshal(m)
	if err != nil {
		return nil, err
	}
	nonce := make([]byte, k.aead.NonceSize())
	rand.Read(nonce)
	to = binary.BigEndian.AppendUint32(append(to, magic...), uint32(len(nonce)+len(plain)+k.aead.Overhead()))
	return k.aead.Seal(append(to, nonce...), nonce, plain, []byte(proto.MessageName(m))), nil
}

// openFrame decodes the frame at the start of data, and returns its size. That is 0 if it cannot be read.
func (k Key) openFrame(data []byte, m proto.Message) (size int) {
	if !bytes.HasPrefix(data, []byte(magic)) || isCutShort(data) {
		return 0
	}
	body := data[headerBytes : headerBytes+int(binary.BigEndian.Uint32(data[len(magic):]))]
	if len(body) < k.aead.NonceSize() {
		return 0
	}
	plain, err := k.aead.Open(nil, body[:k.aead.NonceSize()], body[k.aead.NonceSize():], []byte(proto.MessageName(m)))
	if err != nil || proto.Unmarshal(plain, m) != nil {
		return 0
	}
	return headerBytes + len(body)
}

func isCutShort(frame []byte) bool {
	return len(frame) < headerBytes || len(frame)-headerBytes < int(binary.BigEndian.Uint32(frame[len(magic):]))
}

// readFrames gives each frame that can be read to use, and reports whether it passed over any.
// A last frame that is cut short does not count: that is what a crash leaves, and nobody was told that it was saved.
func readFrames[M any, P interface {
	*M
	proto.Message
}](k Key, data []byte, use func(P)) (damaged bool) {
	for len(data) > 0 {
		m := P(new(M))
		size := k.openFrame(data, m)
		if size > 0 {
			use(m)
		} else if size = bytes.Index(data[1:], []byte(magic)) + 1; size > 0 {
			damaged = true
		} else {
			return damaged || !isCutShort(data) || len(data) >= len(magic) && !bytes.HasPrefix(data, []byte(magic))
		}
		data = data[size:]
	}
	return damaged
}

const (
	entriesKind = "entries"
	backupKind  = "backup"
	// A backup has this after its name until it is whole.
	draftSuffix = ".draft"
)

// A fileName is unique among all nodes' files, so their folders can be copied into one.
type fileName struct {
	network, node string
	// serial orders one folder's files. The date after it keeps a folder that starts again from 1 apart.
	serial uint64
	date   time.Time
	kind   string
	draft  bool
}

const dateLayout = "20060102T150405Z"

var namePattern = regexp.MustCompile(`^([0-9a-f]{8})-(.+)-(\d{8,})-(\d{8}T\d{6}Z)\.(entries|backup)(\.draft)?$`)

func (n fileName) dated() string {
	return fmt.Sprintf("%s-%s-%08d-%s.%s", n.network, n.node, n.serial, time.Now().UTC().Format(dateLayout), n.kind)
}

func parseName(name string) (n fileName, ok bool) {
	parts := namePattern.FindStringSubmatch(name)
	if parts == nil {
		return n, false
	}
	serial, err := strconv.ParseUint(parts[3], 10, 64)
	date, _ := time.Parse(dateLayout, parts[4]) // A file with no date counts as old.
	return fileName{parts[1], parts[2], serial, date, parts[5], parts[6] != ""}, err == nil
}
