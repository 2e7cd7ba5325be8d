package restream

// A State is what a restream is doing.
type State string

// The states. A restream is Idle while its channel has nothing to send. One that has Failed is tried again.
const (
	Idle       State = "idle"
	Connecting State = "connecting"
	Live       State = "live"
	Failed     State = "failed"
	// Unknown stands in while nobody can tell.
	Unknown State = "unknown"
)

// A Cause says why a restream has failed. A service's own words are never passed on, since they may repeat its key.
type Cause string

// The causes.
const (
	AddressNotAllowed Cause = "address_not_allowed"
	UnknownHost       Cause = "unknown_host"
	Unreachable       Cause = "unreachable"
	TLSFailed         Cause = "tls_failed"
	Refused           Cause = "refused"
	Disconnected      Cause = "disconnected"
	TooSlow           Cause = "too_slow"
)

var explanations = map[Cause]string{
	AddressNotAllowed: "its host has only loopback, private or link-local addresses, which the network's staff have not allowed",
	UnknownHost:       "its host's name could not be looked up; check the URL",
	Unreachable:       "its server did not answer; check the URL's host and port",
	TLSFailed:         "its server does not speak TLS on that port, or has no certificate that the gateway trusts",
	Refused:           "its server did not take the stream; check the stream key or passphrase, and that no other encoder is using it",
	Disconnected:      "its server closed the connection; some do that for a wrong stream key, or a codec that they do not take",
	TooSlow:           "its server, or the link to it, takes the stream more slowly than it plays",
}

// Error says what happened, and what to check.
func (c Cause) Error() string { return explanations[c] }
