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

// A name's number is its last digits, or a time of day such as 15-04-05, so that it does not wrap each minute.
var numberedFile = regexp.MustCompile(`(?i)(\d\d[-_.:]\d\d[-_.:]\d\d|\d{1,18})\.ts$`)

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
	isSeparator := func(r rune) bool { return !unicode.IsDigit(r) }
	n.number, _ = strconv.ParseUint(without(match[1], isSeparator), 10, 64) // 18 digits fit.
	n.stem, n.numbered = strings.TrimSuffix(path, match[0])+without(match[1], unicode.IsDigit), true
	return true
}

// describe returns as much of a file as its name shows.
func (n *name) describe() playlist.UploadFile {
	file := playlist.UploadFile{Sender: digest(n.key + "/" + n.id), Stem: digest(n.stem), Pattern: digest(without(n.stem, unicode.IsDigit)), Number: n.number}
	if n.id == "" {
		file.Host = digest(n.host) | 1
	}
	return file
}

func without(text string, unwanted func(rune) bool) string {
	return strings.Join(strings.FieldsFunc(text, unwanted), "")
}

func digest(text string) uint32 {
	sum := proof.Sum([]byte(text))
	return binary.BigEndian.Uint32(sum[:])
}
