// Package sitecsv reads sites from a CSV file as a spreadsheet saves it.
//
// A row holds the columns of one site and of one or more of its uplinks. A
// site with several uplinks either takes several rows or uses numbered columns.
package sitecsv

import (
	"errors"
	"fmt"
	"strings"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// Site is a site and the line at which it starts. Its values are parsed, but not validated against an inventory.
type Site struct {
	config.SiteSpec
	Line int
	// Changes holds the non-empty cells, including those with a default value such as "false".
	Changes []fields.Field

	uplinkLines []int // by index in Uplinks
}

// LocateError rewrites an error from the validation of s, which came from the file with fileName, to name the line and the column.
func (s *Site) LocateError(fileName string, err error) error {
	line := s.Line
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); ok {
		for index, uplinkLine := range s.uplinkLines {
			if strings.Contains(fieldError.Path, yamlfile.IndexPath("uplinks", index)) {
				line = uplinkLine
			}
		}
		err = &yamlfile.FieldError{Path: fieldError.Path[strings.LastIndex(fieldError.Path, ".")+1:], Err: fieldError.Err}
	}
	return fmt.Errorf("%s:%d: %w", fileName, line, err)
}

// Load reads the file at path and parses it as Parse does.
func Load(path string) ([]Site, error) {
	data, err := limitedfile.Read(path, yamlfile.MaxFileSize)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse returns the sites in data in order of first appearance. An error names the file, the line and the column.
func Parse(name string, data []byte) ([]Site, error) {
	text, _, err := transform.Bytes(transform.Chain(textunicode.BOMOverride(textunicode.UTF8.NewDecoder()), norm.NFC), data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	reader, header := findHeader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	if reader == nil {
		return nil, fmt.Errorf("%s: no header in the first %d rows, expected the columns site, region, public_key, carrier and capacity",
			name, maxTitleRowCount)
	}
	parser := parser{indexByName: map[string]int{}, currentIndex: -1}
	parser.line, _ = reader.FieldPos(0)
	if parser.columns, err = parseHeader(header); err == nil {
		err = parser.readRows(reader)
	}
	if err != nil {
		return nil, fmt.Errorf("%s:%d: %w", name, parser.line, err)
	}
	return parser.sites, nil
}
