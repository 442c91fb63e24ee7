package config

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Extensions follow the last list of a snapshot and hold the state that release 0.1 lacks. Each is its
// tag (1) and its content, in ascending order of tags. An extension whose state is the default is omitted, so a version
// that uses none keeps its encoding, its digest and its signatures.
const (
	// extensionFailoverDelays is a list of: service ID, delay in nanoseconds.
	extensionFailoverDelays = 1
	// extensionReadOnlyOperators is a list of operator names.
	extensionReadOnlyOperators = 2
	// extensionRemovedPrefixes and extensionReleasedPrefixes are lists of prefixes.
	extensionRemovedPrefixes  = 3
	extensionReleasedPrefixes = 4
	// extensionDownloadCapacities is a list of: site ID, uplink index (1), rate.
	extensionDownloadCapacities = 5
	// extensionRemovedUplinks is a list of: site ID, uplink index (1), name.
	extensionRemovedUplinks = 6
	// extensionAddressSpace is the two lists of prefixes of an AddressSpaceSpec.
	extensionAddressSpace = 7
	// extensionSiteRouting is a list of: site ID, list of permitted prefix, route preference, list of (region name, route preference).
	extensionSiteRouting = 20
	// extensionSegments is three lists. By segment ID: name, whether it exists (1). Of sites: site ID, list of (segment ID,
	// list of prefix, list of permitted prefix). Of services: service ID, segment ID, list of the segment IDs with which it is shared.
	extensionSegments = 21
	// extensionClusters is a list of: site ID of a further gateway, site ID of the first.
	extensionClusters = 22
	// extensionTokenGenerations is a list of: site ID, token generation.
	extensionTokenGenerations = 30
	// extensionApplications is a JSON list, as a string.
	extensionApplications = 40
	// extensionSettings is a list of: scope, list of (path, value).
	extensionSettings = 50
	// extensionUnconfirmedEdits is a list of JSON strings. It is not part of the inventory, and its tag is the highest.
	extensionUnconfirmedEdits = 255
)

func (v *inventory) appendExtensions(data []byte) []byte {
	var services []*Service
	for service := range v.Services() {
		if service.FailoverDelay != DefaultFailoverDelay {
			services = append(services, service)
		}
	}
	if len(services) > 0 {
		data = appendList(append(data, extensionFailoverDelays), services, func(data []byte, service *Service) []byte {
			return binary.AppendUvarint(binary.AppendUvarint(data, uint64(service.ID)), uint64(service.FailoverDelay))
		})
	}
	var readOnlyNames []string
	for _, operator := range v.operators {
		if operator.ReadOnly {
			readOnlyNames = append(readOnlyNames, operator.Name)
		}
	}
	if len(readOnlyNames) > 0 {
		data = appendList(append(data, extensionReadOnlyOperators), readOnlyNames, appendString)
	}
	data = v.appendRemovedUplinks(v.appendDownloadCapacities(v.appendRemovedPrefixes(data)))
	data = v.appendClusters(v.appendSegments(v.appendSiteRouting(v.appendAddressSpace(data))))
	return v.appendSettings(v.appendApplications(v.appendTokenGenerations(data)))
}

func (v *inventory) appendDownloadCapacities(data []byte) []byte {
	var entries []byte
	var entryCount uint64
	for site := range v.Sites() {
		for index := range site.Uplinks {
			if rate := site.Uplinks[index].DownloadCapacity; rate != 0 {
				entries = binary.AppendUvarint(append(binary.AppendUvarint(entries, uint64(site.ID)), byte(index)), uint64(rate))
				entryCount++
			}
		}
	}
	if entryCount == 0 {
		return data
	}
	return append(binary.AppendUvarint(append(data, extensionDownloadCapacities), entryCount), entries...)
}

func (d *snapshotDecoder) readDownloadCapacity(int) struct{} {
	id, index := mesh.SiteID(d.readCount(len(d.builder.sites))), int(d.ReadUint8())
	rate := units.Rate(min(d.ReadUvarint(), uint64(units.MaxRate)))
	if site := d.builder.Site(id); site != nil && index < len(site.Uplinks) && !site.Uplinks[index].IsVacant() {
		site.Uplinks[index].DownloadCapacity = rate
	} else {
		d.recordError(fmt.Errorf("download capacity of unknown uplink %d of site ID %d", index, id))
	}
	return struct{}{}
}

func (d *snapshotDecoder) readExtensions() {
	for previousTag := uint8(0); d.Len() > 0 && d.err == nil; {
		tag := d.ReadUint8()
		if tag <= previousTag {
			d.recordError(fmt.Errorf("extension tag is %d, expected more than %d", tag, previousTag))
		}
		switch tag {
		case extensionFailoverDelays:
			readList(d, maxTableSize, d.readFailoverDelay)
		case extensionReadOnlyOperators:
			readList(d, len(d.builder.operators), d.readReadOnlyOperator)
		case extensionRemovedPrefixes:
			d.builder.removedPrefixes = d.readMaskedPrefixes()
		case extensionReleasedPrefixes:
			d.builder.releasedPrefixes = d.readMaskedPrefixes()
		case extensionDownloadCapacities:
			readList(d, mesh.MaxUplinks*len(d.builder.sites), d.readDownloadCapacity)
		case extensionRemovedUplinks:
			readList(d, mesh.MaxUplinks*len(d.builder.sites), d.readRemovedUplink)
		case extensionAddressSpace:
			d.readAddressSpace()
		case extensionSiteRouting:
			readList(d, len(d.builder.sites), d.readSiteRouting)
		case extensionSegments:
			d.readSegments()
		case extensionClusters:
			readList(d, len(d.builder.sites), d.readClusterMember)
		case extensionTokenGenerations:
			readList(d, len(d.builder.sites), d.readTokenGeneration)
		case extensionApplications:
			d.readApplications()
		case extensionSettings:
			readList(d, 1+len(d.builder.regions)+len(d.builder.sites), d.readScopedSettings)
		case extensionUnconfirmedEdits:
			d.unconfirmed = readList(d, maxUnconfirmedCount, d.readUnconfirmedEdit)
		default:
			d.recordError(fmt.Errorf("extension tag %d is unknown to this release", tag))
		}
		previousTag = tag
	}
}

func (d *snapshotDecoder) readFailoverDelay(int) struct{} {
	id, delay := mesh.ServiceID(d.readCount(maxTableSize)), time.Duration(min(d.ReadUvarint(), math.MaxInt64))
	if service := d.builder.Service(id); service != nil {
		service.FailoverDelay = delay
	} else {
		d.recordError(fmt.Errorf("failover delay of unknown service ID %d", id))
	}
	return struct{}{}
}

func (d *snapshotDecoder) readReadOnlyOperator(int) struct{} {
	name := d.readString()
	if index := d.builder.findOperator(name); index >= 0 {
		d.builder.operators[index].ReadOnly = true
	} else {
		d.recordError(fmt.Errorf("read-only flag of unknown operator %.128q", name))
	}
	return struct{}{}
}

func (c *Config) appendUnconfirmed(data []byte) []byte {
	if len(c.unconfirmed) == 0 {
		return data
	}
	return appendList(append(data, extensionUnconfirmedEdits), c.unconfirmed, func(data []byte, edit *UnconfirmedEdit) []byte {
		return appendString(data, edit.encoded)
	})
}

func (d *snapshotDecoder) readUnconfirmedEdit(int) *UnconfirmedEdit {
	edit := &UnconfirmedEdit{encoded: bytes.Clone(d.ReadBytes(d.readCount(maxUnconfirmedSize)))}
	d.recordError(json.Unmarshal(edit.encoded, edit))
	return edit
}
