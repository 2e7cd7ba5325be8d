package changelog_test

import (
	"encoding/hex"
	"errors"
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

// appendLine writes a change as a released node did.
func appendLine(t *testing.T, path string, network proof.Key, c *pb.Change) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	c.Network = hex.EncodeToString(network[:8])
	_, err = file.WriteString(changelog.Line(c) + "\n")
	require.NoError(t, errors.Join(err, file.Close()))
}

// write logs the first changes of one life.
func write(t *testing.T, path string, network proof.Key, last uint64) {
	for serial := uint64(1); serial <= last; serial++ {
		appendLine(t, path, network, &pb.Change{LifeUnixMs: 5, Serial: serial, Change: &pb.Change_ReturnBook{ReturnBook: make([]byte, 200)}})
	}
}

func TestAnotherNetworksLinesAreNeitherRepeatsNorRedone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	write(t, path, theirs, 5)
	_, err := changelog.Read(ours, &pb.RedoResponse{}, nil, path)
	require.ErrorContains(t, err, "another network")
	write(t, path, ours, 2)
	plan, err := changelog.Read(ours, &pb.RedoResponse{}, nil, path)
	require.NoError(t, err)
	require.Len(t, plan.Changes, 2)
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
		for i, book := range []byte(books) {
			appendLine(t, path, ours, change(first+i, book))
		}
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
		}, nil, files...)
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
