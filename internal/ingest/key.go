package ingest

import (
	"crypto/rand"
	"strings"
)

// NewStreamKey returns "{channel}.{secret}". The secret has 128 random bits, in letters and digits.
func NewStreamKey(channel string) string { return channel + "." + strings.ToLower(rand.Text()) }

// ChannelOf returns the channel that a stream key names, or "" if it is not a stream key.
func ChannelOf(streamKey string) string {
	dot := strings.LastIndexByte(streamKey, '.')
	if dot < 0 {
		return ""
	}
	return streamKey[:dot]
}
