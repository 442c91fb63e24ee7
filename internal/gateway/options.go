package gateway

import (
	"log/slog"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// DefaultTickInterval is the default interval at which routine work is batched.
const DefaultTickInterval = 50 * time.Millisecond

// DefaultMeteredCopyBytesPerDay is the default cap on the copies and control packets that one metered uplink sends and receives.
const DefaultMeteredCopyBytesPerDay = 100_000_000

// Options configures a Gateway.
type Options struct {
	Site              mesh.SiteID
	Key               config.PrivateKey
	Genesis           *config.Config
	Strategy          selector.Strategy
	TickInterval      time.Duration // 0 selects DefaultTickInterval
	IdleProbeInterval time.Duration // see probe.Options
	// DisableRateControl stops congestion reports and rate limits. The baseline strategies never have them.
	DisableRateControl bool
	// DisableGrants neither requests nor issues grants, so that moves are paced by time alone. The baseline strategies never have them.
	DisableGrants bool
	// DisableStandby sends no copies on suspicion. The baseline strategies never do.
	DisableStandby bool
	// DisableRepair neither sends nor grants parity and retransmissions. The baseline strategies never do.
	DisableRepair bool
	// DisableRedundancy keeps every flow on one path, as the baseline strategies do.
	DisableRedundancy bool
	// MeteredCopyBytesPerDay caps the copies and control packets on each metered uplink.
	// 0 selects DefaultMeteredCopyBytesPerDay, and a negative value permits none.
	MeteredCopyBytesPerDay int64
	// StartDate is the wall clock at the start, or zero. It only measures for how long the gateway was stopped.
	StartDate time.Time
	// Seed determines all randomness but the session keys. It must differ at every start.
	Seed [32]byte

	Storage  replication.Storage
	Executor mesh.Executor
	// GroupMemory holds the path groups, and should outlast a crash. If it is nil, they end with the Gateway.
	GroupMemory mesh.RuntimeMemory
	// MaxFlows is that of flow.Options.
	MaxFlows int
	// HasLostState means that an earlier process may have had flows that GroupMemory lacks.
	HasLostState bool
	// Exactly one of Sender and Threads is set.
	Sender  mesh.DatagramSender
	Threads shard.Threads

	// The remaining fields are optional. The callbacks must not modify the Gateway.
	Logger      *slog.Logger
	OnFlowEvent func(flow.Event)
	OnEvent     func(Event)

	ReadWallClock  func() time.Time          // see replication.Options
	PrepareVersion func(next *config.Config) // see replication.Options

	// A fleet query reports the release, and the driver's reasons why the gateway is not ready.
	Release      string
	ListProblems func() []string
}
