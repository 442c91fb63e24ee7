package config

import (
	"encoding/binary"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A snapshot is the canonical encoding of a Config. A list is a varint count and its
// elements, a string is a list of bytes, and integers without a size are varints.
//
//	snapshot: "PMCF", feature level (1), version (8), mesh ID (32), last policy ID (4), list of policy JSON strings,
//	          lists of: region name, carrier, site, service, replica site ID, operator, revoked public key; extensions
//	carrier:  name, network name, transport (1)
//	site:     name, and unless it is empty (revoked): region ID, flags (1), public key (64), list of uplink, list of prefix
//	uplink:   carrier ID, and unless it is 0 (vacant): name (empty for the default), capacity, flags (1), address, port (2)
//	service:  name, and unless it is empty (deleted): list of site ID, list of prefix
//	operator: name, public key (64)
//	prefix:   address, length in bits (1)
//	address:  string of 0, 4 or 16 bytes
const (
	snapshotMagic = "PMCF"

	// MaxSnapshotSize is the maximum size of a snapshot in bytes. Apply refuses an edit that would exceed it.
	MaxSnapshotSize = 15 << 20

	flagRelay   = 1 << 0
	flagMetered = 1 << 0
	flagNAT     = 1 << 1
)

// EncodeSnapshot returns the canonical encoding of c.
func (c *Config) EncodeSnapshot() []byte {
	data := appendList(c.appendHeader(nil), c.Policies.All(), func(data []byte, entry *policy.Policy) []byte {
		return appendString(data, entry.Encode())
	})
	return c.appendUnconfirmed(c.appendEncoding(data))
}

func (v *inventory) appendEncoding(data []byte) []byte {
	const typicalSiteSize = 144
	data = append(make([]byte, 0, len(data)+typicalSiteSize*len(v.sites)), data...)
	data = appendList(data, v.regions, appendString)
	data = appendList(data, v.carriers, func(data []byte, entry carrier) []byte {
		return append(appendString(appendString(data, entry.Name), entry.Network), byte(entry.Transport))
	})
	data = appendList(data, v.sites, appendSite)
	data = appendList(data, v.services, appendService)
	data = appendList(data, v.replicas, appendSiteID)
	data = appendList(data, v.operators, func(data []byte, operator OperatorSpec) []byte {
		return operator.PublicKey.appendBytes(appendString(data, operator.Name))
	})
	data = appendList(data, v.revokedKeys, func(data []byte, key PublicKey) []byte { return key.appendBytes(data) })
	return v.appendExtensions(data)
}

func appendSite(data []byte, site *Site) []byte {
	if site == nil {
		return appendString(data, "")
	}
	data = binary.AppendUvarint(appendString(data, site.Name), uint64(site.RegionID))
	data = site.PublicKey.appendBytes(append(data, encodeFlag(site.Relay, flagRelay)))
	return appendList(appendList(data, site.Uplinks, appendUplink), site.Prefixes, appendPrefix)
}

func appendUplink(data []byte, uplink Uplink) []byte {
	data = binary.AppendUvarint(data, uint64(uplink.CarrierID))
	if uplink.IsVacant() {
		return data
	}
	if uplink.Name == uplink.Carrier {
		uplink.Name = ""
	}
	data = binary.AppendUvarint(appendString(data, uplink.Name), uint64(uplink.Capacity))
	data = append(data, encodeFlag(uplink.Metered, flagMetered)|encodeFlag(uplink.NAT, flagNAT))
	return binary.BigEndian.AppendUint16(appendString(data, uplink.Endpoint.Addr().AsSlice()), uplink.Endpoint.Port())
}

func appendService(data []byte, service *Service) []byte {
	if service == nil {
		return appendString(data, "")
	}
	return appendList(appendList(appendString(data, service.Name), service.ListedSites(), appendSiteID), service.Prefixes, appendPrefix)
}

func appendPrefix(data []byte, prefix netip.Prefix) []byte {
	return append(appendString(data, prefix.Addr().AsSlice()), byte(prefix.Bits()))
}

func appendSiteID(data []byte, id mesh.SiteID) []byte { return binary.AppendUvarint(data, uint64(id)) }

func appendString[Text string | []byte](data []byte, text Text) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

func appendList[Element any](data []byte, list []Element, appendElement func([]byte, Element) []byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(list)))
	for _, element := range list {
		data = appendElement(data, element)
	}
	return data
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
