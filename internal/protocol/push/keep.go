package push

const (
	// PathKeep takes the source of a segment that was not listed, as a Trailer alone, and keeps it beside the channel's recording.
	PathKeep = "/push/v2/keep"
	// HeaderKeep comes with the answer to a start or a segment, if the channel's sources are kept.
	// A request for PathKeep repeats the value that its sender had when the segment began.
	HeaderKeep = "Tombola-Keep"
)
