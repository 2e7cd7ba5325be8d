package version

const (
	// Newest is the highest version that this build knows.
	Newest = 8
	// Oldest is the lowest that it writes and speaks. A release keeps that of the release before it. It reads every stored version.
	Oldest = 7
)

// V8 guards the rules that came with version 8. A rule never asks Newest, since that moves on.
const V8 = 8
