package engine

import "errors"

// ErrNoSandbox keeps a stranger's video from a decoder that could read this user's keys.
var ErrNoSandbox = errors.New("this kernel has no Landlock, so a flaw in ffmpeg's decoders would expose this user's keys; use Linux 5.13 or later, with landlock in its list of security modules")

// CheckSandbox fails if an engine of that kind would decode video unconfined.
func CheckSandbox(kind string) error {
	if kind == FFmpeg && !HasSandbox() {
		return ErrNoSandbox
	}
	return nil
}
