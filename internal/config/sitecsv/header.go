package sitecsv

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"pathmesh.example/pathmesh/internal/config/fields"
)

// The values of column.field that are not paths in a config.SiteSpec or a config.UplinkSpec.
const (
	fieldSite    = "site"
	fieldUplink  = "uplink"
	fieldIgnored = "notes"
	// fieldSegments lists segments by name, for those in which the site has no prefix.
	fieldSegments = "segments"
)

// fieldsByTitle is keyed by the lower-case letters of a column title.
var fieldsByTitle = map[string]string{
	"site": fieldSite, "name": fieldSite, "sitename": fieldSite, "region": "region", "relay": "relay", "gatewayof": "gateway_of",
	"publickey": "public_key", "prefix": "prefixes", "prefixes": "prefixes",
	"permittedprefix": "permitted_prefixes", "permittedprefixes": "permitted_prefixes", "routepreference": "route_preference",
	"segment": fieldSegments, "segments": fieldSegments,
	"uplink": fieldUplink, "uplinkname": fieldUplink, "carrier": "carrier", "capacity": "capacity",
	"downloadcapacity": "download_capacity", "metered": "metered", "nat": "nat", "endpoint": "endpoint",
	"note": fieldIgnored, "notes": fieldIgnored, "comment": fieldIgnored, "comments": fieldIgnored,
	"remarks": fieldIgnored, "description": fieldIgnored,
}

var (
	uplinkFields   = []string{fieldUplink, "carrier", "capacity", "download_capacity", "metered", "nat", "endpoint"}
	requiredFields = []string{fieldSite, "region", "carrier", "capacity"}

	titleSeparators = strings.NewReplacer(" ", "", "\u00a0", "", "\n", "", "_", "", "-", "", ".", "")
	// titlePattern matches "region", "carrier2", "uplink2carrier" and "capacity(Mbit)".
	titlePattern = regexp.MustCompile(`^([A-Za-z]+)([1-4]?)([A-Za-z]*)(?:\((.+)\))?$`)
)

type column struct {
	title       string
	field       string // empty if the title is unknown
	uplinkIndex int
	unit        string // of a capacity that is a plain number
}

func (c column) isUplinkField() bool { return slices.Contains(uplinkFields, c.field) }

func parseColumn(title string) column {
	compact := titleSeparators.Replace(title)
	if compact == "" || compact[0] == '#' {
		return column{title: title, field: fieldIgnored}
	}
	if name, region, _ := strings.Cut(title, "."); strings.EqualFold(titleSeparators.Replace(name), "routepreferencebyregion") {
		return column{title: title, field: "route_preference_by_region." + strings.ToLower(strings.TrimSpace(region))}
	}
	if field := parseSegmentTitle(title); field != "" {
		return column{title: title, field: field}
	}
	match := titlePattern.FindStringSubmatch(compact)
	if match == nil {
		return column{title: title}
	}
	letters, number := strings.ToLower(match[1]+match[3]), match[2]
	parsed := column{title: title, field: fieldsByTitle[letters], unit: match[4]}
	hasUplinkPrefix := parsed.field == ""
	if hasUplinkPrefix {
		parsed.field = fieldsByTitle[strings.TrimPrefix(letters, fieldUplink)]
	}
	if number != "" {
		parsed.uplinkIndex = int(number[0] - '1')
	}
	if ((hasUplinkPrefix || number != "") && !parsed.isUplinkField()) || (parsed.unit != "" && !strings.HasSuffix(parsed.field, "capacity")) {
		parsed.field = ""
	}
	return parsed
}

// parseSegmentTitle returns the field of a title such as "segments.guest.prefixes", or "".
func parseSegmentTitle(title string) string {
	parts := strings.Split(strings.ToLower(title), ".")
	getField := func(part string) string { return fieldsByTitle[titleSeparators.Replace(part)] }
	if len(parts) != 3 || getField(parts[0]) != fieldSegments || !strings.HasSuffix(getField(parts[2]), "prefixes") {
		return ""
	}
	return fieldSegments + "." + strings.TrimSpace(parts[1]) + "." + getField(parts[2])
}

func countKnownColumns(titles []string) int {
	count := 0
	for _, title := range titles {
		if field := parseColumn(title).field; field != "" && field != fieldIgnored {
			count++
		}
	}
	return count
}

func parseHeader(titles []string) ([]column, error) {
	columns := make([]column, len(titles))
	for index, title := range titles {
		parsed := parseColumn(title)
		isSame := func(other column) bool { return other.field == parsed.field && other.uplinkIndex == parsed.uplinkIndex }
		if parsed.field == "" {
			return nil, fmt.Errorf(
				"unknown column %q, expected site, region, public_key, relay, gateway_of, prefixes, permitted_prefixes, route_preference, "+
					"route_preference_by_region.REGION, segments, segments.SEGMENT.prefixes, segments.SEGMENT.permitted_prefixes, "+
					"%s or notes; start a title with # to ignore its column",
				title, strings.Join(uplinkFields, ", "))
		}
		if parsed.field != fieldIgnored && slices.ContainsFunc(columns[:index], isSame) {
			return nil, fmt.Errorf("column %q appears twice; number the columns of further uplinks, as in carrier_2", title)
		}
		columns[index] = parsed
	}
	for _, field := range requiredFields {
		if !slices.ContainsFunc(columns, func(candidate column) bool { return candidate.field == field }) {
			return nil, fmt.Errorf("required column %q is missing", field)
		}
	}
	return columns, nil
}

// parseCell converts a cell to the text form of its field.
func (c column) parseCell(cell string) fields.Field {
	switch {
	case strings.HasSuffix(c.field, "prefixes") && !strings.HasPrefix(c.field, "route_preference") || c.field == fieldSegments:
		isSeparator := func(r rune) bool { return r == ',' || r == ';' || unicode.IsSpace(r) }
		cell = strings.Join(strings.FieldsFunc(cell, isSeparator), ",")
	case strings.Trim(cell, "0123456789") == "": // "1.000" is ambiguous between locales, so it gets no unit and is rejected
		cell += c.unit
	}
	return fields.Field{Path: c.field, Value: cell}
}

const maxTitleRowCount = 20

// findHeader returns the first row that names two known columns under some delimiter, and a reader at the next row.
func findHeader(text string) (*csv.Reader, []string) {
	for _, delimiter := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		for range maxTitleRowCount {
			if row, err := reader.Read(); err == nil && countKnownColumns(row) >= 2 {
				return reader, row
			}
		}
	}
	return nil, nil
}
