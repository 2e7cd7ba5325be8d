package h26x

// Begins reads a frame of H.264 that may lack its first slices. It reports whether the picture's first slice is there,
// and whether that is a keyframe's.
func Begins(frame []byte) (picture, keyframe bool) {
	recovers := false
	for unit := range nals(frame) {
		if role := unit.role(H264); role.isSlice() {
			picture = unit.beginsPicture(H264)
			return picture, picture && (role == roleRefresh || recovers && readSlice(H264, unit).intra)
		}
		recovers = recovers || recoveryPoint(unit)
	}
	return false, false
}
