package record

import (
	"path/filepath"
	"time"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Capture is two seconds of real video, from one keyframe to the next, that an encoder sent or tried to send.
// An encoder is not told positions, so the lab joins each Capture with a Source after the load, into a Segment.
type Capture struct {
	Channel uint32
	// Index counts the channel's captures, and fixes their frames and timestamps.
	Index uint64
	// Due is when the last frame was captured, and Sent when the encoder began to write it, or gave up. Began is when it began to write the first.
	Due, Began, Sent Time
	// Lag is as in Segment.
	Lag   Time
	Error string
	// Ingest names the ingest process that the encoder was connected to when it began to write, if any.
	Ingest string
}

// Fields implements canon.Value.
func (e *Capture) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	canon.U64(c, &e.Index)
	times(c, &e.Due, &e.Began, &e.Sent, &e.Lag)
	c.String(&e.Error)
	c.String(&e.Ingest)
}

// A Source is real video that a worker or referee was sent. Its bytes are in the file that SourceFile names.
type Source struct {
	At        Time
	Statement proof.Source
}

// Fields implements canon.Value.
func (e *Source) Fields(c *canon.Codec) {
	times(c, &e.At)
	e.Statement.Fields(c)
}

// SourceFile is where a run keeps the source that has this hash.
func SourceFile(dir string, hash proof.Hash) string {
	return filepath.Join(dir, "sources", hash.String()+".ts")
}

// An Examination is what the lab found out, after the load, about the Segment of real video that has this Source hash.
type Examination struct {
	Channel  uint32
	Position proof.Position
	Source   proof.Hash
	// IngestedBy is when a worker first had the end of the source. The gateway cut it at some time between the Segment's Sent and then.
	IngestedBy Time
	// Altered says how the source differs from the frames that the encoder sent, if it does.
	Altered string
	// Remade says that the lab made the outputs again, and decoded them.
	Remade bool
	// Outputs is by rendition.
	Outputs []Output
	// Audio is the hash of the source's audio as a segment of its own, or zero if it has none.
	Audio proof.Hash
}

// An Output is the right one for a job: the lab's own if it was remade, and otherwise the first that an honest run gave.
type Output struct {
	Hash proof.Hash
	// Defect says why the remade output does not play as its source does, if it does not.
	Defect string
}

// Fields implements canon.Value.
func (e *Examination) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	canon.U64(c, &e.Position)
	e.Source.Fields(c)
	times(c, &e.IngestedBy)
	c.String(&e.Altered)
	c.Bool(&e.Remade)
	canon.List(c, &e.Outputs, proof.MaxRenditions)
	e.Audio.Fields(c)
}

// Fields implements canon.Value.
func (e *Output) Fields(c *canon.Codec) {
	e.Hash.Fields(c)
	c.String(&e.Defect)
}

// A Reference is what ffmpeg alone takes for a clip, on the workers' cores and after the load.
type Reference struct {
	Clip string
	// Top and Ladder are the median times to make the top rendition, or all, of one whole segment in a new process.
	Top, Ladder, LadderCPU time.Duration
	// ContinuousCPU is for each second of video, in one long process that makes the whole ladder.
	// RealTimeCPU is the same for one that is fed in real time, or 0 if that was not measured.
	ContinuousCPU, RealTimeCPU time.Duration
	// Cores is how many the workers have.
	Cores uint32
}

// Fields implements canon.Value.
func (e *Reference) Fields(c *canon.Codec) {
	c.String(&e.Clip)
	times(c, &e.Top, &e.Ladder, &e.LadderCPU, &e.ContinuousCPU, &e.RealTimeCPU)
	canon.U32(c, &e.Cores)
}

// UnusedCores sums the time for which the workers' cores ran nothing of this machine's, from the warm-up's end to the load's.
type UnusedCores struct {
	// Stolen is what the host of a virtual machine took.
	Idle, Stolen time.Duration
}

// Fields implements canon.Value.
func (e *UnusedCores) Fields(c *canon.Codec) { times(c, &e.Idle, &e.Stolen) }

// An EngineRun is one start of ffmpeg on a worker or a referee, for some renditions of a segment.
type EngineRun struct {
	Worker   uint32
	Channel  uint32
	Position proof.Position
	// Renditions has a bit for the index of each.
	Renditions   uint8
	Began, Ended Time
	// CPU is up to its last output, so without its exit.
	CPU time.Duration
}

// Fields implements canon.Value.
func (e *EngineRun) Fields(c *canon.Codec) {
	canon.U32(c, &e.Worker)
	canon.U32(c, &e.Channel)
	canon.U64(c, &e.Position)
	canon.U8(c, &e.Renditions)
	times(c, &e.Began, &e.Ended, &e.CPU)
}
