package mpegts

// TablesBytes is the length of the PAT and the PMT with which a Writer begins.
const TablesBytes = 2 * PacketBytes

// EndOfFrames returns the length of a Writer's bytes up to the end of that many frames of its video, or else of its audio.
// It reports false if they have fewer.
func EndOfFrames(written []byte, video bool, frames int) (end int, ok bool) {
	pid := uint16(audioPID)
	if video {
		pid = videoPID
	}
	for ; end+PacketBytes <= len(written); end += PacketBytes {
		p := packet(written[end:])
		if frames == 0 && (p.pid() != pid || p.starts()) {
			break
		}
		if p.pid() == pid && p.starts() {
			frames--
		}
	}
	return end, frames == 0
}

// SplitsFrame reports whether an offset in a Writer's bytes lies between two packets of one frame.
func SplitsFrame(written []byte, at int) bool {
	if at < PacketBytes || at+PacketBytes > len(written) {
		return false
	}
	before, after := packet(written[at-PacketBytes:]), packet(written[at:])
	return after.pid() == before.pid() && !after.starts()
}
