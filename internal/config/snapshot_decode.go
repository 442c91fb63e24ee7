package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// DecodeSnapshot decodes and validates the result of EncodeSnapshot. It does not retain data.
func DecodeSnapshot(data []byte) (*Config, error) {
	if len(data) > MaxSnapshotSize {
		return nil, fmt.Errorf("snapshot size %d exceeds the maximum of %d bytes", len(data), MaxSnapshotSize)
	}
	decoder := snapshotDecoder{Reader: wire.NewReader(data), builder: newInventoryBuilder(&inventory{})}
	decoded, err := decoder.readConfig()
	if err != nil {
		return nil, fmt.Errorf("invalid configuration snapshot: %w", err)
	}
	return decoded, nil
}

// snapshotDecoder retains its first error, as wire.Reader does. After an error, every list ends.
type snapshotDecoder struct {
	wire.Reader
	builder     *inventoryBuilder
	unconfirmed []*UnconfirmedEdit
	err         error
}

func (d *snapshotDecoder) recordError(err error) { d.err = cmp.Or(d.err, d.Err(), err) }

func (d *snapshotDecoder) readConfig() (_ *Config, err error) {
	if string(d.ReadBytes(len(snapshotMagic))) != snapshotMagic {
		return nil, fmt.Errorf("data does not start with %q", snapshotMagic)
	}
	decoded := &Config{FeatureLevel: FeatureLevel(d.ReadUint8()), Version: d.ReadUint64()}
	if decoded.FeatureLevel == 0 {
		return nil, errors.New("feature level is 0, expected at least 1")
	}
	if err := decoded.FeatureLevel.CheckSupported(); err != nil {
		return nil, err
	}
	copy(decoded.MeshID[:], d.ReadBytes(len(decoded.MeshID)))
	decoded.lastPolicyID = policy.ID(d.ReadUint32())
	policies := readList(d, policy.MaxPolicyCount, func(int) *policy.Policy { return d.readPolicy(decoded.lastPolicyID) })
	d.readInventory()
	if decoded.Version == 0 {
		d.recordError(errors.New("version is 0, expected a positive version"))
	}
	d.recordError(nil)
	if d.err != nil {
		return nil, d.err
	}
	if decoded.Policies, err = policy.AssembleSet(policies, nil); err != nil {
		return nil, err
	}
	if decoded.inventory, err = d.builder.build(); err != nil {
		return nil, err
	}
	if err := decoded.bindApplications(); err != nil {
		return nil, err
	}
	decoded.unconfirmed = d.unconfirmed
	decoded.updateDigest()
	return decoded, nil
}

func (d *snapshotDecoder) readPolicy(lastID policy.ID) *policy.Policy {
	decoded, err := policy.Decode(d.readBytes())
	if err == nil && (decoded.ID == 0 || decoded.ID > lastID) {
		err = fmt.Errorf("policy ID is %d, expected 1 to %d", decoded.ID, lastID)
	}
	d.recordError(err)
	return decoded
}

func (d *snapshotDecoder) readInventory() {
	b := d.builder
	b.regions = readList(d, maxTableSize, func(int) string { return d.readString() })
	readList(d, maxTableSize, func(int) struct{} {
		d.recordError(b.putCarrier(CarrierSpec{Name: d.readString(), Network: d.readString(), Transport: policy.Transport(d.ReadUint8())}))
		return struct{}{}
	})
	b.sites = readList(d, maxSiteCount, d.readSite)
	b.services = readList(d, maxTableSize, d.readService)
	b.replicas = readList(d, ReplicaCount, d.readSiteID)
	b.operators = readList(d, maxTableSize, func(int) OperatorSpec { return OperatorSpec{Name: d.readString(), PublicKey: d.readPublicKey()} })
	b.revokedKeys = readList(d, d.Len()/(2*keySize), func(int) PublicKey { return d.readPublicKey() })
	d.readExtensions()
}

func (d *snapshotDecoder) readSite(index int) *Site {
	name := d.readString()
	if name == "" {
		return nil
	}
	site := &Site{
		ID: mesh.SiteID(index + 1), Name: name, RegionID: RegionID(d.ReadUvarint()), Relay: d.ReadUint8()&flagRelay != 0,
		PublicKey: d.readPublicKey(), Uplinks: readList(d, mesh.MaxUplinks, d.readUplink), Prefixes: d.readPrefixes(),
	}
	site.Region = d.builder.RegionName(site.RegionID)
	if site.Region == "" {
		d.recordError(fmt.Errorf("site %q has unknown region ID %d", name, site.RegionID))
	}
	d.recordError(site.validate())
	return site
}

func (d *snapshotDecoder) readUplink(int) Uplink {
	carrierID := d.readCount(len(d.builder.carriers))
	if carrierID == 0 {
		return Uplink{}
	}
	name, capacity, flags := d.readString(), units.Rate(d.ReadUvarint()), d.ReadUint8()
	return d.builder.newUplink(CarrierID(carrierID), UplinkSpec{
		Name: name, Capacity: capacity, Metered: flags&flagMetered != 0, NAT: flags&flagNAT != 0,
		Endpoint: netip.AddrPortFrom(d.readAddress(), d.ReadUint16()),
	})
}

func (d *snapshotDecoder) readService(index int) *Service {
	name := d.readString()
	if name == "" {
		return nil
	}
	return &Service{
		ID: mesh.ServiceID(index + 1), Name: name, Sites: readList(d, maxSiteCount, d.readSiteID), Prefixes: d.readPrefixes(),
		FailoverDelay: DefaultFailoverDelay,
	}
}

func (d *snapshotDecoder) readPrefixes() []netip.Prefix {
	const minPrefixSize = 6
	return readList(d, d.Len()/minPrefixSize, func(int) netip.Prefix {
		prefix := netip.PrefixFrom(d.readAddress(), int(d.ReadUint8()))
		if !prefix.IsValid() {
			d.recordError(errors.New("prefix has an invalid address or length"))
		}
		return prefix
	})
}

func (d *snapshotDecoder) readAddress() netip.Addr {
	address, _ := netip.AddrFromSlice(d.readBytes())
	return address
}

func (d *snapshotDecoder) readPublicKey() (key PublicKey) {
	copy(key.Exchange[:], d.ReadBytes(keySize))
	copy(key.Signing[:], d.ReadBytes(keySize))
	return key
}

func (d *snapshotDecoder) readSiteID(int) mesh.SiteID { return mesh.SiteID(d.readCount(maxSiteCount)) }

func (d *snapshotDecoder) readBytes() []byte { return d.ReadBytes(d.readCount(d.Len())) }

func (d *snapshotDecoder) readString() string { return string(d.readBytes()) }

// readCount reads a varint. It records an error and returns 0 if the value exceeds maxValue.
func (d *snapshotDecoder) readCount(maxValue int) int {
	value := d.ReadUvarint()
	if value > uint64(maxValue) {
		d.recordError(fmt.Errorf("count or ID %d exceeds the maximum of %d, at %d bytes before the end", value, maxValue, d.Len()))
		return 0
	}
	return int(value)
}

func readList[Element any](d *snapshotDecoder, maxCount int, readElement func(index int) Element) []Element {
	count := d.readCount(min(maxCount, d.Len()))
	if count == 0 {
		return nil
	}
	list := make([]Element, count)
	for index := 0; index < count && d.err == nil; index++ {
		list[index] = readElement(index)
	}
	return list
}
