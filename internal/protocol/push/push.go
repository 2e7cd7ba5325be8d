// Package push is the wire format between a publisher and a gateway: POST
// requests, each with the stream key as its bearer token.
package push

import "time"

// Start and End have JSON bodies. A segment's body is a series of records. Clock only asks for HeaderClock,
// and Room whether a segment would be refused for want of room.
const (
	PathStart   = "/push/v2/start"
	PathSegment = "/push/v2/segment"
	PathClock   = "/push/v2/clock"
	PathRoom    = "/push/v2/room"
	// PathWelcome asks a gateway whether a channel that is doing well elsewhere should come back. Version 7 lacks it.
	PathWelcome = "/push/v2/welcome"
	// PathEncoders takes protobuf, as package reportlink sends it.
	PathEncoders = "/push/v2/encoders"
	PathEnd      = "/push/v2/end"
)

const (
	// HeaderClock is a Reading: the present in a reply, or in a request that begins with a Header or is for PathKeep.
	HeaderClock = "Tombola-Clock"
	// HeaderMisdated comes with a refusal whose only cause is a Reading of another process's clock.
	HeaderMisdated = "Tombola-Misdated"
	// HeaderOverdue is an optional position. All before it are over 6 s old, and some may have reached no gateway.
	HeaderOverdue = "Tombola-Overdue"
	// HeaderProgress may be Opened or Answered, in a 102 Processing.
	HeaderProgress = "Tombola-Progress"
	// HeaderNextSign may come with Opened. It promises another sign in so many ms, though the trailer is not due yet.
	HeaderNextSign = "Tombola-Next-Sign"
	// HeaderReceived comes with a 102 Processing while a request's body is arriving. It counts the bytes so far.
	HeaderReceived = "Tombola-Received"
	// HeaderGrace may come with a reply's HeaderClock. The gateway has been running late, and asks for so many ms more of every silence.
	HeaderGrace = "Tombola-Grace"
	// HeaderOutcome is an Outcome.
	HeaderOutcome = "Tombola-Outcome"
	// HeaderCause says in words why the outcome is a gap, or partial.
	HeaderCause = "Tombola-Cause"
	// HeaderElsewhere may come with an outcome. It is the base URL of a gateway that has room for all of the ladder, or is quicker.
	HeaderElsewhere = "Tombola-Elsewhere"
	// HeaderBacklog may come with a request for PathRoom. It asks for room for so many more whole segments at once, and the reply's says how many have it.
	HeaderBacklog = "Tombola-Backlog"
	// HeaderLowLatency comes with the answer to a start or a segment of such a channel. It asks for a chunk every 60 ms, each with its Mark.
	HeaderLowLatency = "Tombola-Low-Latency"
	// HeaderSignature is that of a ReportOrder, in base64.
	HeaderSignature = "Tombola-Signature"
	// HeaderRefusal names the cause of a refusal. The body says it in words.
	HeaderRefusal = "Tombola-Refusal"
)

// The values of HeaderProgress.
const (
	// Opened says that the gateway has the position.
	Opened = "opened"
	// Answered asks the publisher to end the body where it is, so that the answer can follow on a connection that stays usable.
	Answered = "answered"
)

// A gateway owes a sign of life, which is 102 Processing or the answer, from a request's start until it has the position, and
// again from the trailer on. It gives one every Heartbeat, and one that is silent for Quiet has failed. A segment
// that was transcoded while it arrived is nearly done at its trailer, so the first sign after that is owed sooner.
// One more comes EarlySign before the nominal end, so that a gateway that fell silent earlier is left before it is sent the trailer.
const (
	Heartbeat        = 500 * time.Millisecond
	Quiet            = 800 * time.Millisecond
	TrailerHeartbeat = 125 * time.Millisecond
	TrailerQuiet     = TrailerHeartbeat + SignMargin
	EarlySign        = 2 * SignMargin
	// SignMargin is how late a sign may be. Trying another gateway too soon costs little, since that one waits for a holder that is alive.
	SignMargin = 175 * time.Millisecond
)

// An Outcome is what the playlist says of a segment.
type Outcome string

// All renditions, some, or none.
const (
	Listed  Outcome = "listed"
	Partial Outcome = "partial"
	Gap     Outcome = "gap"
)
