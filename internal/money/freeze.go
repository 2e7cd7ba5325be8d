package money

import "io"

// Freeze implements replica.Machine.
func (m *Machine) Freeze() func(io.Writer) error {
	data := m.Snapshot()
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}
