package mpegts

// Buffered returns how much memory the reader keeps for unfinished frames.
func (r *Reader) Buffered() int {
	return cap(r.video.frame.Data) + cap(r.audio.frame.Data) + cap(r.spare.packets) + cap(r.choice.early)
}

// PictureBegun reports whether some of a video frame has come that has not been handed on.
func (r *Reader) PictureBegun() bool { return len(r.video.frame.Data) > 0 }

// Unfinished returns how many bytes have come of the frames that have not been handed on.
func (r *Reader) Unfinished() int { return len(r.video.frame.Data) + len(r.audio.frame.Data) }
