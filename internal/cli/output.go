package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// printResult prints message as indented JSON under --json, and otherwise the text that writeText produces.
func (o *globalOptions) printResult(command *cobra.Command, message proto.Message, writeText func(output *textOutput)) error {
	return o.printMessage(command.OutOrStdout(), message, "  ", writeText)
}

// printStreamItem is printResult for one item of a stream: its JSON takes a single line.
func (o *globalOptions) printStreamItem(command *cobra.Command, message proto.Message, writeText func(output *textOutput)) error {
	return o.printMessage(command.OutOrStdout(), message, "", writeText)
}

func (o *globalOptions) printMessage(writer io.Writer, message proto.Message, jsonIndent string, writeText func(output *textOutput)) error {
	if !o.jsonOutput {
		output := textOutput{writer: tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)}
		writeText(&output)
		return output.writer.Flush()
	}
	encoded, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode JSON output: %w", err)
	}
	// protojson randomizes its whitespace, so encoding/json formats the result.
	return writeJSON(writer, json.RawMessage(encoded), jsonIndent)
}

// printValue is printResult for a value in the form of a configuration file.
func printValue[T any](command *cobra.Command, options *globalOptions, value T, writeText func(*textOutput)) error {
	if !options.jsonOutput {
		return options.printResult(command, nil, writeText)
	}
	return writeJSON(command.OutOrStdout(), value, "  ")
}

// printDocument prints value as JSON under --json, and otherwise as YAML.
func printDocument[T any](command *cobra.Command, options *globalOptions, value T) error {
	if options.jsonOutput {
		return printValue(command, options, value, nil)
	}
	encoded, err := yamlfile.Encode(value)
	if err == nil {
		_, err = command.OutOrStdout().Write(encoded)
	}
	return err
}

func writeJSON[T any](writer io.Writer, value T, indent string) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", indent)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// textOutput writes lines and tables. Consecutive rows form one table with
// aligned columns. Control characters are escaped, so that text from the
// configuration cannot send commands to the operator's terminal.
type textOutput struct {
	writer *tabwriter.Writer
}

// writeRow writes a table row. An empty cell is printed as "-".
func (t *textOutput) writeRow(cells ...string) {
	escapedCells := make([]string, len(cells))
	for index, cell := range cells {
		escapedCells[index] = escapeControlCharacters(cmp.Or(cell, "-"))
	}
	fmt.Fprintln(t.writer, strings.Join(escapedCells, "\t"))
}

// writeLinef writes one line and ends the current table.
func (t *textOutput) writeLinef(format string, arguments ...any) {
	fmt.Fprintln(t.writer, escapeControlCharacters(fmt.Sprintf(format, arguments...)))
}

func escapeControlCharacters(text string) string {
	if !strings.ContainsFunc(text, unicode.IsControl) {
		return text
	}
	return strconv.Quote(text)
}
