package srt

import (
	"context"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	gosrt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/ingest"
)

// SRT sends its stream id in the clear. So an encrypted caller puts only the channel's name there, and its passphrase is its credential.

var (
	errWrongPassphrase = fmt.Errorf("%w: the SRT passphrase is not this channel's", ingest.ErrUnauthorized)
	errReplay          = fmt.Errorf("%w: the SRT handshake is a copy of an earlier one; someone may be overhearing the encoder", ingest.ErrUnauthorized)
)

// A KeyHolder is a Pipeline that knows each channel's passphrase.
type KeyHolder interface {
	Passphrase(ctx context.Context, channel string) (string, error)
}

// EncryptedURL is like URL, but nothing secret travels in the clear.
func EncryptedURL(address, channel, passphrase string) string {
	return URL(address, channel) + "&passphrase=" + passphrase
}

// Opens reports whether key is what stands for a stream key once a caller has shown its passphrase.
func Opens(key, passphrase string) bool {
	return passphrase != "" && subtle.ConstantTimeCompare([]byte(key), []byte(standIn(ingest.ChannelOf(key), passphrase))) == 1
}

func standIn(channel, passphrase string) string { return channel + "." + passphrase }

// decrypt checks an encrypted caller's passphrase, and returns what stands for its stream key.
func decrypt(ctx context.Context, p ingest.Pipeline, request gosrt.ConnRequest, channel string) (string, error) {
	holder, ok := p.(KeyHolder)
	if !ok {
		return "", errPassphrase
	}
	passphrase, err := holder.Passphrase(ctx, channel)
	if err != nil {
		return "", err
	}
	if passphrase == "" || ingest.Parse(func() error { return request.SetPassphrase(passphrase) }) != nil {
		return "", errWrongPassphrase
	}
	return standIn(channel, passphrase), nil
}

// salts remembers each channel's latest encrypted handshakes. A listener gives a caller no challenge, so a copy of a
// handshake shows the passphrase as well as the first did, and the packets that followed it decrypt again.
// An encoder draws a new salt for each connection. Its second half is bound to the passphrase, so a copy must keep that.
type salts struct {
	mu   sync.Mutex
	used map[string][]uint64
}

const saltsPerChannel = 1024

// spend refuses a salt that it has had before.
func (s *salts) spend(channel string, salt uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	used := s.used[channel]
	if slices.Contains(used, salt) {
		return errReplay
	}
	s.used[channel] = append(used[max(0, len(used)+1-saltsPerChannel):], salt)
	return nil
}
