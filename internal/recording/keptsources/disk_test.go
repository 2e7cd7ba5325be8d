package keptsources

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

const sourceBytes = 10_000

func addFor(d *disk, account string, position int) error {
	data := bytes.Repeat([]byte{byte(position)}, sourceBytes)
	return d.add(segment{1, proof.Position(position), 1}.header(recording.Channel{Account: account, Name: account}, anyTerms, data), data)
}

// videoOf counts an account's sources that can be read.
func videoOf(d *disk, account string) (count int) {
	for _, h := range d.sourcesOf(recording.Channel{Account: account, Name: account}) {
		if _, err := d.read(h, recordingtest.Network); err == nil {
			count++
		}
	}
	return count
}

func TestNoAccountUsesUpAnothersShareOfTheDisk(t *testing.T) {
	const room = 12
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	d, err := openDisk(dir, room*sourceBytes)
	require.NoError(t, err)
	for position := range room {
		require.NoError(t, addFor(d, "greedy", position), "one account may use all while no other needs it")
	}
	require.ErrorIs(t, addFor(d, "greedy", room), ErrNoRoom)

	sent := map[string]int{"greedy": room + 1}
	for range 40 {
		account := []string{"greedy", "greedy", "modest", "other"}[random.IntN(4)]
		if err := addFor(d, account, sent[account]); sent[account] < room/3 {
			require.NoError(t, err)
		}
		sent[account]++
		if random.IntN(8) == 0 {
			d, err = openDisk(dir, room*sourceBytes)
			require.NoError(t, err)
		}
		var video, onDisk int64
		for account, count := range sent {
			require.GreaterOrEqual(t, videoOf(d, account), min(count, room/3), account)
			require.Len(t, d.sourcesOf(recording.Channel{Account: account, Name: account}), count, "each that is dropped leaves a note")
			video += int64(videoOf(d, account)) * sourceBytes
		}
		for _, file := range filesIn(dir) {
			info, _ := os.Stat(file)
			onDisk += info.Size() / sourceBytes * sourceBytes
		}
		used, _ := d.usage()
		require.Equal(t, []int64{room * sourceBytes, used, used}, []int64{used, video, onDisk})
	}
}

func TestASourceThatComesTwiceIsKeptOnce(t *testing.T) {
	d, err := openDisk(t.TempDir(), sourceBytes)
	require.NoError(t, err)
	require.NoError(t, addFor(d, "acme", 1))
	require.NoError(t, addFor(d, "acme", 1))
	used, dropped := d.usage()
	require.Equal(t, []int{sourceBytes, 0}, []int{int(used), int(dropped)})
}

func TestADiskThatFailsRefusesAndCountsTheSource(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "kept")
	d, err := openDisk(dir, 10*sourceBytes)
	require.NoError(t, err)
	require.NoDirExists(t, dir, "the last release must find nothing new")
	require.NoError(t, os.WriteFile(dir, nil, 0o600))
	require.ErrorIs(t, addFor(d, "acme", 1), ErrNoRoom)
	used, dropped := d.usage()
	require.Equal(t, []int{0, 1}, []int{int(used), int(dropped)})

	require.NoError(t, os.Remove(dir))
	require.NoError(t, addFor(d, "acme", 1))
}

func TestWhatACrashLeavesIsRemovedAtTheStart(t *testing.T) {
	dir := t.TempDir()
	d, err := openDisk(dir, 10*sourceBytes)
	require.NoError(t, err)
	require.NoError(t, addFor(d, "acme", 1))
	sound := filesIn(dir)
	whole, err := os.ReadFile(sound[0])
	require.NoError(t, err)
	for name, data := range map[string][]byte{".draft123": whole, "torn.source": whole[:20], "gone.source.confirmed": nil} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	d, err = openDisk(dir, 10*sourceBytes)
	require.NoError(t, err)
	require.Equal(t, sound, filesIn(dir))
	require.Equal(t, 1, videoOf(d, "acme"))
}

func TestUsageIsKnownWhileTheDiskHangs(t *testing.T) {
	d, err := openDisk(t.TempDir(), sourceBytes)
	require.NoError(t, err)
	require.NoError(t, addFor(d, "acme", 1))
	d.mu.Lock() // As a removal that never returns does.
	defer d.mu.Unlock()
	used, _ := d.usage()
	require.EqualValues(t, sourceBytes, used)
}
