package history

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/jsonfile"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// formatVersion identifies the layout of a history directory; docs/lab/history.md describes it.
	formatVersion = 1

	runFileName      = "run.json"
	scenarioFileName = "scenario.yaml"
)

// runFile is the content of run.json.
type runFile struct {
	FormatVersion   int     `json:"format_version"`
	Scale           float64 `json:"scale"`
	HasThrottles    bool    `json:"has_throttles,omitempty"`
	HasDisturbances bool    `json:"has_disturbances,omitempty"`
	HasScheduler    bool    `json:"has_scheduler,omitempty"`
	HasStandbys     bool    `json:"has_standbys,omitempty"`
	HasRepairs      bool    `json:"has_repairs,omitempty"`
	Run
}

// recordFile stores one type of record.
type recordFile struct {
	name        string
	write, read func(path string) error
}

func (h *History) listRecordFiles(run runFile) []recordFile {
	files := []recordFile{
		newGlobalFile("faults", &h.Faults),
		newGlobalFile("links", &h.Links),
		newGlobalFile("leaders", &h.Leaders),
		newSiteFile(h, "flows", func(site *Site) *[]Flow { return &site.Flows }),
		newSiteFile(h, "flow_events", func(site *Site) *[]FlowEvent { return &site.FlowEvents }),
		newSiteFile(h, "versions", func(site *Site) *[]AppliedVersion { return &site.Versions }),
		newSiteFile(h, "edits", func(site *Site) *[]Edit { return &site.Edits }),
		newSiteFile(h, "configs", func(site *Site) *[]ConfigSample { return &site.Configs }),
		newSiteFile(h, "processes", func(site *Site) *[]ProcessChange { return &site.ProcessChanges }),
		newSiteFile(h, "deliveries", func(site *Site) *[]DeliveryPeriod { return &site.Deliveries }),
		newSiteFile(h, "traffic", func(site *Site) *[]TrafficSample { return &site.Traffic }),
		newSiteFile(h, "usage", func(site *Site) *[]UsageSample { return &site.Usage }),
	}
	if run.HasDisturbances {
		files = append(files, newGlobalFile("disturbances", &h.Disturbances))
	}
	if run.HasThrottles {
		files = append(files, newGlobalFile("throttles", &h.Throttles))
	}
	if run.HasStandbys {
		files = append(files, newSiteFile(h, "standbys", func(site *Site) *[]StandbyChange { return &site.StandbyChanges }))
	}
	if run.HasRepairs {
		files = append(files, newSiteFile(h, "repairs", func(site *Site) *[]RepairChange { return &site.RepairChanges }))
	}
	if run.HasScheduler {
		files = append(files, newSiteFile(h, "scheduler", func(site *Site) *[]SchedulerSample { return &site.Scheduler }))
	}
	if h.Scenario.HasRoutes() {
		files = append(files, newSiteFile(h, "routes", func(site *Site) *[]RoutePeriod { return &site.Routes }))
	}
	if h.Run.DataPlane == DataPlanePackets {
		files = append(files, newSiteFile(h, "endpoints", func(site *Site) *[]EndpointSample { return &site.Endpoints }))
	}
	return files
}

func getRecordPath(directory, name string) string { return filepath.Join(directory, name+".jsonl.gz") }

func newGlobalFile[Record any](name string, records *[]Record) recordFile {
	return recordFile{
		name:  name,
		write: func(path string) error { return jsonfile.WriteLines(path, *records) },
		read: func(path string) error {
			return jsonfile.ReadLines(path, func(record Record) error {
				*records = append(*records, record)
				return nil
			})
		},
	}
}

// siteLine is one line of a file that holds the records of all sites.
type siteLine[Record any] struct {
	Site   mesh.SiteID `json:"site"`
	Record *Record     `json:"record"`
}

func newSiteFile[Record any](h *History, name string, getRecords func(*Site) *[]Record) recordFile {
	return recordFile{
		name: name,
		write: func(path string) error {
			var lines []siteLine[Record]
			for _, site := range h.ListSiteIDs() {
				records := *getRecords(h.Site(site))
				for index := range records {
					lines = append(lines, siteLine[Record]{Site: site, Record: &records[index]})
				}
			}
			return jsonfile.WriteLines(path, lines)
		},
		read: func(path string) error {
			return jsonfile.ReadLines(path, func(line siteLine[Record]) error {
				if !h.Scenario.Topology.HasSite(line.Site) || line.Record == nil {
					return fmt.Errorf(`expected a "site" from 1 to %d and a "record"`, len(h.Sites))
				}
				records := getRecords(h.Site(line.Site))
				*records = append(*records, *line.Record)
				return nil
			})
		},
	}
}

// Write stores h in directory, which it creates if necessary. It removes run.json
// first and writes it last, so that Read refuses an incomplete directory.
func (h *History) Write(directory string) error {
	runPath := filepath.Join(directory, runFileName)
	if err := cmp.Or(os.MkdirAll(directory, 0o755), os.RemoveAll(runPath)); err != nil {
		return err
	}
	run := runFile{
		FormatVersion: formatVersion, Scale: h.Scenario.Scale, Run: h.Run,
		HasThrottles: len(h.Throttles) > 0, HasDisturbances: len(h.Disturbances) > 0,
		HasScheduler: slices.ContainsFunc(h.Sites, func(site Site) bool { return len(site.Scheduler) > 0 }),
		HasStandbys:  slices.ContainsFunc(h.Sites, func(site Site) bool { return len(site.StandbyChanges) > 0 }),
		HasRepairs:   slices.ContainsFunc(h.Sites, func(site Site) bool { return len(site.RepairChanges) > 0 }),
	}
	files := h.listRecordFiles(run)
	errs := parallel.Map(files, func(file recordFile) error { return file.write(getRecordPath(directory, file.name)) })
	errs = append(errs,
		jsonfile.WriteLines(getRecordPath(directory, "sites"), h.describeSites()),
		os.WriteFile(filepath.Join(directory, scenarioFileName), h.Scenario.Source(), 0o644))
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return jsonfile.Write(runPath, run, "  ")
}

// siteDescription tells a reader of the files what a site ID and its uplink indexes mean. Read does not need it.
type siteDescription struct {
	Site    mesh.SiteID `json:"site"`
	Name    string      `json:"name"`
	Region  string      `json:"region"`
	Uplinks []string    `json:"uplinks"` // carrier names
}

func (h *History) describeSites() []siteDescription {
	topology := h.Scenario.Topology
	descriptions := make([]siteDescription, len(topology.Sites))
	for index, site := range topology.Sites {
		descriptions[index] = siteDescription{Site: site.ID, Name: site.Name, Region: topology.Regions[site.Region].Name}
		for _, uplink := range site.Uplinks {
			descriptions[index].Uplinks = append(descriptions[index].Uplinks, topology.Carriers[uplink.Carrier].Name)
		}
	}
	return descriptions
}

// Read loads the history that Write stored in directory. It does not call Validate.
func Read(directory string) (*History, error) {
	runPath, scenarioPath := filepath.Join(directory, runFileName), filepath.Join(directory, scenarioFileName)
	run, err := jsonfile.Read[runFile](runPath)
	if err != nil {
		return nil, err
	}
	if run.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", runPath, run.FormatVersion, formatVersion)
	}
	expanded, err := scenario.Load(scenarioPath, scenario.Options{Scale: run.Scale})
	if err != nil {
		return nil, err
	}
	h := &History{Run: run.Run, Scenario: expanded, Sites: make([]Site, len(expanded.Topology.Sites))}
	h.appendHostEvents()
	files := h.listRecordFiles(*run)
	errs := parallel.Map(files, func(file recordFile) error { return file.read(getRecordPath(directory, file.name)) })
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return h, nil
}
