package scenario

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Topology is the underlay and its sites, with the scale already applied.
// Fields named Region, Carrier and Network are indexes into the slices of that name.
type Topology struct {
	Regions    []Region
	Networks   []string
	Carriers   []Carrier
	Trunks     []Trunk // one per region and carrier; see TrunkIndex
	Peerings   []Peering
	Sites      []Site // Sites[i].ID is i+1; the named sites come first, and their further gateways last
	Replicas   []mesh.SiteID
	Services   []Service // Services[i].ID is i+1
	QueueDelay time.Duration
}

// Region is a point in a plane whose unit is one millisecond of one-way delay.
type Region struct {
	Name     string
	Location [2]float64
}

// Carrier is a provider of uplinks. Two uplinks reach each other only if their carriers share a Network.
type Carrier struct {
	Name      string
	Network   int
	Transport policy.Transport
	Stretch   float64
}

// Trunk is the link between one carrier's uplinks in one region and the core.
type Trunk struct {
	Region   int
	Carrier  int
	Capacity units.Rate
	Queue    Queue
}

// Site is one gateway and its uplinks.
type Site struct {
	ID      mesh.SiteID
	Name    string
	Region  int
	Profile string
	Named   bool // listed under "sites"; the report calls it a hub
	Relay   bool
	// CoreCount is the number of cores of a simulated gateway.
	CoreCount int
	Uplinks   []Uplink
	Peers     []mesh.SiteID // sorted; the relation is symmetric
	// Members are all gateways of its site, and ClusterService stands for them. Both are zero if it is the only one.
	Members        []mesh.SiteID
	ClusterService mesh.ServiceID
	// ClockDrift is the fraction by which the site's clock runs fast, or slow if it is negative.
	ClockDrift float64
}

// GetClockGain returns how far ClockDrift has advanced the site's clock at runTime.
func (s *Site) GetClockGain(runTime time.Duration) time.Duration {
	return time.Duration(s.ClockDrift * float64(runTime))
}

// Uplink is a site's access link. Each value applies to each direction.
type Uplink struct {
	Carrier int
	// Capacity is what the inventory states. OutCapacity and InCapacity are the true rates from and to the site.
	Capacity, OutCapacity, InCapacity units.Rate

	Delay      time.Duration // one-way
	Jitter     time.Duration // the standard deviation of Delay
	JitterTail float64       // the shape of the lognormal distribution of Delay; 0 is a normal distribution
	Loss       float64       // a probability, from 0 to 1
	Metered    bool
	NAT        bool
	Conduit    string // shared by those uplinks of a site that one cut affects together
	Queue      Queue
}

// UplinkID identifies an uplink in a Topology.
type UplinkID struct {
	Site  mesh.SiteID
	Index mesh.UplinkIndex
}

// Service is a destination that any of several sites can serve.
type Service struct {
	ID    mesh.ServiceID
	Name  string
	Sites []mesh.SiteID
	// FailoverDelay is config.Service.FailoverDelay.
	FailoverDelay time.Duration
}

// HasSite reports whether a site with the given ID exists.
func (t *Topology) HasSite(id mesh.SiteID) bool { return id > 0 && int(id) <= len(t.Sites) }

// HasUplink reports whether an uplink with the given ID exists.
func (t *Topology) HasUplink(id UplinkID) bool {
	return t.HasSite(id.Site) && int(id.Index) < len(t.Site(id.Site).Uplinks)
}

// Site returns the site with the given ID, which must exist.
func (t *Topology) Site(id mesh.SiteID) *Site { return &t.Sites[id-1] }

// Uplink returns the uplink with the given ID, which must exist.
func (t *Topology) Uplink(id UplinkID) *Uplink { return &t.Site(id.Site).Uplinks[id.Index] }

// GetCarrier returns the carrier of an uplink.
func (t *Topology) GetCarrier(uplink UplinkID) *Carrier { return &t.Carriers[t.Uplink(uplink).Carrier] }

// FormatUplink names the site and the carrier of an uplink, as in "east-1/mpls".
func (t *Topology) FormatUplink(uplink UplinkID) string {
	return t.Site(uplink.Site).Name + "/" + t.GetCarrier(uplink).Name
}

// Service returns the service with the given ID, which must exist.
func (t *Topology) Service(id mesh.ServiceID) *Service { return &t.Services[id-1] }

// TrunkIndex returns the index in Trunks of a carrier's trunk out of a region.
func (t *Topology) TrunkIndex(region, carrier int) int { return region*len(t.Carriers) + carrier }

// CoreDelay returns the one-way delay across the core between two trunks, given by index.
func (t *Topology) CoreDelay(fromTrunk, toTrunk int) time.Duration {
	from, to := t.Trunks[fromTrunk], t.Trunks[toTrunk]
	fromLocation, toLocation := t.Regions[from.Region].Location, t.Regions[to.Region].Location
	distance := math.Hypot(fromLocation[0]-toLocation[0], fromLocation[1]-toLocation[1])
	meanStretch := (t.Carriers[from.Carrier].Stretch + t.Carriers[to.Carrier].Stretch) / 2
	return time.Duration(math.Round(distance * meanStretch * float64(time.Millisecond)))
}
