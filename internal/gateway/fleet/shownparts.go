package fleet

import (
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// ReviewPart reports whether a part that was released may still be shown.
func (f *Fleet) ReviewPart(seg *Segment, outputs []*scheduler.Output) (trusted bool) {
	answer := make(chan bool, 1)
	f.post(func() { answer <- f.scheduler.ReviewPart(seg.scheduled, outputs) })
	select {
	case trusted = <-answer:
	case <-f.stopped:
	}
	return trusted
}

// DisputeJob lets only a referee's output of a rendition be listed.
func (f *Fleet) DisputeJob(seg *Segment, profile proof.Profile) {
	f.post(func() { f.scheduler.DisputeJob(seg.scheduled, profile) })
}

// AccuseShownPart files a part that another gateway has shown, and that a rival has made differently.
// The source begins with the part's, and others are the receipts of its other renditions.
func (f *Fleet) AccuseShownPart(accused *proof.PartProof, media, source []byte, others []*proof.Receipt, rival proof.Key) {
	var beside []proof.Profile
	for _, receipt := range others {
		if receipt.Worker == accused.Receipt.Worker {
			beside = append(beside, receipt.Job.Profile)
		}
	}
	if mark := accused.Part.Mark; mark != nil {
		source = source[:min(int(mark.Bytes), len(source))]
	}
	f.disputes.Accuse(accused.Receipt, rival, beside, &v1.Evidence{SourceStatement: canon.Marshal(&accused.Part), Source: source, WorkerOutput: media})
}
