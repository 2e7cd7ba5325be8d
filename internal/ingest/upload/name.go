package upload

import (
	"encoding/binary"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

var numberedFile = regexp.MustCompile(`(?i)(\d{1,18})\.ts$`)

// A name is what a request's path and address say of a file: /live/KEY/@ID/STEM NUMBER.ts.
type name struct {
	key, id, host string
	stem          string
	number        uint64
	// numbered is false for a closing playlist that names no file.
	numbered bool
}

// splitID parts a path into its sender's id, which may be empty, and the rest.
func splitID(path string) (id, rest string) {
	if !strings.HasPrefix(path, "@") {
		return "", path
	}
	id, rest, inFolder := strings.Cut(path, "/")
	if !inFolder && strings.Contains(path, ".") {
		return "", path // It is a file's name.
	}
	return id, rest
}

// setFile reports whether a path is that of a numbered file of MPEG-TS, and takes its stem and number if so.
func (n *name) setFile(path string) bool {
	match := numberedFile.FindStringSubmatch(path[max(0, len(path)-32):])
	if match == nil {
		return false
	}
	n.number, _ = strconv.ParseUint(match[1], 10, 64) // 18 digits fit.
	n.stem, n.numbered = strings.TrimSuffix(path, match[0]), true
	return true
}

// describe returns as much of a file as its name shows.
func (n *name) describe() playlist.UploadFile {
	undated := strings.Join(strings.FieldsFunc(n.stem, unicode.IsDigit), "")
	file := playlist.UploadFile{Sender: digest(n.key + "/" + n.id), Stem: digest(n.stem), Pattern: digest(undated), Number: n.number}
	if n.id == "" {
		file.Host = digest(n.host) | 1
	}
	return file
}

func digest(text string) uint32 {
	sum := proof.Sum([]byte(text))
	return binary.BigEndian.Uint32(sum[:])
}
