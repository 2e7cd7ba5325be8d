package cli

import (
	"context"

	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// filesOf returns the paths of a role's network file and key, unless it cannot enrol.
func filesOf(role string, f *config.File) (_ enrolment.Files, enrols bool) {
	files, enrols := map[string]enrolment.Files{
		"gateway":        {Network: f.Gateway.Network, Key: f.Gateway.Key},
		"ingest":         {Network: f.Ingest.Network, Key: f.Ingest.Key},
		"recorder":       {Network: f.Recorder.Network, Key: f.Recorder.Key},
		"referee":        {Network: f.Worker.Network, Key: f.Worker.Key},
		money.WorkerRole: {Network: f.Worker.Network, Key: f.Worker.Key},
	}[role]
	return files, enrols
}

// prepare enrols any node but a worker, which posts its bond only once it has found that it can work.
func prepare(ctx context.Context, role string, f *config.File) (err error) {
	files, enrols := filesOf(role, f)
	if role == money.WorkerRole {
		err = f.Enrol.WriteFiles(files)
	} else {
		err = enrol(ctx, role, f)
	}
	if enrols && err == nil {
		f.Enrol.FollowAddresses(ctx, files)
	}
	return err
}

// enrol gives a node its key, if its config has a token.
func enrol(ctx context.Context, role string, f *config.File) error {
	files, enrols := filesOf(role, f)
	if !enrols {
		return nil
	}
	return f.Enrol.Enrol(ctx, role, files)
}

// retireSelf has a worker that has stopped leave, which begins to unlock its bond.
func retireSelf(f *config.File) error {
	network, err := identity.LoadNetwork(f.Worker.Network)
	if err != nil {
		return err
	}
	id, err := identity.Load(f.Worker.Key)
	if err != nil {
		return err
	}
	ledger := client.New(network, id)
	defer ledger.Close()
	enrolment.Leave(ledger, nil)
	return nil
}
