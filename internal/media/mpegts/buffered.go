package mpegts

// Buffered returns how much memory the reader keeps for unfinished frames.
func (r *Reader) Buffered() int { return cap(r.video.frame.Data) + cap(r.audio.frame.Data) }
