package jsonfile

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func readNumbers(path string) (numbers []int, err error) {
	err = ReadLines(path, func(number int) error {
		numbers = append(numbers, number)
		return nil
	})
	return numbers, err
}

func writeCompressed(t *testing.T, text string) string {
	t.Helper()
	var buffer bytes.Buffer
	compressor, path := gzip.NewWriter(&buffer), filepath.Join(t.TempDir(), "numbers.jsonl.gz")
	_, err := compressor.Write([]byte(text))
	if err := errors.Join(err, compressor.Close(), os.WriteFile(path, buffer.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLinesKeepTheirOrderAcrossTasksAndBatches(t *testing.T) {
	for _, count := range []int{0, 1, linesPerBatch + linesPerTask + 1} {
		expected, path := make([]int, count), filepath.Join(t.TempDir(), "numbers.jsonl.gz")
		for index := range expected {
			expected[index] = index
		}
		if err := WriteLines(path, expected); err != nil {
			t.Fatal(err)
		}
		if actual, err := readNumbers(path); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("read %d numbers with error %v, expected 0 to %d in order", len(actual), err, count-1)
		}
	}
}

func TestReadLinesAcceptsCRLFAndBlankLines(t *testing.T) {
	if actual, err := readNumbers(writeCompressed(t, "1\r\n\r\n 2")); err != nil || !slices.Equal(actual, []int{1, 2}) {
		t.Errorf("read %v with error %v, expected [1 2]", actual, err)
	}
}

func TestReadLinesNamesTheInvalidLine(t *testing.T) {
	for text, expectedError := range map[string]string{
		"1\n\n{}\n": "numbers.jsonl.gz:3: json: cannot unmarshal object",
		"1\n" + strings.Repeat("1", maxLineSize+1): "a line exceeds the limit of 16777216 bytes",
	} {
		if _, err := readNumbers(writeCompressed(t, text)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error %v, expected one that contains %q", err, expectedError)
		}
	}
}
