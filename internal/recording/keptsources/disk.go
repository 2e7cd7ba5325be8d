package keptsources

import (
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// The disk has a file for each source that waits. Any account may use all of the room while no other needs it. Once it is
// full, the account that has most loses its newest source, so each of N accounts is sure of an Nth.
//
// A source that is dropped leaves a note, which is its file without the video.

const (
	sourceSuffix = ".source"
	// Notes may take a sixteenth as much room again.
	bytesPerNote, leastNotes = 16 * 4096, 1024
	// droppedFor is how long a drop shows in the network's status.
	droppedFor = 10 * time.Minute
	// Of a source that is not among the last rememberedSources to be here, another recorder may send one copy in vain.
	rememberedSources = 1 << 16
)

// A held source is on the disk.
type held struct {
	Header
	// The disk's lock guards the rest. inShare is nil for a note.
	inShare *list.Element
	check   termsCheck
	// calmSince is when the ledger and the store began to show no recording that may yet take it.
	calmSince time.Time
}

// A share is one account's sources, oldest first.
type share struct {
	bytes   int64
	sources list.List
}

// A disk is safe for concurrent use.
type disk struct {
	dir   string
	limit int64

	mu       sync.Mutex
	channels map[recording.Channel]map[proof.KeptEntry]*held
	shares   map[string]*share
	// writing has the files that are on their way. bytes and the shares count those too.
	writing map[string]bool
	notes   int64
	// taken has the last sources whose video is here, or was.
	taken *lru.Cache[sourceKey, struct{}]

	// These change under the lock, and are read without it. A disk that hangs must not silence the recorder's calls to the ledger.
	bytes atomic.Int64
	drops atomic.Pointer[drops]
}

// drops counts the sources that were dropped since the last calm of droppedFor.
type drops struct {
	count uint32
	last  time.Time
}

func openDisk(dir string, limit int64) (*disk, error) {
	d := &disk{dir: dir, limit: limit, channels: map[recording.Channel]map[proof.KeptEntry]*held{}, shares: map[string]*share{}, writing: map[string]bool{}}
	d.taken, _ = lru.New[sourceKey, struct{}](rememberedSources) // Only a size of 0 is refused.
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return d, nil
	}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if source, isMark := strings.CutSuffix(path, confirmedSuffix); isMark && exists(source) {
			continue
		}
		if err := d.load(path); errors.Is(err, errDamaged) { // So is the draft of a write that was cut short.
			slog.Warn("a file among the kept sources cannot be read, and is removed", "file", path)
			_ = os.Remove(path)
		} else if err != nil {
			return nil, err
		}
	}
	return d, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (d *disk) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	h := new(held)
	if h.Header, _, err = readHeader(file); err != nil {
		return err
	} else if path != d.path(h) {
		return errDamaged
	}
	h.check = loadTermsCheck(path)
	if info.Size() > h.headerBytes() {
		d.charge(h, int64(h.Bytes))
	}
	d.insert(h, info.Size() > h.headerBytes())
	return nil
}

func (d *disk) path(h *held) string { return filepath.Join(d.dir, h.fileName()+sourceSuffix) }

func (h *held) headerBytes() int64 { return int64(len(canon.Marshal(&h.Header))) }

// add returns once a source would outlast a power loss. It is safe to repeat.
func (d *disk) add(header Header, data []byte) error {
	h := &held{Header: header}
	fits, err := d.reserve(h)
	switch {
	case errors.Is(err, fs.ErrExist):
		return nil
	case err != nil:
		return err
	case fits:
		if err = d.write(h, data); err == nil {
			d.finishKept(h)
			return nil
		}
		slog.Warn("a kept source could not be written to the disk", "error", err)
	}
	d.finishAsNote(h, fits)
	return ErrNoRoom
}

// reserve reports whether there is room for a source's video. It fails with fs.ErrExist if that is here already.
func (d *disk) reserve(h *held) (fits bool, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch known := d.channels[h.Channel][h.entry()]; {
	case d.writing[h.fileName()]:
		return false, errors.New("the source is still being written")
	case known != nil && known.inShare == nil:
		return false, ErrNoRoom
	case known != nil:
		return false, fs.ErrExist
	}
	d.writing[h.fileName()] = true
	size := int64(h.Bytes)
	for d.bytes.Load()+size > d.limit {
		largest := d.largestShare()
		if largest == nil || largest.bytes <= d.shareOf(h).bytes+size || largest.sources.Len() == 0 {
			return false, nil
		}
		d.dropVideo(largest.sources.Back().Value.(*held))
	}
	d.charge(h, size)
	return true, nil
}

func (d *disk) largestShare() (largest *share) {
	for _, s := range d.shares {
		if largest == nil || s.bytes > largest.bytes {
			largest = s
		}
	}
	return largest
}

// shareOf returns a new one for an account that has no bytes here.
func (d *disk) shareOf(h *held) *share {
	if s := d.shares[h.Channel.Account]; s != nil {
		return s
	}
	return new(share)
}

func (d *disk) charge(h *held, bytes int64) {
	s := d.shareOf(h)
	s.bytes, d.shares[h.Channel.Account] = s.bytes+bytes, s
	if s.bytes == 0 {
		delete(d.shares, h.Channel.Account)
	}
	diskBytes.Set(float64(d.bytes.Add(bytes)))
}

func (d *disk) write(h *held, data []byte) error {
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(d.path(h), append(canon.Marshal(&h.Header), data...), 0o600); err != nil {
		return fmt.Errorf("recorder.dir: %w", err)
	}
	return nil
}

func (d *disk) finishKept(h *held) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.writing, h.fileName())
	d.insert(h, true)
}

// finishAsNote ends the write of a source that is dropped. charged says that room was set aside for it.
func (d *disk) finishAsNote(h *held, charged bool) {
	d.mu.Lock()
	if charged {
		d.charge(h, -int64(h.Bytes))
	}
	d.countDrop()
	noted := d.hasRoomForNote()
	d.mu.Unlock()
	noted = noted && d.write(h, nil) == nil
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.writing, h.fileName()); noted {
		d.insert(h, false)
	}
}

func (d *disk) hasRoomForNote() bool { return d.notes <= max(d.limit/bytesPerNote, leastNotes) }

func (d *disk) insert(h *held, hasVideo bool) {
	if d.channels[h.Channel] == nil {
		d.channels[h.Channel] = map[proof.KeptEntry]*held{}
	}
	if d.channels[h.Channel][h.entry()] = h; hasVideo {
		h.inShare = d.shareOf(h).sources.PushBack(h)
		d.taken.Add(sourceKey{h.Channel, h.entry()}, struct{}{})
	} else {
		d.notes++
	}
}

// dropVideo leaves a source's note, if there is room for that.
func (d *disk) dropVideo(h *held) {
	d.countDrop()
	if !d.hasRoomForNote() || os.Truncate(d.path(h), h.headerBytes()) != nil {
		d.removeLocked(h)
		return
	}
	d.uncount(h)
	d.insert(h, false)
}

func (d *disk) uncount(h *held) {
	if h.inShare == nil {
		d.notes--
		return
	}
	d.shareOf(h).sources.Remove(h.inShare)
	d.charge(h, -int64(h.Bytes))
	h.inShare = nil
}

func (d *disk) countDrop() {
	d.drops.Store(&drops{d.droppedLately() + 1, time.Now()})
	droppedSources.Inc()
}

func (d *disk) droppedLately() uint32 {
	if lately := d.drops.Load(); lately != nil && time.Since(lately.last) <= droppedFor {
		return lately.count
	}
	return 0
}

func (d *disk) usage() (bytes int64, droppedLately uint32) {
	return d.bytes.Load(), d.droppedLately()
}

func (d *disk) remove(h *held) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.removeLocked(h)
}

// removeLocked may leave a file. That is judged again at the next start.
func (d *disk) removeLocked(h *held) {
	if d.channels[h.Channel][h.entry()] != h {
		return
	}
	if delete(d.channels[h.Channel], h.entry()); len(d.channels[h.Channel]) == 0 {
		delete(d.channels, h.Channel)
	}
	d.uncount(h)
	_, _ = os.Remove(d.path(h)), os.Remove(d.path(h)+confirmedSuffix)
}

// read fails with errDamaged for a note.
func (d *disk) read(h *held, network proof.Key) ([]byte, error) {
	file, err := os.Open(d.path(h))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errDamaged
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	_, rest, err := readHeader(file)
	if err != nil {
		return nil, err
	}
	return h.readData(rest, network)
}

// calmFor returns how long a source has waited with no trouble. If there is trouble now, the count begins again.
func (d *disk) calmFor(h *held, calm bool) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !calm {
		h.calmSince = time.Time{}
		return 0
	}
	if h.calmSince.IsZero() {
		h.calmSince = time.Now()
	}
	return time.Since(h.calmSince)
}

// channelsWith returns those that have a wanted source.
func (d *disk) channelsWith(wanted func(*held) bool) (channels []recording.Channel) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for channel, sources := range d.channels {
		for _, h := range sources {
			if wanted(h) {
				channels = append(channels, channel)
				break
			}
		}
	}
	return channels
}

func (d *disk) sourcesOf(channel recording.Channel) []*held {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.channels[channel]))
}
