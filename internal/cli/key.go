package cli

import (
	"io"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

type keyCommands struct {
	New  keyNew  `cmd:"" help:"Make a key for a broadcaster or an operator, and print its public half."`
	Show keyShow `cmd:"" help:"Print the public half of a key file."`
}

type keyResult struct {
	File string    `json:"file"`
	Key  proof.Key `json:"key"`
	Role string    `json:"role,omitempty"`
	Name string    `json:"name,omitempty"`
}

func (r keyResult) Print(w io.Writer) {
	lines(w, "File", r.File, "Public key", r.Key, "Role", r.Role, "Name", r.Name)
}

func describeKey(path string, id *identity.Identity) keyResult {
	r := keyResult{File: path, Key: id.Key()}
	if c := id.Certificate; c != nil {
		r.Role, r.Name = c.Role.String(), c.Name
	}
	return r
}

type keyNew struct {
	File string `arg:"" help:"Where to write the key."`
	Output
}

func (c keyNew) Run(w io.Writer) error {
	id := identity.New()
	if err := id.SaveNew(c.File); err != nil {
		return err
	}
	return c.print(w, describeKey(c.File, id))
}

type keyShow struct {
	File string `arg:"" help:"The key file."`
	Output
}

func (c keyShow) Run(w io.Writer) error {
	id, err := identity.Load(c.File)
	if err != nil {
		return err
	}
	return c.print(w, describeKey(c.File, id))
}

// ownerKey returns the public key that was given, or else that of the file, with the file's path.
func ownerKey(given *proof.Key, path string) (proof.Key, string, error) {
	if given != nil {
		return *given, "", nil
	}
	id, err := identity.Keep(path)
	if err != nil {
		return proof.Key{}, "", err
	}
	return id.Key(), path, nil
}
