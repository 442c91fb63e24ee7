package flow

// HasJournalOfSecondRelease reports whether the last gateway with storage ran that release. Each gateway writes the journal when it starts.
func HasJournalOfSecondRelease(storage Storage) bool {
	const secondReleaseFormat = 1
	data, _ := storage.ReadBoundFile(journalFileName) // An unreadable file shows nothing.
	return len(data) > 0 && data[0] == secondReleaseFormat
}
