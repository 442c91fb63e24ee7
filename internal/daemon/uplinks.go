package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/apiserver"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// bindRetryInterval covers failures that no link notification ends, such as a port in use.
const bindRetryInterval = time.Second

// uplinkManager keeps the ports and the core's view of them in step with the inventory,
// the kernel's interfaces and the operator's drains. It implements apiserver.Uplinks.
// Except for SaveDrain, its methods run on the loop's goroutine.
type uplinkManager struct {
	*drainFile
	settings     *settings.Settings
	logger       *slog.Logger
	ports        *uplink.Ports
	siteID       mesh.SiteID
	startWatcher func()

	site       *config.Site // the inventory entry that the ports match
	links      []uplink.Link
	bindings   [mesh.MaxUplinks]uplink.Binding
	bindErrors [mesh.MaxUplinks]error
	retryTime  mesh.Time

	sourceSearches  [mesh.MaxUplinks]uplink.SourceSearch
	portSearches    [mesh.MaxUplinks]uplink.PortSearch
	sourceTrialTime mesh.Time
	formerPorts     [mesh.MaxUplinks]*formerPort
	formerPortTime  mesh.Time

	trial uplinkTrial

	revertProbes    [mesh.MaxUplinks]*revertProbe
	revertProbeTime mesh.Time
}

func (d *daemon) bindUplinks() error {
	drains, err := loadDrainFile(d.settings.DataDirectory, drainedUplinks)
	if err != nil {
		d.logger.Warn("all uplinks are undrained", "error", err)
	}
	m := &uplinkManager{drainFile: drains, settings: d.settings, logger: d.logger, ports: d.ports, siteID: d.site}
	d.uplinks = m
	d.addCleanup(m.closeRevertProbes)
	d.addCleanup(m.closeFormerPorts)

	m.startWatcher = d.addLinkWatcher(&m.links, m.Reconcile)
	d.subscribeOnLoop(m.applySettings)
	d.loop.SubscribeFlush(func(now mesh.Time, g *gateway.Gateway) {
		if now >= m.retryTime || g.Config().Site(m.siteID) != m.site {
			m.Reconcile(now, g)
		}
		if now >= m.sourceTrialTime {
			m.searchSources(now, g)
		}
		if now >= m.formerPortTime {
			m.watchFormerPorts(now, g)
		}
		if now >= m.trial.nextTime {
			m.advanceTrial(now, g)
		}
		if now >= m.revertProbeTime {
			m.advanceRevertProbes(now, g)
		}
	})
	m.Reconcile(clock.Read(), d.gateway)
	return m.checkInitialBindings()
}

// applySettings binds again only the uplinks whose entries have changed.
func (m *uplinkManager) applySettings(now mesh.Time, g *gateway.Gateway, next *settings.Settings) {
	if slices.Equal(m.settings.Uplinks, next.Uplinks) {
		return
	}
	previous := m.settings
	m.settings = next
	m.closeRevertProbes()
	m.closeFormerPorts()
	// Two uplinks may have exchanged their interfaces, so each must release its port before any binds.
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if entry := m.site.Uplink(index); entry != nil && previous.FindUplink(entry.Name) != next.FindUplink(entry.Name) {
			m.ports.Unbind(index)
			m.sourceSearches[index], m.portSearches[index] = uplink.SourceSearch{}, uplink.PortSearch{}
		}
	}
	m.Reconcile(now, g)
	m.logUnknownUplinks()
}

// addLinkWatcher returns a function, for the loop's goroutine, that reads links. From then on the watcher updates links and calls
// reconcile, both on that goroutine, after each change, and runs companions. A gateway whose uplinks are all on loopback never
// starts it. Otherwise any interface change on a lab host would wake thousands of processes.
func (d *daemon) addLinkWatcher(links *[]uplink.Link, reconcile loop.Task, companions ...func(ctx context.Context)) (start func()) {
	watchLinks := func(ctx context.Context) {
		uplink.WatchLinks(ctx, func(current []uplink.Link) {
			d.loop.Post(func(now mesh.Time, g *gateway.Gateway) {
				*links = current
				reconcile(now, g)
			})
		}, func(err error) { d.logger.Warn("cannot read the network interfaces; retrying", "error", err) })
	}
	started := make(chan struct{})
	for _, run := range append(companions, watchLinks) {
		d.addTask(func(ctx context.Context) error {
			select {
			case <-ctx.Done():
			case <-started:
				run(ctx)
			}
			return nil
		})
	}
	return sync.OnceFunc(func() {
		*links, _ = uplink.ReadLinks() // WatchLinks repeats the read and reports its error.
		close(started)
	})
}

// findFatalBindError returns the error of a port that the settings name and that is refused, or of the first uplink if every port is.
// With any other the gateway must run, because only a running gateway receives the edit that corrects an endpoint.
func (m *uplinkManager) findFatalBindError() (firstErr error) {
	isEveryPortRefused := true
	for index, err := range m.bindErrors {
		switch entry := m.site.Uplink(mesh.UplinkIndex(index)); {
		case entry == nil:
		case isPortRefused(err):
			err = fmt.Errorf("uplink %s: %w", entry.Name, err)
			if m.settings.FindUplink(entry.Name).Listen.IsValid() {
				return err
			}
			firstErr = cmp.Or(firstErr, err)
		default:
			isEveryPortRefused = false
		}
	}
	if !isEveryPortRefused {
		return nil
	}
	return firstErr
}

// listBindOrder returns every index: first the vacant ones, whose ports become free, then those whose port the settings name,
// then those whose interface they name. So at a start, an uplink that an edit has added takes no port from one with an entry.
func (m *uplinkManager) listBindOrder() []mesh.UplinkIndex {
	var vacant, withPort, withInterface, others []mesh.UplinkIndex
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		switch entry := m.site.Uplink(index); {
		case entry == nil:
			vacant = append(vacant, index)
		case m.settings.FindUplink(entry.Name).Listen.IsValid():
			withPort = append(withPort, index)
		case m.settings.FindUplink(entry.Name).Interface != "":
			withInterface = append(withInterface, index)
		default:
			others = append(others, index)
		}
	}
	return slices.Concat(vacant, withPort, withInterface, others)
}

func (m *uplinkManager) checkInitialBindings() error {
	if m.site == nil {
		return errors.New("this gateway's site has been revoked")
	}
	if err := m.findFatalBindError(); err != nil {
		return err
	}
	m.logUnknownUplinks()
	return nil
}

func (m *uplinkManager) logUnknownUplinks() {
	for _, local := range m.settings.Uplinks {
		if m.site == nil {
			return
		}
		if _, ok := m.site.FindUplink(local.Name); !ok {
			m.logger.Warn("the settings name an uplink that the inventory does not give this site", "uplink", local.Name)
		}
	}
}

// Reconcile implements apiserver.Uplinks.
func (m *uplinkManager) Reconcile(now mesh.Time, g *gateway.Gateway) {
	if g.Config().Site(m.siteID) != m.site || slices.ContainsFunc(m.bindErrors[:], isPortRefused) {
		m.closeRevertProbes() // An uplink may need one of their ports.
	}
	m.site, m.retryTime = g.Config().Site(m.siteID), mesh.Never
	var unstable mesh.UplinkSet // the uplinks that may not be bound after a restart
	for _, index := range m.listBindOrder() {
		entry := m.site.Uplink(index)
		if entry == nil {
			if !m.trial.ports.Contains(index) {
				m.ports.Unbind(index)
			}
			continue
		}
		if m.trial.ports.Contains(index) && m.trial.site == m.site { // releaseTrialPorts reconciles it
			continue
		}
		wasAbsent := m.bindErrors[index] != nil
		binding, isFormer := m.selectBinding(index, entry, g.ConfigPlane().ListFormerEndpoints(m.siteID, index))
		if isFormer && binding.Address != m.bindings[index].Address {
			m.logger.Warn("the inventory's endpoint cannot be bound, so a former one stays in use", "uplink", entry.Name, "endpoint", entry.Endpoint)
		}
		err := m.bindUplink(index, entry, m.avoidPortConflict(binding))
		if err != nil || isFormer {
			m.retryTime = now.Add(bindRetryInterval)
		}
		if err != nil || wasAbsent {
			g.SetUplinkPresent(now, index, err == nil)
		}
		g.SetUplinkDrained(now, index, m.isDrained(entry.Name))
		unstable = unstable.With(index, isFormer) // A former endpoint is forgotten after further edits.
	}
	if m.findFatalBindError() != nil {
		unstable = mesh.AllUplinks
	}
	g.ConfigPlane().SetUnstableUplinks(unstable)
}

// avoidPortConflict binds a fixed address to its interface if another uplink has the same port on every address of another
// interface. The kernel permits both sockets only then.
func (m *uplinkManager) avoidPortConflict(binding uplink.Binding) uplink.Binding {
	link, isFound := binding.SelectLink(m.links)
	if binding.Interface != "" || !isFound || link.IsLoopback {
		return binding
	}
	for _, entry := range m.site.Uplinks {
		other := resolveBinding(m.settings.FindUplink(entry.Name), entry.Endpoint)
		isConflict := other.Address.Addr().IsUnspecified() && other.Address.Port() == binding.Address.Port() &&
			(other.Address.Addr().Is6() || binding.Address.Addr().Is4())
		if !entry.IsVacant() && isConflict && other.Interface != "" && other.Interface != link.Name {
			binding.Interface = link.Name
		}
	}
	return binding
}

func (m *uplinkManager) bindUplink(index mesh.UplinkIndex, entry *config.Uplink, binding uplink.Binding) error {
	if binding.DependsOnLinks() {
		m.startWatcher()
	}
	err := m.ports.Bind(index, binding, m.links)
	switch previousErr := m.bindErrors[index]; {
	case err != nil && (previousErr == nil || previousErr.Error() != err.Error()):
		m.logger.Warn("uplink is absent", "uplink", entry.Name, "error", err)
	case err == nil && previousErr == nil && m.hasFreePort(entry) && binding.Address.Addr() == m.bindings[index].Address.Addr():
		m.logger.Debug("uplink's source port is selected", "uplink", entry.Name, "port", binding.Address.Port())
	case err == nil && (previousErr != nil || binding != m.bindings[index]):
		m.sourceSearches[index] = uplink.SourceSearch{}
		m.logger.Info("uplink is bound", "uplink", entry.Name, "listen", binding.Address, "interface", binding.Interface)
	}
	m.bindings[index], m.bindErrors[index] = binding, err
	return err
}

// ReadSocketState implements apiserver.Uplinks.
func (m *uplinkManager) ReadSocketState(index mesh.UplinkIndex) apiserver.SocketState {
	return apiserver.SocketState{Binding: m.bindings[index], Err: m.bindErrors[index], Counters: m.ports.ReadCounters(index)}
}

// resolveBinding fills in what the settings omit from the uplink's endpoint in the inventory, which may be invalid.
func resolveBinding(local settings.Uplink, endpoint netip.AddrPort) uplink.Binding {
	if local.Listen.IsValid() || local.Interface == "" {
		return uplink.Binding{Address: cmp.Or(local.Listen, endpoint), Interface: local.Interface}
	}
	address := netip.AddrPortFrom(getWildcardAddress(endpoint), cmp.Or(endpoint.Port(), settings.DefaultPort))
	return uplink.Binding{Address: address, Interface: local.Interface}
}

// getWildcardAddress returns the unspecified address of the family of endpoint, which is IPv4 for an invalid one.
func getWildcardAddress(endpoint netip.AddrPort) netip.Addr {
	if endpoint.Addr().Is6() {
		return netip.IPv6Unspecified()
	}
	return netip.IPv4Unspecified()
}
