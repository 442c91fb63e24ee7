package jsonfile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/klauspost/compress/gzip"

	"pathmesh.example/pathmesh/internal/lab/parallel"
)

const (
	// maxLineSize is the size limit of one record.
	maxLineSize = 16 << 20

	linesPerTask  = 8192
	linesPerBatch = 32 * linesPerTask
)

// WriteLines writes a gzip file with one line for each record. It compresses
// chunks in parallel as separate gzip members, which every reader concatenates.
func WriteLines[Record any](path string, records []Record) error {
	type member struct {
		data []byte
		err  error
	}
	encodeMember := func(chunk []Record) member {
		var buffer bytes.Buffer
		compressor := gzip.NewWriter(&buffer)
		encoder := json.NewEncoder(compressor)
		for index := range chunk {
			if err := encoder.Encode(&chunk[index]); err != nil {
				return member{err: err}
			}
		}
		err := compressor.Close()
		return member{data: buffer.Bytes(), err: err}
	}
	members := parallel.MapChunks(records, linesPerTask, encodeMember)
	if len(members) == 0 {
		members = append(members, encodeMember(nil))
	}
	var data []byte
	for _, member := range members {
		if member.err != nil {
			return fmt.Errorf("encode %s: %w", path, member.err)
		}
		data = append(data, member.data...)
	}
	return os.WriteFile(path, data, 0o644)
}

// ReadLines decodes the lines of a gzip file in parallel and passes the records to add in file order. It skips blank lines.
func ReadLines[Record any](path string, add func(Record) error) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s: read gzip header: %w", path, err)
	}
	scanner := bufio.NewScanner(decompressor)
	scanner.Buffer(nil, maxLineSize)
	var batch []numberedLine
	for number := 1; scanner.Scan(); number++ {
		if text := bytes.TrimSpace(scanner.Bytes()); len(text) > 0 {
			batch = append(batch, numberedLine{number: number, text: bytes.Clone(text)})
		}
		if len(batch) == linesPerBatch {
			if err := decodeLines(path, batch, add); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("read %s: a line exceeds the limit of %d bytes", path, maxLineSize)
	} else if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return decodeLines(path, batch, add)
}

type numberedLine struct {
	number int
	text   []byte
}

func decodeLines[Record any](path string, lines []numberedLine, add func(Record) error) error {
	type result struct {
		record Record
		err    error
	}
	chunks := parallel.MapChunks(lines, linesPerTask, func(chunk []numberedLine) []result {
		results := make([]result, len(chunk))
		for index, line := range chunk {
			results[index].err = json.Unmarshal(line.text, &results[index].record)
		}
		return results
	})
	for index, line := range lines {
		result := chunks[index/linesPerTask][index%linesPerTask]
		if result.err == nil {
			result.err = add(result.record)
		}
		if result.err != nil {
			return fmt.Errorf("%s:%d: %w", path, line.number, result.err)
		}
	}
	return nil
}
