package config

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// appendAddressing appends all that decides how s is reached: its key, and each uplink's index, name, network, endpoint and NAT.
// The name counts, because the gateway's settings bind an uplink by it.
func (s *Site) appendAddressing(data []byte) []byte {
	data = s.PublicKey.appendBytes(data)
	for index, uplink := range s.Uplinks {
		if !uplink.IsVacant() {
			data = fmt.Appendf(data, "%d %q %d %v %t\n", index, uplink.Name, uplink.NetworkID, uplink.Endpoint, uplink.NAT)
		}
	}
	return data
}

// HasSameAddressing reports whether other, which is s in another version or nil, is reached in the same way as s.
func (s *Site) HasSameAddressing(other *Site) bool {
	return other != nil && (s == other || slices.Equal(s.appendAddressing(nil), other.appendAddressing(nil)))
}

// KeepsUplink reports whether the uplink at index is reached as in previous, apart from its endpoint and the end of its NAT,
// and no other change of s can keep the gateway from binding it.
// A new uplink can, through the settings under its name, and so can one that takes the same endpoint.
func (s *Site) KeepsUplink(previous *Site, index mesh.UplinkIndex) bool {
	before, after := previous.Uplink(index), s.Uplink(index)
	if before == nil || after == nil || s.PublicKey != previous.PublicKey || before.NetworkID != after.NetworkID || !before.NAT && after.NAT {
		return false
	}
	previousNames := previous.listLastUplinkNames()
	for otherIndex, other := range s.Uplinks {
		if other.IsVacant() {
			continue
		}
		if otherIndex >= len(previousNames) || other.Name != previousNames[otherIndex] {
			return false
		}
		if otherIndex != int(index) && other.Endpoint.IsValid() && other.Endpoint == after.Endpoint &&
			other.Endpoint != previous.Uplinks[otherIndex].Endpoint {
			return false
		}
	}
	return true
}

// ListReaddressedReplicas returns the replicas that next reaches in another way than c.
func (c *Config) ListReaddressedReplicas(next *Config) []mesh.SiteID {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(id mesh.SiteID) bool { return c.Site(id).HasSameAddressing(next.Site(id)) })
}

// HubDigest returns a hash of all that decides how the replicas reach each other: which sites are
// relays, and the addressing and the regions of those and of the replicas. Replicas compare it, so it is part of the protocol.
func (v *inventory) HubDigest() uint64 {
	var data []byte
	for _, id := range slices.Concat(v.replicas, v.relays) {
		data = v.Site(id).appendAddressing(binary.BigEndian.AppendUint32(data, uint32(id)))
		data = binary.BigEndian.AppendUint16(data, uint16(v.Site(id).RegionID)) // selects the home relays
	}
	digest := sha256.Sum256(data)
	return binary.BigEndian.Uint64(digest[:])
}
