package srt

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/hex"
	"fmt"

	gosrt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// SRT sends its stream id in the clear. So an encrypted caller puts only the channel's name there, and its passphrase is its credential.

var errWrongPassphrase = fmt.Errorf("%w: the SRT passphrase is not this channel's", ingest.ErrUnauthorized)

// A KeyHolder is a Pipeline that knows the hashes of stream keys.
type KeyHolder interface {
	KeyHash(ctx context.Context, channel string) (proof.Hash, error)
}

// Passphrase follows from the hash of a stream key, which is all that gateways have of it.
func Passphrase(keyHash proof.Hash) string {
	sum := proof.Sum(append([]byte("tombola/srt-passphrase/1"), keyHash[:]...))
	return hex.EncodeToString(sum[:16])
}

// EncryptedURL is like URL, but nothing secret travels in the clear.
func EncryptedURL(address, streamKey string) string {
	return URL(address, ingest.ChannelOf(streamKey)) + "&passphrase=" + Passphrase(proof.Sum([]byte(streamKey)))
}

// Opens reports whether key is what stands for a stream key once a caller has shown its passphrase.
func Opens(key string, keyHash proof.Hash) bool {
	return subtle.ConstantTimeCompare([]byte(key), []byte(standIn(ingest.ChannelOf(key), keyHash))) == 1
}

func standIn(channel string, keyHash proof.Hash) string { return channel + "." + Passphrase(keyHash) }

// decrypt checks an encrypted caller's passphrase, and returns what stands for its stream key.
func decrypt(ctx context.Context, p ingest.Pipeline, request gosrt.ConnRequest, key string) (string, error) {
	holder, ok := p.(KeyHolder)
	if !ok {
		return "", errPassphrase
	}
	channel := cmp.Or(ingest.ChannelOf(key), request.StreamId())
	hash, err := holder.KeyHash(ctx, channel)
	if err != nil {
		return "", err
	}
	if ingest.Parse(func() error { return request.SetPassphrase(Passphrase(hash)) }) != nil {
		return "", errWrongPassphrase
	}
	return standIn(channel, hash), nil
}
