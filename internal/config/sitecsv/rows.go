package sitecsv

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

type parser struct {
	columns      []column
	sites        []Site
	indexByName  map[string]int // by folded name
	currentIndex int            // of the site of the previous row, or -1
	line         int
}

func (p *parser) readRows(reader *csv.Reader) error {
	for {
		cells, err := reader.Read()
		if syntaxError, ok := errors.AsType[*csv.ParseError](err); ok {
			p.line = syntaxError.StartLine
			return syntaxError.Err
		}
		if errors.Is(err, io.EOF) {
			break
		}
		p.line, _ = reader.FieldPos(0)
		if err := p.addRow(cells); err != nil {
			return err
		}
	}
	if len(p.sites) == 0 {
		return errors.New("the header is followed by no site")
	}
	return nil
}

// row holds the non-empty cells of one row.
type row struct {
	siteName     string
	siteFields   []fields.Field
	uplinkNames  [mesh.MaxUplinks]string
	uplinkFields [mesh.MaxUplinks][]fields.Field
}

func (p *parser) addRow(cells []string) error {
	isRepeatedHeader := slices.EqualFunc(cells, p.columns, func(cell string, column column) bool { return cell == column.title })
	if isRepeatedHeader || strings.TrimSpace(strings.Join(cells, "")) == "" {
		return nil
	}
	values, err := p.splitRow(cells)
	if err != nil {
		return err
	}
	site, err := p.selectSite(values.siteName)
	if err != nil {
		return err
	}
	return cmp.Or(site.mergeFields(values.siteFields), site.addUplinks(&values, p.line))
}

func (p *parser) splitRow(cells []string) (values row, err error) {
	for index, cell := range cells {
		cell = strings.TrimSpace(cell)
		if cell == "" {
			continue
		}
		if index >= len(p.columns) || strings.TrimSpace(p.columns[index].title) == "" {
			return values, fmt.Errorf("column %d has a value and no header; quote a value that contains the delimiter", index+1)
		}
		column := p.columns[index]
		if column.field == fieldIgnored {
			continue
		}
		switch {
		case strings.ContainsRune(cell, unicode.ReplacementChar):
			return values, fmt.Errorf("%s: %q is not valid UTF-8; save the file as CSV UTF-8", column.title, cell)
		case column.field == fieldSite:
			values.siteName = cell
		case column.field == fieldUplink:
			values.uplinkNames[column.uplinkIndex] = cell
		case column.field == fieldSegments:
			for _, name := range fields.SplitList(column.parseCell(cell).Value) {
				if !config.IsDefaultSegmentName(name) {
					values.siteFields = append(values.siteFields, fields.Field{Path: fieldSegments + "." + strings.ToLower(name), Value: "{}"})
				}
			}
		case column.isUplinkField():
			values.uplinkFields[column.uplinkIndex] = append(values.uplinkFields[column.uplinkIndex], column.parseCell(cell))
		default:
			values.siteFields = append(values.siteFields, column.parseCell(cell))
		}
	}
	return values, nil
}

// selectSite returns the site that a row describes. An empty name, as under a merged cell, continues the previous row's site.
func (p *parser) selectSite(name string) (*Site, error) {
	if index, exists := p.indexByName[policy.FoldName(name)]; exists {
		p.currentIndex = index
	} else if name != "" {
		p.currentIndex, p.indexByName[policy.FoldName(name)] = len(p.sites), len(p.sites)
		p.sites = append(p.sites, Site{SiteSpec: config.SiteSpec{Name: name}, Line: p.line})
	}
	if p.currentIndex < 0 {
		return nil, errors.New("site: a name is required")
	}
	return &p.sites[p.currentIndex], nil
}

// mergeFields sets fields of s. A field that an earlier row of the site set must have the same value.
func (s *Site) mergeFields(changes []fields.Field) error {
	for _, change := range changes {
		previous := s.SiteSpec
		s.RoutePreferenceByRegion, s.Segments = maps.Clone(s.RoutePreferenceByRegion), maps.Clone(s.Segments) // Apply modifies a map in place.
		if err := fields.Apply(&s.SiteSpec, []fields.Field{change}); err != nil {
			return err
		}
		isUnchanged := strings.EqualFold(s.Region, previous.Region) && s.Relay == previous.Relay && strings.EqualFold(s.GatewayOf, previous.GatewayOf) &&
			s.PublicKey == previous.PublicKey && slices.Equal(s.Prefixes, previous.Prefixes) &&
			slices.Equal(s.PermittedPrefixes, previous.PermittedPrefixes) && s.RoutePreference == previous.RoutePreference &&
			maps.Equal(s.RoutePreferenceByRegion, previous.RoutePreferenceByRegion) && reflect.DeepEqual(s.Segments, previous.Segments)
		switch {
		case !slices.ContainsFunc(s.Changes, func(other fields.Field) bool { return other.Path == change.Path }):
			s.Changes = append(s.Changes, change)
		case isUnchanged:
			s.SiteSpec = previous
		default:
			return fmt.Errorf("%s: %q contradicts an earlier row of site %q, which starts at line %d", change.Path, change.Value, s.Name, s.Line)
		}
	}
	return nil
}

func (s *Site) addUplinks(values *row, line int) error {
	for index, changes := range values.uplinkFields {
		uplink := config.UplinkSpec{Name: values.uplinkNames[index]}
		if err := fields.Apply(&uplink, changes); err != nil {
			return err
		}
		switch {
		case uplink == config.UplinkSpec{}:
			continue
		case uplink.Carrier == "" || uplink.Capacity == 0:
			return fmt.Errorf("an uplink of site %q lacks its carrier or its capacity", s.Name)
		case len(s.Uplinks) == mesh.MaxUplinks:
			return fmt.Errorf("site %q has more than %d uplinks", s.Name, mesh.MaxUplinks)
		}
		uplink.Name = cmp.Or(uplink.Name, config.GetDefaultUplinkName(uplink.Carrier))
		if slices.ContainsFunc(s.Uplinks, func(other config.UplinkSpec) bool { return strings.EqualFold(other.Name, uplink.Name) }) {
			return fmt.Errorf("site %q has uplink %q twice; name two uplinks of one carrier in an uplink column", s.Name, uplink.Name)
		}
		s.Uplinks, s.uplinkLines = append(s.Uplinks, uplink), append(s.uplinkLines, line)
		for _, change := range changes {
			s.Changes = append(s.Changes, fields.Field{Path: "uplinks." + uplink.Name + "." + change.Path, Value: change.Value})
		}
	}
	return nil
}
