package mpegts

import "github.com/tombola-live/tombola/internal/media/aac"

// Sounds copies out a track of AAC frame by frame, each with its own time. It leaves out the rest of a unit that is not whole frames.
func (t *Track) Sounds() (all []Frame) {
	for _, unit := range t.Frames() {
		samples := 0
		for data := unit.Data; ; {
			header := aac.ReadHeader(data)
			if header.Size == 0 || header.Size > len(data) {
				break
			}
			at := unit.PTS.Add(int64(samples) * int64(Second) / int64(header.Format.SampleRate()))
			all = append(all, Frame{PTS: at, DTS: at, Data: data[:header.Size:header.Size]})
			data, samples = data[header.Size:], samples+header.Blocks*aac.BlockSamples
		}
	}
	return all
}
