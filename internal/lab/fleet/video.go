package fleet

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// transcodeVideo hands renditions to ffmpeg together, as they came. Only a cheat touches what comes back.
func (a *agent) transcodeVideo(source *validate.Expectation, renditions []engine.Rendition) {
	renditions = slices.Clone(renditions)
	for i, r := range renditions {
		offer := worker.OfferOf(r.Ctx)
		r = a.watchDispute(offer, r)
		if renditions[i] = r; a.Strategy == scenario.Honest {
			continue
		}
		if a.gang != nil {
			a.gang.note(offer)
		}
		_, chance := a.drawJob(offer)
		renditions[i].Done = a.dishonestly(source, offer, r, chance)
	}
	engine.StartWhole(a.builtin, source, renditions)
}

// keepSource saves real video, which the lab cannot make again, since a gateway cut it.
func (a *agent) keepSource(e *record.Source, data []byte) {
	if err := keep(record.SourceFile(a.RunDir, proof.Sum(data)), data); err != nil {
		slog.Error("a source is missing from the record", "error", err)
	}
	a.record.Write(e)
}

// keep writes a file whole or not at all, unless another worker has. It does not wait for the disk.
func keep(path string, data []byte) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "part-")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
