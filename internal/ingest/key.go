package ingest

import (
	"crypto/rand"
	"regexp"
	"slices"
	"strings"
)

// NewStreamKey returns "{channel}.{secret}". The secret has 128 random bits, in letters and digits.
func NewStreamKey(channel string) string { return channel + "." + strings.ToLower(rand.Text()) }

// ChannelOf returns the channel that a key of the form CHANNEL.SECRET names, or "". Server.Authorize gives every good key that form.
func ChannelOf(streamKey string) string {
	dot := strings.LastIndexByte(streamKey, '.')
	if dot < 0 {
		return ""
	}
	return streamKey[:dot]
}

// issuedKey matches what NewStreamKey returns.
var issuedKey = regexp.MustCompile(`[a-z0-9_-]+\.[a-z2-7]{26}\b`)

// secretLike matches the secret of such a key wherever a peer may have put it, in either letter case.
var secretLike = regexp.MustCompile(`(?i)(\.|%2e)[a-z2-7]{26}|(^|[^a-z0-9])[a-z2-7]{26}($|[^a-z0-9])`)

// withoutKeys returns a cause's text for a log or a status, which people who may not broadcast can read. A cause may quote a peer.
func withoutKeys(cause error) string {
	return secretLike.ReplaceAllString(cause.Error(), "$1$2[secret]$3")
}

// KeyIn finds the stream key in an RTMP path or an SRT stream id. Encoders and other servers' guides put
// it after an application, a host or a mode, before a stream's name, or in a parameter.
// Without one of the usual form, it returns the last word that has a dot or could be an imported key, from the path if it can.
func KeyIn(address string) string {
	if key := issuedKey.FindString(address); key != "" {
		return key
	}
	path, _, _ := strings.Cut(address, "?")
	for _, part := range []string{path, address} {
		for _, word := range slices.Backward(strings.FieldsFunc(part, func(r rune) bool { return strings.ContainsRune("/?&=,: \t\r\n\x00", r) })) {
			if strings.Contains(word, ".") || importable.MatchString(word) {
				return word
			}
		}
	}
	return path[strings.LastIndexByte(path, '/')+1:]
}
