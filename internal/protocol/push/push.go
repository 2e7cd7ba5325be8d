// Package push is the wire format between a publisher and a gateway: four POST
// requests, each with the stream key as its bearer token.
package push

import (
	"encoding/base64"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Start and End have JSON bodies. A segment's body is its MPEG-TS. Clock only asks for HeaderClock.
const (
	PathStart   = "/push/v1/start"
	PathSegment = "/push/v1/segment"
	PathClock   = "/push/v1/clock"
	PathEnd     = "/push/v1/end"
)

const (
	// HeaderSource carries the signed proof.Source.
	HeaderSource = "Tombola-Source"
	// HeaderAge is the segment's age in ms when the request was made.
	HeaderAge = "Tombola-Age"
	// HeaderClock is a Reading: the present in a reply, and the segment's ingest in a request.
	HeaderClock = "Tombola-Clock"
	// HeaderOverdue is an optional position. All before it are over 6 s old, and some may have reached no gateway.
	HeaderOverdue = "Tombola-Overdue"
	// HeaderOutcome is an Outcome.
	HeaderOutcome = "Tombola-Outcome"
	// HeaderRefusal names the cause of a refusal. The body says it in words.
	HeaderRefusal = "Tombola-Refusal"
)

// A gateway that is getting on with a segment sends 102 Processing after FirstProgress, which
// most segments never reach, and then every NextProgress. One that is silent for Quiet has failed.
const (
	FirstProgress = 500 * time.Millisecond
	NextProgress  = 500 * time.Millisecond
	Quiet         = 800 * time.Millisecond
)

// An Outcome is what the playlist says of a segment.
type Outcome string

// All renditions, some, or none.
const (
	Listed  Outcome = "listed"
	Partial Outcome = "partial"
	Gap     Outcome = "gap"
)

// Start asks for a broadcast. The same 16-byte nonce gets the same one.
type Start struct {
	Nonce []byte `json:"nonce"`
}

// Broadcast answers a Start, and is the body of an end.
type Broadcast struct {
	Number uint64         `json:"broadcast"`
	Next   proof.Position `json:"next"`
}

// FormatSource returns the value of HeaderSource.
func FormatSource(src *proof.Source) string {
	return base64.RawURLEncoding.EncodeToString(canon.Marshal(src))
}

// ParseSource reads the value of HeaderSource.
func ParseSource(header string, into *proof.Source) error {
	data, err := base64.RawURLEncoding.DecodeString(header)
	if err == nil {
		err = canon.Unmarshal(data, into)
	}
	if err != nil {
		return fmt.Errorf("%s is not a signed source: %w", HeaderSource, err)
	}
	return nil
}
