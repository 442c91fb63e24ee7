package scenario

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

// fileSpec is a scenario as written in a file. docs/lab/scenarios.md describes each field.
type fileSpec struct {
	Name              string          `json:"name"`
	Extends           string          `json:"extends,omitzero"`
	Seed              uint64          `json:"seed"`
	Warmup            units.Duration  `json:"warmup"`
	Duration          units.Duration  `json:"duration"`
	QueueDelay        *units.Duration `json:"queue_delay,omitzero"`
	ClockDriftPPM     float64         `json:"clock_drift_ppm,omitzero"`
	Regions           []regionSpec    `json:"regions"`
	Carriers          []carrierSpec   `json:"carriers"`
	Trunks            []trunkSpec     `json:"trunks,omitzero"`
	Peerings          []peeringSpec   `json:"peerings,omitzero"`
	Profiles          []profileSpec   `json:"profiles"`
	Sites             []siteSpec      `json:"sites,omitzero"`
	Replicas          []string        `json:"replicas"`
	Services          []serviceSpec   `json:"services,omitzero"`
	Policies          []policy.Spec   `json:"policies,omitzero"`
	FillerPolicyCount int             `json:"filler_policy_count,omitzero"`
	Peers             peersSpec       `json:"peers,omitzero"`
	Traffic           []trafficSpec   `json:"traffic,omitzero"`
	Events            []eventSpec     `json:"events,omitzero"`
}

type regionSpec struct {
	Name        string    `json:"name"`
	Location    []float64 `json:"location"`
	BranchCount int       `json:"branch_count"`
}

type carrierSpec struct {
	Name          string           `json:"name"`
	Network       string           `json:"network"`
	Transport     policy.Transport `json:"transport"`
	Stretch       *float64         `json:"stretch,omitzero"`
	TrunkCapacity units.Rate       `json:"trunk_capacity"`
}

type trunkSelector struct {
	Region  string `json:"region"`
	Carrier string `json:"carrier"`
}

type trunkSpec struct {
	trunkSelector
	Capacity units.Rate `json:"capacity"`
	queueSpec
}

type profileSpec struct {
	Name    string       `json:"name"`
	Weight  *float64     `json:"weight,omitzero"`
	Uplinks []uplinkSpec `json:"uplinks"`
}

type uplinkSpec struct {
	Carrier  string         `json:"carrier"`
	Capacity units.Rate     `json:"capacity"`
	Delay    units.Duration `json:"delay,omitzero"`
	Jitter   units.Duration `json:"jitter,omitzero"`
	Loss     units.Percent  `json:"loss,omitzero"`
	Metered  bool           `json:"metered,omitzero"`
	NAT      bool           `json:"nat,omitzero"`

	TrueCapacity trueCapacitySpec `json:"true_capacity,omitzero"`
	JitterTail   float64          `json:"jitter_tail,omitzero"`
	Conduit      string           `json:"conduit,omitzero"`
	queueSpec
}

type trueCapacitySpec struct {
	Out *units.Rate `json:"out,omitzero"`
	In  *units.Rate `json:"in,omitzero"`
}

type siteSpec struct {
	Name    string `json:"name"`
	Region  string `json:"region"`
	Profile string `json:"profile"`
	Relay   bool   `json:"relay,omitzero"`
	Cores   *int   `json:"cores,omitzero"`

	Gateways []gatewaySpec `json:"gateways,omitzero"`
}

type serviceSpec struct {
	Name          string          `json:"name"`
	Sites         []string        `json:"sites"`
	FailoverDelay *units.Duration `json:"failover_delay,omitzero"`
}

func (s *serviceSpec) toInventorySpec() config.ServiceSpec {
	return config.ServiceSpec{Name: s.Name, Sites: s.Sites, FailoverDelay: s.FailoverDelay}
}

type peersSpec struct {
	Count      int            `json:"count"`
	SameRegion *units.Percent `json:"same_region,omitzero"` // nil: regions do not matter
	Zipf       float64        `json:"zipf,omitzero"`
}

type trafficSpec struct {
	Policy         string          `json:"policy"`
	From           siteSelector    `json:"from,omitzero"`
	To             targetSpec      `json:"to"`
	FlowsPerSecond *float64        `json:"flows_per_second"`
	SourceZipf     float64         `json:"source_zipf,omitzero"`
	FlowDuration   units.Duration  `json:"flow_duration"`
	FlowRate       *units.Rate     `json:"flow_rate,omitzero"`
	DSCP           policy.DSCP     `json:"dscp,omitzero"`
	OnOff          *onOffSpec      `json:"on_off,omitzero"`
	Transaction    bool            `json:"transaction,omitzero"`
	Elastic        bool            `json:"elastic,omitzero"`
	Start          *units.Duration `json:"start,omitzero"`
	Stop           *units.Duration `json:"stop,omitzero"`
}

type targetSpec struct {
	Service string `json:"service,omitzero"`
	Site    string `json:"site,omitzero"`
	Region  string `json:"region,omitzero"`
	Peers   bool   `json:"peers,omitzero"`
	Any     bool   `json:"any,omitzero"`
}

type siteSelector struct {
	Name     string         `json:"name,omitzero"`
	Names    []string       `json:"names,omitzero"`
	Region   string         `json:"region,omitzero"`
	Regions  []string       `json:"regions,omitzero"`
	Profile  string         `json:"profile,omitzero"`
	Role     role           `json:"role,omitzero"`
	Fraction *units.Percent `json:"fraction,omitzero"`
	Count    *int           `json:"count,omitzero"`
}

type uplinkSelector struct {
	siteSelector
	Carrier   string           `json:"carrier,omitzero"`
	Transport policy.Transport `json:"transport,omitzero"`
	Conduit   string           `json:"conduit,omitzero"`
}

type coreSelector struct {
	Between []string `json:"between"`
	Network string   `json:"network,omitzero"`
}

type flapSpec struct {
	Down units.Duration `json:"down"`
	Up   units.Duration `json:"up"`
}

type eventSpec struct {
	At     units.Duration  `json:"at"`
	For    *units.Duration `json:"for,omitzero"`
	Action Action          `json:"action"`

	Uplinks   *uplinkSelector  `json:"uplinks,omitzero"`
	Trunk     *trunkSelector   `json:"trunk,omitzero"`
	Core      *coreSelector    `json:"core,omitzero"`
	Peering   *peeringSelector `json:"peering,omitzero"`
	Side      *siteSelector    `json:"side,omitzero"`
	Sites     *siteSelector    `json:"sites,omitzero"`
	Direction Direction        `json:"direction,omitzero"`
	Flap      *flapSpec        `json:"flap,omitzero"`

	Delay        units.Duration `json:"delay,omitzero"`
	Jitter       units.Duration `json:"jitter,omitzero"`
	Loss         units.Percent  `json:"loss,omitzero"`
	LossBurst    units.Duration `json:"loss_burst,omitzero"`
	Capacity     *units.Rate    `json:"capacity,omitzero"`
	Duplicate    units.Percent  `json:"duplicate,omitzero"`
	Reorder      units.Percent  `json:"reorder,omitzero"`
	ReorderDelay units.Duration `json:"reorder_delay,omitzero"`
	ForeignLoad  units.Percent  `json:"foreign_load,omitzero"`
	Ramp         units.Duration `json:"ramp,omitzero"`

	Disk   Disk `json:"disk,omitzero"`
	Reboot bool `json:"reboot,omitzero"`

	Prefixes    []netip.Prefix `json:"prefixes,omitzero"`
	PrefixCount *int           `json:"prefix_count,omitzero"`

	Via       string             `json:"via,omitzero"`
	Policy    *policy.Spec       `json:"policy,omitzero"`
	Inventory *inventoryEditSpec `json:"inventory,omitzero"`
	Repeat    *int               `json:"repeat,omitzero"`
	Every     units.Duration     `json:"every,omitzero"`
}

type inventoryEditSpec struct {
	Sites siteSelector   `json:"sites"`
	Set   []fields.Field `json:"set"`
}
