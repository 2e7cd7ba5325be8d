package api

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
)

// This file has what follows from one token making another: a token holds only while its maker does.

// maxMakers bounds the chain of makers above a token, each of which is read at every request.
const maxMakers = 8

// countMakers returns the length of a token's chain of makers, or fs.ErrNotExist if one of them is revoked.
// Asking at each request covers a token that was made during a revocation, and a revocation that crashed halfway.
func (t Tokens) countMakers(file tokenFile) (count int, err error) {
	for ; file.Maker != "" && count <= maxMakers; count++ {
		makerID := file.MakerID
		if file, err = t.read(file.Maker); err != nil {
			return 0, err
		}
		if file.ID != makerID {
			return 0, fs.ErrNotExist // Another token has taken the name.
		}
	}
	return count, nil
}

// readValid is like read, but a token that lost a maker does not exist.
func (t Tokens) readValid(name string) (tokenFile, error) {
	file, err := t.read(name)
	if err == nil {
		file.makers, err = t.countMakers(file)
	}
	return file, err
}

// Revoke takes effect from the next request, for this token and all that descend from it. It returns their names.
func (t Tokens) Revoke(name string) (descendants []string, err error) {
	if err := money.CheckName("token", name); err != nil {
		return nil, err
	}
	if err := t.locked(func() error { return t.remove(name) }); errors.Is(err, fs.ErrNotExist) {
		return nil, errNoToken(name)
	} else if err != nil {
		return nil, err
	}
	names, err := t.names()
	if err != nil {
		return nil, err
	}
	descendants = []string{}
	for _, other := range names {
		file, err := t.read(other)
		if err != nil {
			continue // A damaged file opens nothing.
		}
		if _, err := t.countMakers(file); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := t.remove(other); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		descendants = append(descendants, other)
	}
	return descendants, nil
}

func (t Tokens) remove(name string) error { return durable.Remove(t.path(name)) }

// removeOrphan frees the name of a token that was made while its maker was being revoked. If that fails, the name stays taken.
func (t Tokens) removeOrphan(name string) {
	_ = t.locked(func() error {
		file, err := t.read(name)
		if err != nil {
			return err
		}
		if _, err := t.countMakers(file); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return t.remove(name)
	})
}

func errNoToken(name string) error { return money.Refuse(money.Unknown, "there is no token %q", name) }

// Rotate gives a token a new secret, and refuses the old one. The tokens that it made stay.
func (t Tokens) Rotate(name string) (token Token, err error) {
	err = t.locked(func() error {
		file, err := t.readValid(name)
		if err != nil {
			return err
		}
		if file.Account != "" {
			return money.Refuse(money.Invalid, "token %q is for one account, and has made no others; revoke it, and create it again", name)
		}
		token, err = t.save(file, func(path string, text []byte) error { return durable.WriteFile(path, text, 0o600) })
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return Token{}, errNoToken(name)
	}
	return token, err
}

// locked keeps a rotation from writing back a file that another process has just revoked.
func (t Tokens) locked(change func() error) error {
	folder, err := os.Open(string(t))
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	return change()
}
