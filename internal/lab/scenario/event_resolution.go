package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// ParseEvent resolves one event, written as an element of a file's event list, against
// the topology of s. name labels errors. index becomes Event.Index and seeds the event's draws.
func (s *Scenario) ParseEvent(name string, data []byte, index int) (Event, error) {
	var spec eventSpec
	source, err := yamlfile.Decode(name, data, &spec)
	if err != nil {
		return Event{}, err
	}
	event, err := s.resolveEvent(&spec, index)
	return event, source.Locate(err)
}

func (s *Scenario) addEvent(spec *eventSpec) error {
	event, err := s.resolveEvent(spec, len(s.Events))
	s.Events = append(s.Events, event)
	return err
}

func (s *Scenario) resolveEvent(spec *eventSpec, index int) (Event, error) {
	if err := checkEventFields(spec); err != nil {
		return Event{}, err
	}
	event := Event{Index: index, Action: spec.Action, Start: s.Warmup + spec.At.Duration(), End: Forever}
	if spec.For != nil {
		event.End = event.Start + spec.For.Duration()
	}
	if err := s.resolveTargets(&event, spec, s.NewRandom("event targets", index)); err != nil {
		return Event{}, err
	}
	var err error
	switch spec.Action {
	case ActionFail, ActionPartition:
		err = resolveLinkFault(&event, spec)
	case ActionDegrade:
		err = cmp.Or(resolveLinkFault(&event, spec), s.resolveDegradation(&event, spec))
	case ActionKill:
		event.Disk = cmp.Or(spec.Disk, DiskIntact)
		event.Reboot = spec.Reboot || event.Disk != DiskIntact
	case ActionRebind:
		event.End = event.Start
	case ActionEdit:
		event.End = event.Start
		err = s.resolveEdit(&event, spec)
	case ActionAnnounce, ActionWithdraw:
		err = resolveRoutes(&event, spec)
	case ActionPause:
	}
	return event, err
}

// checkEventFields refuses the fields that spec's action does not take, and requires exactly one target.
func checkEventFields(spec *eventSpec) error {
	if spec.Action == "" {
		return checkPresent("action", false)
	}
	is := func(actions ...Action) bool { return slices.Contains(actions, spec.Action) }
	var targetNames []string
	targetCount := 0
	for _, field := range []struct {
		name                             string
		isTarget, isPresent, isPermitted bool
	}{
		{"uplinks", true, spec.Uplinks != nil, is(ActionFail, ActionDegrade, ActionRebind)},
		{"trunk", true, spec.Trunk != nil, is(ActionFail, ActionDegrade)},
		{"core", true, spec.Core != nil, is(ActionFail, ActionDegrade)},
		{"peering", true, spec.Peering != nil, is(ActionFail, ActionDegrade)},
		{"side", true, spec.Side != nil, is(ActionPartition)},
		{"sites", true, spec.Sites != nil, is(ActionKill, ActionPause, ActionAnnounce, ActionWithdraw)},
		{"via", true, spec.Via != "", is(ActionEdit)},
		{"for", false, spec.For != nil, !is(ActionRebind, ActionEdit)},
		{"direction", false, spec.Direction != "", spec.Action.IsLinkFault()},
		{"flap", false, spec.Flap != nil, spec.Action.IsLinkFault() || spec.Action.ChangesRoutes()},
		{"delay", false, spec.Delay != 0, is(ActionDegrade)},
		{"jitter", false, spec.Jitter != 0, is(ActionDegrade)},
		{"loss", false, spec.Loss != 0, is(ActionDegrade)},
		{"loss_burst", false, spec.LossBurst != 0, is(ActionDegrade)},
		{"capacity", false, spec.Capacity != nil, is(ActionDegrade)},
		{"duplicate", false, spec.Duplicate != 0, is(ActionDegrade)},
		{"reorder", false, spec.Reorder != 0, is(ActionDegrade)},
		{"reorder_delay", false, spec.ReorderDelay != 0, is(ActionDegrade)},
		{"foreign_load", false, spec.ForeignLoad != 0, is(ActionDegrade)},
		{"ramp", false, spec.Ramp != 0, is(ActionDegrade)},
		{"disk", false, spec.Disk != "", is(ActionKill)},
		{"reboot", false, spec.Reboot, is(ActionKill)},
		{"prefixes", false, spec.Prefixes != nil, spec.Action.ChangesRoutes()},
		{"prefix_count", false, spec.PrefixCount != nil, spec.Action.ChangesRoutes()},
		{"policy", false, spec.Policy != nil, is(ActionEdit)},
		{"inventory", false, spec.Inventory != nil, is(ActionEdit)},
		{"repeat", false, spec.Repeat != nil, is(ActionEdit)},
		{"every", false, spec.Every != 0, is(ActionEdit)},
	} {
		if field.isPresent && !field.isPermitted {
			return yamlfile.Errorf(field.name, "action %s does not take this field", spec.Action)
		}
		if field.isTarget && field.isPermitted {
			targetNames = append(targetNames, field.name)
			targetCount += countTrue(field.isPresent)
		}
	}
	if targetCount != 1 {
		return yamlfile.Errorf("action", "action %s has %d targets, expected exactly one of %v", spec.Action, targetCount, targetNames)
	}
	return cmp.Or(
		checkRange("at", spec.At, 0, maxDuration),
		checkRange("for", yamlfile.GetOrDefault(spec.For, maxDuration), minDuration, maxDuration),
	)
}

// resolveTargets resolves the one target field of spec.
func (s *Scenario) resolveTargets(event *Event, spec *eventSpec, random *rand.Rand) (err error) {
	switch {
	case spec.Uplinks != nil:
		event.TargetsLeader = spec.Uplinks.Role == roleLeader
		event.Uplinks, err = s.selectUplinks(spec.Uplinks, spec.Action == ActionRebind, random)
		return yamlfile.PrefixPath("uplinks", err)
	case spec.Trunk != nil:
		event.Trunk, err = s.selectTrunk(spec.Trunk)
		return yamlfile.PrefixPath("trunk", err)
	case spec.Core != nil:
		event.Core, err = s.selectCore(spec.Core)
		return yamlfile.PrefixPath("core", err)
	case spec.Peering != nil:
		event.Peering, err = s.selectPeering(spec.Peering)
		return yamlfile.PrefixPath("peering", err)
	case spec.Side != nil:
		event.TargetsLeader = spec.Side.Role == roleLeader
		event.Sites, err = s.selectSites(spec.Side, random)
		return yamlfile.PrefixPath("side", err)
	case spec.Sites != nil:
		event.TargetsLeader = spec.Sites.Role == roleLeader
		event.Sites, err = s.selectSites(spec.Sites, random)
		return yamlfile.PrefixPath("sites", err)
	}
	via, err := s.findSite("via", spec.Via)
	event.Sites = []mesh.SiteID{via}
	return err
}

func resolveLinkFault(event *Event, spec *eventSpec) error {
	event.Direction = cmp.Or(spec.Direction, DirectionBoth)
	return resolveFlap(event, spec)
}

func resolveFlap(event *Event, spec *eventSpec) error {
	if spec.Flap == nil {
		return nil
	}
	event.Flap = Flap{Down: spec.Flap.Down.Duration(), Up: spec.Flap.Up.Duration()}
	return cmp.Or(
		checkRange("flap.down", spec.Flap.Down, minDuration, maxDuration),
		checkRange("flap.up", spec.Flap.Up, minDuration, maxDuration),
	)
}

func (s *Scenario) resolveDegradation(event *Event, spec *eventSpec) error {
	event.Degradation = Degradation{
		Delay: spec.Delay.Duration(), Jitter: spec.Jitter.Duration(),
		Loss: spec.Loss.Fraction(), LossBurst: spec.LossBurst.Duration(),
		Duplicate: spec.Duplicate.Fraction(), Reorder: spec.Reorder.Fraction(), ReorderDelay: spec.ReorderDelay.Duration(),
		ForeignLoad: spec.ForeignLoad.Fraction(),
	}
	event.Ramp = spec.Ramp.Duration()
	if spec.Ramp != 0 && (spec.Flap != nil || spec.Capacity != nil) {
		return yamlfile.Errorf("ramp", "an event with flap or capacity cannot have a ramp; to reduce capacity gradually, use foreign_load")
	}
	if spec.ForeignLoad != 0 && spec.Core != nil {
		return yamlfile.Errorf("foreign_load", "the value is a share of the capacity, and the core has no capacity limit")
	}
	if spec.Capacity != nil {
		event.Degradation.Capacity, event.Degradation.BranchCapacity = s.scaleCapacity(*spec.Capacity), *spec.Capacity
	}
	return cmp.Or(
		checkRange("delay", spec.Delay, 0, maxDuration),
		checkRange("jitter", spec.Jitter, 0, maxDuration),
		checkRange("loss_burst", cmp.Or(spec.LossBurst, minDuration), minDuration, maxDuration),
		checkPresent("loss", spec.Loss != 0 || spec.LossBurst == 0),
		checkCapacity("capacity", yamlfile.GetOrDefault(spec.Capacity, 1)),
		checkRange("ramp", spec.Ramp, 0, maxDuration),
		checkRange("reorder_delay", spec.ReorderDelay, 0, maxDuration),
		checkPresent("reorder", spec.Reorder != 0 || spec.ReorderDelay == 0),
		checkPresent("reorder_delay", spec.ReorderDelay != 0 || spec.Reorder == 0),
	)
}

func (s *Scenario) resolveEdit(event *Event, spec *eventSpec) error {
	if spec.Policy == nil && spec.Inventory == nil {
		return checkPresent("policy", false)
	}
	patch := yamlfile.GetOrDefault(spec.Policy, policy.Spec{Name: policy.DefaultName})
	event.Edit = &Edit{Policy: patch, Repeat: yamlfile.GetOrDefault(spec.Repeat, 1), Every: spec.Every.Duration()}
	_, compileError := policy.Compile(policy.DefaultID, patch)
	return cmp.Or(
		s.checkPolicyName("policy.name", patch.Name),
		yamlfile.PrefixPath("policy", compileError),
		yamlfile.PrefixPath("inventory", s.resolveInventoryEdit(event, spec.Inventory)),
		checkRange("repeat", event.Edit.Repeat, 1, maxEditRepeatCount),
		checkRange("every", spec.Every, 0, maxDuration),
	)
}
