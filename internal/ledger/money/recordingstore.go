package money

import (
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

const maxStoreLocations, maxStoreTextBytes = 1000, 4096

// RecordingStore returns the network's, or nil. It must not be changed.
func (m *Machine) RecordingStore() *moneyv1.RecordingStore {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.catalog.recordingStore
}

// WouldNoteStore reports whether a recorder's store would add to the record.
func (m *Machine) WouldNoteStore(id, location string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.catalog.wouldNoteStore(id, location)
}

func (s *catalog) wouldNoteStore(id, location string) bool {
	known := s.recordingStore
	switch {
	case s.format < version7, id == "", len(id)+len(location) > maxStoreTextBytes:
		return false
	case known == nil:
		return true
	}
	return known.Id == id && len(known.Locations) < maxStoreLocations && !slices.Contains(known.Locations, location)
}

// noteRecordingStore never changes the ID, so that no recorder can take an empty folder or bucket for the network's store.
func (s *catalog) noteRecordingStore(told *moneyv1.RecordingStore) error {
	for _, location := range told.Locations {
		if !s.wouldNoteStore(told.Id, location) {
			return Refuse(Unmet, "the ledger has no use for this location of a store")
		}
		s.recordingStore = &moneyv1.RecordingStore{Id: told.Id, Locations: append(slices.Clone(s.recordingStore.GetLocations()), location)}
	}
	return nil
}
