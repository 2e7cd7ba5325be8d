package version

const (
	// Newest is the highest version that this build knows.
	Newest = 7
	// Oldest is the lowest that it writes and speaks. A release keeps that of the release before it. It reads every stored version.
	Oldest = 6
)
