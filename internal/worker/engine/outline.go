package engine

import "github.com/tombola-live/tombola/proof"

// SamePicture reports whether two rungs come out at one size and frame rate, because the source is no larger than either.
// The builtin engine's copies only stand for renditions, and are never the same.
func (o *Outline) SamePicture(frameRate uint32, a, b proof.Profile) bool {
	widthA, heightA := o.form.Size(o.picture, a)
	widthB, heightB := o.form.Size(o.picture, b)
	return !o.form.Copied && widthA == widthB && heightA == heightB && a.FrameStep(frameRate) == b.FrameStep(frameRate)
}
