package srt

import (
	"context"
	"crypto/subtle"
	"fmt"

	gosrt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/ingest"
)

// SRT sends its stream id in the clear. So an encrypted caller puts only the channel's name there, and its passphrase is its credential.

var errWrongPassphrase = fmt.Errorf("%w: the SRT passphrase is not this channel's", ingest.ErrUnauthorized)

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
	passphrase, err := p.Passphrase(ctx, channel)
	if err != nil {
		return "", err
	}
	if passphrase == "" || ingest.Parse(func() error { return request.SetPassphrase(passphrase) }) != nil {
		return "", errWrongPassphrase
	}
	return standIn(channel, passphrase), nil
}
