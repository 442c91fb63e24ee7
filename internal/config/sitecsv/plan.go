package sitecsv

import (
	"errors"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/inventoryplan"
)

// PlanImport validates sites against current and returns the operations that import them, as the
// batches of one or more edits. An existing site that differs is an error unless update is true.
// So is a hazard of the whole file that is not allowed, so that an import does not stop halfway.
func PlanImport(
	current *config.Config, fileName string, sites []Site, update bool, allowed ...config.Hazard,
) ([][]config.Operation, error) {
	sites = moveGatewaysLast(respellSites(current, sites), func(site Site) bool { return site.GatewayOf != "" })
	imported, err := applySites(current, fileName, sites)
	if err != nil {
		return nil, err
	}
	var updates, creations []config.Operation
	for _, site := range sites {
		existing, spec := current.SiteByName(site.Name), imported.ExportSite(imported.SiteByName(site.Name))
		if existing == nil {
			creations = append(creations, config.NewCreation(config.KindSite, spec.Name, spec))
			continue
		}
		updates = config.AppendUpdate(updates, config.KindSite, spec.Name, current.ExportSite(existing), spec)
		if len(updates) > 0 && !update {
			change, previous := updates[0].Changes[0], updates[0].Preconditions[0]
			return nil, site.LocateError(fileName, fmt.Errorf("site %q exists, and its %s is %s, not %s; --update changes existing sites",
				spec.Name, change.Path, previous.FormatValue(), change.FormatValue()))
		}
	}
	if _, err := hazard.Review(current, imported, &config.Edit{Operations: slices.Concat(updates, creations), Allow: allowed}); err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	// Updates precede creations, because they may release a prefix that a new site takes.
	operations := append(moveRelaysFirst(imported, updates), moveRelaysFirst(imported, creations)...)
	operations = moveGatewaysLast(operations, func(operation config.Operation) bool { return imported.SiteByName(operation.Name).IsFurtherGateway() })
	batches, err := inventoryplan.SplitIntoEdits(current, operations, allowed)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	return batches, nil
}

// moveRelaysFirst orders operations so that a relay precedes the sites that may need it for their paths.
func moveRelaysFirst(imported *config.Config, operations []config.Operation) []config.Operation {
	var relays, others []config.Operation
	for _, operation := range operations {
		if imported.SiteByName(operation.Name).Relay {
			relays = append(relays, operation)
		} else {
			others = append(others, operation)
		}
	}
	return append(relays, others...)
}

// moveGatewaysLast orders items so that a site precedes its further gateways.
func moveGatewaysLast[Item any](items []Item, isFurtherGateway func(Item) bool) []Item {
	gateways := slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !isFurtherGateway(item) })
	return append(slices.DeleteFunc(slices.Clone(items), isFurtherGateway), gateways...)
}

func respellSites(current *config.Config, sites []Site) []Site {
	speller := config.NewSpeller(current)
	sites = slices.Clone(sites)
	for index, site := range sites {
		respelled := speller.RespellOperation(config.Operation{Kind: config.KindSite, Name: site.Name, Changes: site.Changes})
		sites[index].Name, sites[index].Changes = respelled.Name, respelled.Changes
	}
	return sites
}

func applySites(current *config.Config, fileName string, sites []Site) (*config.Config, error) {
	var edit config.Edit
	for _, site := range sites {
		edit.Operations = append(edit.Operations, config.Operation{
			Action: config.ActionSet, Kind: config.KindSite, Name: site.Name, Changes: site.Changes,
		})
	}
	imported, err := current.ApplyUnverified(&edit)
	if failure, ok := errors.AsType[*config.OperationError](err); ok {
		index := slices.IndexFunc(sites, func(site Site) bool { return site.Name == failure.Operation.Name })
		return nil, sites[index].LocateError(fileName, failure.Err)
	}
	if err == nil {
		err = hazard.CheckOutlastsReverts(current, imported, edit.Operations)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	return imported, nil
}
