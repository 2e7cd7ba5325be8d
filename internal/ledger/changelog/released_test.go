package changelog_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
	"github.com/tombola-live/tombola/proof"
)

// A releasedPlan is what commit 0855db6f made of a ledger and some change logs, in the test that Story names.
type releasedPlan struct {
	Story           string
	Ledger          json.RawMessage
	Files           []string
	Changes         []json.RawMessage
	Missing, Forked []string
}

func releasedPlans(t *testing.T) (plans []releasedPlan) {
	file, err := os.Open("testdata/released-0855db6f-plans.json.gz")
	require.NoError(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(unzipped).Decode(&plans))
	require.NotEmpty(t, plans)
	return plans
}

// withoutSpaces hides the spaces that protojson adds at random, differently in each build.
func withoutSpaces(lines []string) (bare []string) {
	for _, line := range lines {
		bare = append(bare, strings.ReplaceAll(line, " ", ""))
	}
	return bare
}

// The stories have holes, wrong clocks, releases that came too soon, and restores and upgrades that staff went back from.
func TestChangeLogsGiveThePlansThatTheirReleaseMade(t *testing.T) {
	for _, want := range releasedPlans(t) {
		t.Run(want.Story, func(t *testing.T) {
			dir, ledger := t.TempDir(), new(pb.RedoResponse)
			require.NoError(t, protojson.Unmarshal(want.Ledger, ledger))
			var paths []string
			for i, text := range want.Files {
				paths = append(paths, filepath.Join(dir, fmt.Sprint(i)))
				require.NoError(t, os.WriteFile(paths[i], []byte(text), 0o600))
			}
			plan, err := changelog.Read(proof.Key{}, ledger, nil, paths...)
			require.NoError(t, err)
			require.Equal(t, want.Missing, plan.Missing)
			require.ElementsMatch(t, withoutSpaces(want.Forked), withoutSpaces(plan.Forked))
			require.Len(t, plan.Changes, len(want.Changes))
			for i, change := range plan.Changes {
				require.JSONEq(t, string(want.Changes[i]), changelog.Line(change))
			}
		})
	}
}

func TestFilesThatAreNotOneNetworksChangeLogsAreRefused(t *testing.T) {
	dir := t.TempDir()
	log, other, notes := filepath.Join(dir, "log"), filepath.Join(dir, "other"), filepath.Join(dir, "notes")
	require.NoError(t, os.WriteFile(notes, []byte("a note\n"), 0o600))
	_, err := changelog.Read(ours, &pb.RedoResponse{}, nil, notes)
	require.ErrorContains(t, err, "is not a change log")

	write(t, log, ours, 1)
	appendLine(t, other, ours, &pb.Change{LifeUnixMs: 5, Serial: 1, Change: &pb.Change_ReturnBook{ReturnBook: []byte{1}}})
	_, err = changelog.Read(ours, &pb.RedoResponse{}, nil, log, other)
	require.ErrorContains(t, err, "the files differ in change 1")
}
