package legacy

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The files in which release 0.3 keeps its connections are arrays of records in big-endian order.
const (
	// connectionFileName is a log of the established TCP connections. A record without an initiator ends one.
	connectionFileName = "connections.bin"
	// initiatorFileName has the other connections, and free slots without an initiator. A copy in the runtime directory misses no change.
	initiatorFileName = "initiators.bin"
	// deniedFileName has the flows that an edit has cut off.
	deniedFileName = "denied-flows.bin"

	// maxFileRecordCount exceeds what release 0.3 writes to one file.
	maxFileRecordCount = 1 << 22
)

// flowFileNames hold only what the remote sites had not acknowledged: placements, moves and closes. An upgrade loses those like a reboot.
var flowFileNames = []string{
	"flows.log", "flows.log.sequence.marker", "flows-runtime.log", "flows-runtime.log.sequence.marker",
	"flows.summary", "flows.marker", "moves.journal", "moves.marker",
}

type connectionRecord struct {
	Tuple     wire.FlowTuple // that the local host sends
	Initiator mesh.SiteID
}

type initiatorRecord struct {
	Connection  connectionRecord
	ServiceSite mesh.SiteID // the remote site if several have the remote address, or 0
}

// Files is the state of flows and connections that a process of release 0.3 has left.
type Files struct {
	dataDirectory, runtimeDirectory string
}

// FindFiles returns nil unless the last process with these directories was one of release 0.3 or earlier.
func FindFiles(dataDirectory, runtimeDirectory string) *Files {
	files := &Files{dataDirectory, runtimeDirectory}
	if !slices.ContainsFunc(files.listPaths(), fileExists) {
		return nil
	}
	return files
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (f *Files) listPaths() (paths []string) {
	for _, name := range append([]string{connectionFileName, initiatorFileName, deniedFileName}, flowFileNames...) {
		paths = append(paths, filepath.Join(f.runtimeDirectory, name), filepath.Join(f.dataDirectory, name))
	}
	return paths
}

// HasAllConnections reports whether the machine has not rebooted since that process, so that the files lack no connection. f may be nil.
func (f *Files) HasAllConnections() bool {
	return f != nil && fileExists(filepath.Join(f.runtimeDirectory, initiatorFileName))
}

// ImportConnections adds the connections to the table of site, and returns their number. After an error it adds those that it has read.
func (f *Files) ImportConnections(now mesh.Time, site mesh.SiteID, table *conntrack.Table) (importedCount int, _ error) {
	initiators, initiatorErr := readRecords[initiatorRecord](filepath.Join(f.runtimeDirectory, initiatorFileName))
	if len(initiators) == 0 || initiatorErr != nil {
		initiators, initiatorErr = readRecords[initiatorRecord](filepath.Join(f.dataDirectory, initiatorFileName))
	}
	connections, connectionErr := readRecords[connectionRecord](filepath.Join(f.dataDirectory, connectionFileName))
	denied, deniedErr := readRecords[connectionRecord](filepath.Join(f.dataDirectory, deniedFileName))

	records := make(map[wire.FlowTuple]initiatorRecord)
	for _, record := range connections {
		records[record.Tuple] = initiatorRecord{Connection: record}
	}
	for _, record := range initiators {
		if record.Connection.Initiator != 0 {
			records[record.Connection.Tuple] = record
		}
	}
	for _, record := range denied {
		records[record.Tuple] = initiatorRecord{record, records[record.Tuple].ServiceSite}
	}

	var roomErr error
	for tuple, record := range records {
		initiator, remoteSite := mesh.InitiatorRemote, cmp.Or(record.ServiceSite, record.Connection.Initiator)
		if record.Connection.Initiator == site {
			initiator, remoteSite = mesh.InitiatorLocal, record.ServiceSite
		}
		switch {
		case record.Connection.Initiator == 0:
		case table.ImportConnection(now, decodeTuple(tuple), initiator, remoteSite):
			importedCount++
		default:
			roomErr = errors.New("the connection table is full")
		}
	}
	return importedCount, errors.Join(initiatorErr, connectionErr, deniedErr, roomErr)
}

// Delete removes the files, so that no later start takes them for current.
func (f *Files) Delete() (err error) {
	for _, path := range slices.DeleteFunc(f.listPaths(), func(path string) bool { return !fileExists(path) }) {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// readRecords returns the records before any error, and none if there is no file at path.
func readRecords[Record any](path string) (records []Record, _ error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	for reader := bufio.NewReader(file); len(records) < maxFileRecordCount; {
		var record Record
		if err := binary.Read(reader, binary.BigEndian, &record); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return records, fmt.Errorf("record %d of %s: %w", len(records), path, err)
		}
		records = append(records, record)
	}
	return records, nil
}
