package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

type convictionReplay struct {
	ID   string `arg:"" help:"The conviction's ID, as 'conviction list' shows it."`
	Save string `help:"A folder to write the source and the outputs into, as source.ts, worker.ts, referee.ts and replay.ts." placeholder:"DIR"`

	Unconfined bool `help:"Run ffmpeg though the kernel has no Landlock. A hostile source could then read your keys."`
	Convicts
}

type replayResult struct {
	ID     string `json:"id"`
	Job    string `json:"job"`
	Engine string `json:"engine"`
	// Matches is referee, worker or neither.
	Matches string     `json:"matches"`
	Worker  proof.Hash `json:"worker_output"`
	Referee proof.Hash `json:"referee_output"`
	Replay  proof.Hash `json:"replay_output"`
	Saved   []string   `json:"saved,omitempty"`
}

func (r replayResult) Print(w io.Writer) {
	lines(w, "Conviction", r.ID, "Job", r.Job, "Engine", r.Engine, "Worker's output", r.Worker, "Referee's output", r.Referee, "This machine's", r.Replay)
	for _, path := range r.Saved {
		lines(w, "Saved", path)
	}
	fmt.Fprintln(w, map[string]string{
		"referee": "\nThis machine agrees with the referee, so the worker's output was wrong.",
		"worker":  "\nThis machine agrees with the worker. If a second machine does too, the network's staff should overturn the conviction.",
		"neither": "\nThis machine agrees with neither. If it is sound, the engine does not repeat its output, and the network's staff should overturn the conviction.",
	}[r.Matches])
}

func (c convictionReplay) Run(ctx context.Context, w io.Writer) error {
	id, err := convictionID(c.ID)
	if err != nil {
		return err
	}
	var (
		network    *identity.Network
		conviction *tombolav1.Conviction
		evidence   *tombolav1.Evidence
	)
	if err := c.read(ctx, func(ctx context.Context, ledger caller, state *tombolav1.InspectResponse) (err error) {
		at := slices.IndexFunc(state.Convictions, func(c *tombolav1.Conviction) bool { return bytes.Equal(c.Id, id) })
		if at < 0 {
			return fmt.Errorf("there is no conviction %x; `tombola conviction list` shows them", id)
		}
		if network, conviction = ledger.Network, state.Convictions[at]; conviction.HeldUntil == 0 {
			return fmt.Errorf("conviction %x is overturned or forfeited, and evidence is kept only while a bond is held", id)
		}
		evidence, err = ledger.Evidence(ctx, network.Key, conviction)
		return err
	}); err != nil {
		return err
	}
	if len(evidence.Source) == 0 {
		return fmt.Errorf("no ledger node that answered has the source of conviction %x; its referee's log says why", id)
	}
	var receipt, verdict proof.Receipt
	if err := errors.Join(canon.Unmarshal(conviction.Receipt, &receipt), canon.Unmarshal(conviction.Verdict, &verdict)); err != nil {
		return err
	}
	job := receipt.Job
	result := replayResult{
		ID: fmt.Sprintf("%x", id), Job: fmt.Sprintf("%s/%s/%d", job.Channel, job.Profile.Name, job.Position), Engine: job.Engine,
		Worker: receipt.Output, Referee: verdict.Output, Matches: "neither",
	}
	// What was kept is saved first, since it is of use even on a machine that cannot run the job.
	if err := errors.Join(c.save(&result, "source.ts", evidence.Source), c.save(&result, "worker.ts", evidence.WorkerOutput),
		c.save(&result, "referee.ts", evidence.RefereeOutput)); err != nil {
		return err
	}
	if err := engine.CheckSandbox(network.Engine); err != nil && !c.Unconfined {
		return fmt.Errorf("%w. To take that risk, add --unconfined", err)
	}
	output, err := replay(ctx, network, &job, evidence)
	if err != nil {
		return err
	}
	switch result.Replay = proof.Sum(output); result.Replay {
	case result.Referee:
		result.Matches = "referee"
	case result.Worker:
		result.Matches = "worker"
	}
	err = c.save(&result, "replay.ts", output)
	return c.printOrFail(w, result, err)
}

func replay(ctx context.Context, network *identity.Network, job *proof.Job, evidence *tombolav1.Evidence) ([]byte, error) {
	installed, build, err := engine.Open(ctx, network)
	if err != nil {
		return nil, err
	}
	if build.ID != job.Engine {
		return nil, fmt.Errorf("the job was for engine %s, and this machine has %v; replay it on a machine with that build, as `tombola engine list` describes it", job.Engine, build)
	}
	source, part, err := engine.ExpectEvidence(network, job, evidence.SourceStatement, evidence.Source)
	if err != nil {
		return nil, fmt.Errorf("the source: %w", err)
	}
	output, err := engine.Run(ctx, installed, source, job.Profile)
	if err == nil && part != nil {
		output = part.Media(job.Profile, output)
	}
	return output, err
}

func (c convictionReplay) save(result *replayResult, name string, data []byte) error {
	if c.Save == "" || len(data) == 0 {
		return nil
	}
	path := filepath.Join(c.Save, name)
	result.Saved = append(result.Saved, path)
	return errors.Join(os.MkdirAll(c.Save, 0o700), os.WriteFile(path, data, 0o600))
}
