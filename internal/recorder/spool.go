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
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// The spool has a file for each overdue segment. None is synced: another machine has a copy, and a torn one fails its hashes.
const spoolSuffix = ".segment"

func channelFileName(c recording.Channel) string {
	return fmt.Sprintf("%s.%s.%x", c.Account, c.Name, c.CreationID)
}

func spoolPath(spool string, l *listed) string {
	return filepath.Join(spool, fmt.Sprintf("%s.%d.%d%s", channelFileName(l.channel), l.epoch, l.entry.Position, spoolSuffix))
}

func writeSpooled(spool string, l *listed, blobs map[proof.Hash][]byte) error {
	if err := os.MkdirAll(spool, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(spoolPath(spool, l), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(encodeSegment(file, l, blobs), file.Close()); err != nil {
		removeSpooled(spool, l)
	}
	return err
}

func encodeSegment(w io.Writer, l *listed, blobs map[proof.Hash][]byte) error {
	header := &pb.Spooled{
		Channel: l.channel.Proto(), RestoreEpoch: l.epoch, Entry: l.entry.Proto(), Ladder: playview.LadderProto(l.ladder),
		Listed: uint64(l.at), RecordedSince: uint64(l.recordedSince), FirstExpected: uint64(l.firstExpected), MayPredateRestore: l.mayPredateRestore,
	}
	for _, hash := range l.hashes() {
		header.BlobBytes = append(header.BlobBytes, uint32(len(blobs[hash])))
	}
	_, err := protodelim.MarshalTo(w, header)
	for _, hash := range l.hashes() {
		if err == nil {
			_, err = w.Write(blobs[hash])
		}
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
	info, err := file.Stat()
	if err != nil {
		return l, nil, err
	}
	if l, blobs, err = decodeSegment(file, info.Size(), wantBlobs); err == nil && path != spoolPath(filepath.Dir(path), &l) {
		return l, nil, errDamaged
	}
	return l, blobs, err
}

// decodeSegment undoes encodeSegment. Even without wantBlobs, it finds by the size that the end is missing.
func decodeSegment(encoded io.Reader, size int64, wantBlobs bool) (l listed, blobs map[proof.Hash][]byte, err error) {
	reader, header := bufio.NewReader(encoded), new(pb.Spooled)
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return l, nil, damage(err)
	}
	l = listed{
		channel: recording.ChannelFromProto(header.Channel), epoch: header.RestoreEpoch, entry: playview.EntryOf(header.Entry),
		ladder: playview.LadderOf(header.Ladder), at: playview.Time(header.Listed), recordedSince: playview.Time(header.RecordedSince),
		firstExpected: proof.Position(header.FirstExpected), mayPredateRestore: header.MayPredateRestore,
	}
	wholeSize := int64(protowire.SizeBytes(proto.Size(header)))
	for _, bytes := range header.BlobBytes {
		wholeSize += int64(bytes)
	}
	if size != wholeSize || len(header.BlobBytes) != len(l.hashes()) {
		return l, nil, errDamaged
	}
	if !wantBlobs {
		return l, nil, nil
	}
	blobs = map[proof.Hash][]byte{}
	for i, hash := range l.hashes() {
		blobs[hash] = make([]byte, header.BlobBytes[i])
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
			segments = append(segments, spooledSegment(spool, l))
		case isGone(err):
			slog.Warn("a segment in the spool cannot be read, and is dropped", "file", path, "error", err)
			_ = os.Remove(path)
		default:
			return nil, err
		}
	}
	return segments, nil
}

// spooledSegment returns the segment whose file is in the spool.
func spooledSegment(spool string, l listed) *segment {
	return &segment{listed: l, place: onDisk, since: time.Now().Add(-overdueAfter), fetchNow: func() {}, release: func() { go removeSpooled(spool, &l) }}
}
