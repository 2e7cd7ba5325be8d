package report

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/tombola-live/tombola/internal/lab/record"
)

const talliesDir = "tallies"

func resultName(host int) string { return fmt.Sprint("host-", host, ".zip") }

// Reduce packs one host's record into a small file in out: the tally of all its segments, and the events of the run's sample.
func Reduce(dir, out string, host int) error {
	f, err := gather(dir)
	if err != nil {
		return err
	}
	reduced, name := filepath.Join(dir, "reduced"), fmt.Sprint("host-", host)
	w, err := record.Create(reduced, name)
	if err != nil {
		return err
	}
	s := newSieve(f)
	err = record.Read(dir, func(e record.Event) {
		if s.keeps(e) {
			w.Write(e)
		}
	})
	text, _ := json.Marshal(f.tally())
	err = errors.Join(err, w.Close(),
		os.MkdirAll(out, 0o755),
		os.Mkdir(filepath.Join(reduced, talliesDir), 0o755),
		os.WriteFile(filepath.Join(reduced, talliesDir, name+".json"), text, 0o644))
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(out, resultName(host)))
	if err != nil {
		return err
	}
	archive := zip.NewWriter(file)
	return errors.Join(archive.AddFS(os.DirFS(reduced)), archive.Close(), file.Close())
}

// Merge unpacks what the hosts reduced into a run's folder. Only hosts before firstNeeded may be missing.
func Merge(dir, results string, firstNeeded, hosts int) error {
	if _, err := os.Stat(filepath.Join(dir, "events")); err == nil {
		return fmt.Errorf("%s has a record already; merge into a fresh copy of the prepared folder", dir)
	}
	found := map[string]string{}
	err := filepath.WalkDir(results, func(path string, _ fs.DirEntry, err error) error {
		if other, ok := found[filepath.Base(path)]; ok && filepath.Ext(path) == ".zip" {
			return fmt.Errorf("%s and %s are results of one host; keep those of one run", other, path)
		}
		found[filepath.Base(path)] = path
		return err
	})
	for host := firstNeeded; host < hosts && err == nil; host++ {
		if found[resultName(host)] == "" {
			err = fmt.Errorf("there is no %s below %s", resultName(host), results)
		}
	}
	for host := 0; host < hosts && err == nil; host++ {
		if path := found[resultName(host)]; path != "" {
			err = unpack(path, dir)
		}
	}
	return err
}

func unpack(path, dir string) error {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer archive.Close()
	return os.CopyFS(dir, archive)
}

// loadTallies adds up the hosts' tallies. A run on one machine has none, and all of its events instead.
func loadTallies(dir string, f *facts) (*tally, error) {
	entries, err := os.ReadDir(filepath.Join(dir, talliesDir))
	if errors.Is(err, fs.ErrNotExist) {
		return f.tally(), nil
	}
	sum := newTally(f.plan)
	for _, entry := range entries {
		var t tally
		text, err := os.ReadFile(filepath.Join(dir, talliesDir, entry.Name()))
		if err != nil || json.Unmarshal(text, &t) != nil || len(t.Windows) != len(sum.Windows) || len(t.Seconds) != len(sum.Seconds) ||
			!maps.EqualFunc(t.Scopes, sum.Scopes, func(theirs, _ *scopeTally) bool { return theirs != nil }) {
			return nil, errors.Join(fmt.Errorf("the tally %s is not of this run", entry.Name()), err)
		}
		sum.merge(&t)
	}
	return sum, err
}
