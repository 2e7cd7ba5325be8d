package recorder

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// The spool has a file for each overdue segment. None is synced: another machine has a copy, and a torn one fails its hashes.
const spoolSuffix = ".segment"

func spoolPath(spool string, l *listed) string {
	c := l.channel
	return filepath.Join(spool, fmt.Sprintf("%s.%s.%x.%d.%d%s", c.Account, c.Name, c.CreationID, l.epoch, l.entry.Position, spoolSuffix))
}

func writeSpooled(spool string, l *listed, blobs map[proof.Hash][]byte) error {
	header := &pb.Spooled{
		Channel: l.channel.Proto(), RestoreEpoch: l.epoch, Entry: playlist.EntryProto(&l.entry), Ladder: playlist.LadderProto(l.ladder),
		Listed: uint64(l.at), RecordedSince: uint64(l.recordedSince), FirstExpected: uint64(l.firstExpected), MayPredateRestore: l.mayPredateRestore,
	}
	for _, hash := range l.hashes() {
		header.BlobBytes = append(header.BlobBytes, uint32(len(blobs[hash])))
	}
	if err := os.MkdirAll(spool, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(spoolPath(spool, l), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = protodelim.MarshalTo(file, header)
	for _, hash := range l.hashes() {
		if err == nil {
			_, err = file.Write(blobs[hash])
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		removeSpooled(spool, l)
	}
	return err
}

// removeSpooled may fail. A file that stays is found to be stored at the next start.
func removeSpooled(spool string, l *listed) { _ = os.Remove(spoolPath(spool, l)) }

// readSpooled reads a file's header, and with wantBlobs its blobs too.
func readSpooled(path string, wantBlobs bool) (l listed, blobs map[proof.Hash][]byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return l, nil, err
	}
	defer file.Close()
	reader, header := bufio.NewReader(file), new(pb.Spooled)
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return l, nil, damage(err)
	}
	l = listed{
		channel: recording.ChannelFromProto(header.Channel), epoch: header.RestoreEpoch, entry: playlist.EntryOf(header.Entry),
		ladder: playlist.LadderOf(header.Ladder), at: playlist.Time(header.Listed), recordedSince: playlist.Time(header.RecordedSince),
		firstExpected: proof.Position(header.FirstExpected), mayPredateRestore: header.MayPredateRestore,
	}
	if path != spoolPath(filepath.Dir(path), &l) || len(header.BlobBytes) != len(l.hashes()) {
		return l, nil, errDamaged
	}
	if !wantBlobs {
		return l, nil, nil
	}
	blobs = map[proof.Hash][]byte{}
	for i, hash := range l.hashes() {
		blobs[hash] = make([]byte, min(header.BlobBytes[i], maxPackBytes))
		if _, err := io.ReadFull(reader, blobs[hash]); err != nil {
			return l, nil, damage(err)
		} else if proof.Sum(blobs[hash]) != hash {
			return l, nil, errDamaged
		}
	}
	return l, blobs, nil
}

var errDamaged = errors.New("the file is damaged")

func damage(cause error) error { return fmt.Errorf("%w: %w", errDamaged, cause) }

// isGone reports whether reading a spooled file again cannot help, as it can after a shortage of file descriptors.
func isGone(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// readSpool returns what an earlier run left.
func readSpool(spool string) (segments []*segment, err error) {
	if err := os.MkdirAll(spool, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(spool)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), spoolSuffix) {
			continue
		}
		path := filepath.Join(spool, file.Name())
		switch l, _, err := readSpooled(path, false); {
		case err == nil:
			segments = append(segments, &segment{
				listed: l, place: onDisk, since: time.Now().Add(-overdueAfter), fetchNow: func() {}, release: func() { go removeSpooled(spool, &l) },
			})
		case isGone(err):
			slog.Warn("a segment in the spool cannot be read, and is dropped", "file", path, "error", err)
			_ = os.Remove(path)
		default:
			return nil, err
		}
	}
	return segments, nil
}
