package ingest

import (
	"context"
	"crypto/subtle"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

// An imported key comes from another service, and does not name its channel. A gateway finds that by the key's hash.
// From then on the key travels in the form of an issued one, so routing and the redaction of logs know only that form.
// See journal/decisions/ingest/imported-keys.md.

const shortestImportedKey, longestImportedKey = 16, 256

// importable has the characters that need no escape in any URL or SRT stream id.
var importable = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9._~-]{%d,%d}$`, shortestImportedKey, longestImportedKey))

// CheckImportedKey says why a channel cannot have this key. Its errors never quote the key.
func CheckImportedKey(channel, key string) error {
	switch issued := issuedKey.FindString(key); {
	case len(key) < shortestImportedKey:
		return fmt.Errorf("the stream key has under %d characters, so it could be guessed; give this streamer a new one", shortestImportedKey)
	case !importable.MatchString(key):
		return fmt.Errorf("the stream key must have at most %d letters, digits, '-', '_', '.' or '~'; give the key alone, with no URL or spaces", longestImportedKey)
	case issued != "" && (issued != key || ChannelOf(key) != channel):
		return errors.New("the stream key has the form CHANNEL.SECRET, and names another channel; create the channel under that name")
	}
	return nil
}

// MayHideChannel reports whether only its hash can tell a key's channel.
func MayHideChannel(key string) bool {
	return importable.MatchString(key) && !issuedKey.MatchString(key)
}

// standInSecret takes the place of an issued key's secret.
func standInSecret(imported string) string {
	sum := proof.Sum([]byte("tombola/imported-key/1\x00" + imported))
	return strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])[:26])
}

// ImportedKeyHash is what the ledger keeps of an imported key.
func ImportedKeyHash(imported string) proof.Hash { return proof.Sum([]byte(standInSecret(imported))) }

// AsIssued returns a key of a channel in the form CHANNEL.SECRET.
func AsIssued(channel, key string) string {
	if ChannelOf(key) == channel {
		return key
	}
	return channel + "." + standInSecret(key)
}

// OpensImported reports whether a key is the imported one with this hash, as it was given or as AsIssued returns it.
func OpensImported(key string, hash []byte) bool {
	if len(hash) == 0 {
		return false
	}
	given, standIn := ImportedKeyHash(key), proof.Sum([]byte(key[strings.LastIndexByte(key, '.')+1:]))
	return subtle.ConstantTimeCompare(given[:], hash)|subtle.ConstantTimeCompare(standIn[:], hash) == 1
}

// Authorize checks a request's key. If that is a channel's, it sets r.Channel, and makes r.StreamKey name the channel.
func (s *Server) Authorize(ctx context.Context, r *Request) (err error) {
	if r.Channel, err = s.Pipeline.Authorize(ctx, *r); r.Channel != "" && MayHideChannel(r.StreamKey) {
		r.StreamKey = AsIssued(r.Channel, r.StreamKey)
	}
	return err
}
