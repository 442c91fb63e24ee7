package config

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Extensions follow the last list of a snapshot and hold the state that the first release of format 1 lacks. Each is its
// tag (1) and its content, in ascending order of tags. An extension whose state is the default is omitted, so a version
// that uses none keeps its encoding, its digest and its signatures.
const (
	// extensionFailoverDelays is a list of: service ID, delay in nanoseconds.
	extensionFailoverDelays = 1
	// extensionReadOnlyOperators is a list of operator names.
	extensionReadOnlyOperators = 2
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
	return data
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
