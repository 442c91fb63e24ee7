package store

// RecordFile is a Log without a marker, for state whose loss is safe. Its methods block, and calls must be serialized.
type RecordFile struct {
	storage Storage
	log     *Log
}

// NewRecordFile returns the file called name. Its first write must be a Rewrite.
func NewRecordFile(storage Storage, name string) *RecordFile {
	return &RecordFile{storage: storage, log: &Log{storage: storage, name: name}}
}

// ReadRecords returns no records for a corrupt file.
func (f *RecordFile) ReadRecords() ([][]byte, error) {
	log, records, err := OpenLog(f.storage, f.log.name)
	if err != nil || log.IsCorrupt() {
		return nil, err
	}
	return records, nil
}

// Append durably adds record.
func (f *RecordFile) Append(record []byte) error { return f.log.Append(record) }

// Rewrite atomically and durably replaces all records by record.
func (f *RecordFile) Rewrite(record []byte) error { return f.log.Rewrite(record) }

// Truncate removes all records, even on a full disk. The file then has none until a Rewrite.
func (f *RecordFile) Truncate() error { return f.storage.AppendFile(f.log.name, 0, nil) }
