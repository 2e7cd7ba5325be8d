package push

const (
	// PathKeep takes the source of a segment that was not listed with its picture, as a Trailer alone, and keeps it beside the channel's recording.
	PathKeep = "/push/v2/keep"
	// HeaderKeep comes with the answer to a start, a segment or a source, if the channel's sources are kept. If they are not, a refusal has KeepNothing.
	// A request for PathKeep repeats the value that its sender had when it was last listed.
	HeaderKeep = "Tombola-Keep"
	// KeepNothing is that value.
	KeepNothing = "nothing"
	// HeaderKeepAges goes with a request for PathKeep, and so does HeaderClock. It has two numbers of milliseconds, with a space between:
	// since the source's last byte came, and since its sender was last known to have the right to broadcast.
	HeaderKeepAges = "Tombola-Keep-Ages"
	// HeaderKeepUpload goes with one that was cut from an upload. It is a number that names that part of the file.
	HeaderKeepUpload = "Tombola-Keep-Upload"
	// HeaderNoPicture comes with the answer to a segment that was listed with its sound alone.
	HeaderNoPicture = "Tombola-No-Picture"
)
