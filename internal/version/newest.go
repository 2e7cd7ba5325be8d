package version

const (
	// Newest is the highest version that this build knows.
	Newest = 9
	// Oldest is the lowest that it writes and speaks. A release keeps that of the release before it. It reads every stored version.
	Oldest = 8
)

// These guard the rules that came with each version. A rule never asks Newest, since that moves on.
const (
	V8 = 8
	V9 = 9
)
