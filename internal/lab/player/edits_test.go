package player

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

func TestInventoryEditsAlternatelySetAndRestoreFields(t *testing.T) {
	s, err := scenario.Load("uplink-failure-with-edits", scenario.Options{Scale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	genesis, err := s.BuildGenesis(underlay.AddressPlan{Topology: s.Topology, Ports: [2]uint16{4500, 4501}}.GetInventoryEndpoint)
	if err != nil {
		t.Fatal(err)
	}
	current, event := genesis, &s.Events[len(s.Events)-1]
	for repeat, expected := range []string{"mountain [192.0.2.0/24]", "midwest []", "mountain [192.0.2.0/24]"} {
		edit, err := SignEdit(s, genesis, event, repeat, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		if current, err = current.Apply(edit); err != nil {
			t.Fatal(err)
		}
		site := current.Site(event.Edit.ChangedSites[0])
		if actual := fmt.Sprint(site.Region, " ", site.Prefixes); actual != expected {
			t.Errorf("region and prefixes after repeat %d are %q, expected %q", repeat, actual, expected)
		}
	}
}
