package changelog_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
	"github.com/tombola-live/tombola/proof"
)

var ours, theirs = proof.Key{1}, proof.Key{2}

// write is a node's run, in which it logs the first changes of one life.
func write(t *testing.T, path string, network proof.Key, last uint64) {
	log, err := changelog.Open(path, network)
	require.NoError(t, err)
	for serial := uint64(1); serial <= last; serial++ {
		log.Append(&pb.Change{LifeUnixMs: 5, Serial: serial, Change: &pb.Change_ReturnBook{ReturnBook: make([]byte, 200)}})
	}
	require.NoError(t, log.Close())
}

func TestANodeThatStartsWritesOnlyWhatItsFileLacks(t *testing.T) {
	for _, last := range []uint64{10, 5000} { // The second is longer than the part that a node reads.
		path := filepath.Join(t.TempDir(), "log")
		write(t, path, ours, last)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, text[:len(text)-20], 0o600))
		write(t, path, ours, last+1)

		text, err = os.ReadFile(path)
		require.NoError(t, err)
		require.EqualValues(t, last+2, bytes.Count(text, []byte("\n")), "each once, and the torn one")
		plan, err := changelog.Read(ours, &pb.RedoResponse{}, path)
		require.NoError(t, err)
		require.Empty(t, plan.Missing)
		require.Len(t, plan.Changes, int(last+1))
	}
}

func TestAnotherNetworksLinesAreNeitherRepeatsNorRedone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	write(t, path, theirs, 5)
	_, err := changelog.Read(ours, &pb.RedoResponse{}, path)
	require.ErrorContains(t, err, "another network")
	write(t, path, ours, 2)
	plan, err := changelog.Read(ours, &pb.RedoResponse{}, path)
	require.NoError(t, err)
	require.Len(t, plan.Changes, 2)
}

func TestAFullDiskFailsTheLog(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	log, err := changelog.Open("/dev/full", ours)
	require.NoError(t, err)
	defer log.Close()
	log.Append(&pb.Change{Serial: 1})
	require.ErrorContains(t, log.Run(t.Context()), "no space left")
}

// 21d8135 passes over a line with a field that it does not know, and misses a change only if it reads a later one.
func TestAnEarlierReleaseSeesThatItCannotReadTheLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log, err := changelog.Open(path, ours)
	require.NoError(t, err)
	log.Append(&pb.Change{LifeUnixMs: 5, Serial: 1, Change: &pb.Change_Follows{Follows: &pb.Change_Lives{Upgrade: true}}})
	require.NoError(t, log.Close())
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var first struct {
		Restored int64  `json:"restored_unix_ms,string"`
		Serial   uint64 `json:"serial,string"`
		Time     string `json:"time"`
	}
	lines := json.NewDecoder(bytes.NewReader(text))
	lines.DisallowUnknownFields()
	require.NoError(t, lines.Decode(&first))
	require.Greater(t, first.Serial, uint64(1))

	plan, err := changelog.Read(ours, &pb.RedoResponse{}, path)
	require.NoError(t, err)
	require.Empty(t, plan.Missing)
	require.Len(t, plan.Changes, 1)
}

// Two nodes of three lose their folders and copy the third, which was behind. So x, y, z and w are lost, and b and c get their serials.
func TestChangesThatALedgerLostAndWentOnWithoutAreListedAndNotRedone(t *testing.T) {
	dir := t.TempDir()
	change := func(serial int, book byte) *pb.Change {
		date := time.Unix(int64(strings.IndexByte("axyzwbc", book)), 0).UTC().Format(time.RFC3339)
		return &pb.Change{LifeUnixMs: 5, Serial: uint64(serial), Time: date, Change: &pb.Change_ReturnBook{ReturnBook: []byte{book}}}
	}
	run := func(file string, first int, books string) string {
		path := filepath.Join(dir, file)
		log, err := changelog.Open(path, ours)
		require.NoError(t, err)
		for i, book := range []byte(books) {
			log.Append(change(first+i, book))
		}
		require.NoError(t, log.Close())
		return path
	}
	check := func(backup, redone string, listed int, files ...string) {
		t.Helper()
		last := new(pb.Change)
		if backup != "" {
			last = change(len(backup), backup[len(backup)-1])
		}
		plan, err := changelog.Read(ours, &pb.RedoResponse{
			Lives: []*pb.Life{{BeganUnixMs: 5, Changes: last.Serial}}, LastChanges: map[int64]*pb.LastChange{5: {Serial: last.Serial, Time: last.Time}},
		}, files...)
		require.NoError(t, err)
		var books []byte
		for _, c := range plan.Changes {
			books = append(books, c.GetReturnBook()...)
		}
		require.Equal(t, redone, string(books), backup)
		require.Empty(t, plan.Missing)
		require.Len(t, plan.Forked, listed, backup)
	}
	run("ahead", 1, "axyzw")
	ahead, behind, moved := run("ahead", 2, "bc"), run("behind", 1, "abc"), run("moved aside", 1, "axyzw")
	check("ax", "c", 1, behind) // The other logs were lost too, and b is listed all the same.
	for range 2 {
		for _, files := range [][]string{{ahead}, {behind, ahead}, {moved, behind}} {
			check("", "abc", 4, files...)
			check("a", "bc", 4, files...)
			check("ab", "c", 4, files...)
			check("abc", "", 4, files...)
			check("ax", "c", 4, files...) // These are b, y, z and w.
			check("axyzw", "", 2, files...)
		}
		// Nodes that are restored from a backup with the lost changes write those again.
		run("ahead", 2, "xy")
		run("behind", 2, "xy")
	}
}
