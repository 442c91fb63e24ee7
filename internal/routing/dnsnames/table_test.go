package dnsnames_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/dnsnames"
)

var resolver, server = netip.MustParseAddr("10.0.0.53"), netip.MustParseAddr("203.0.113.1")

func newResource(owner string, body dnsmessage.ResourceBody) dnsmessage.Resource {
	return dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: dnsmessage.MustNewName(owner), Class: dnsmessage.ClassINET, TTL: 60}, Body: body}
}

func newAlias(owner, alias string) dnsmessage.Resource {
	return newResource(owner, &dnsmessage.CNAMEResource{CNAME: dnsmessage.MustNewName(alias)})
}

func packAnswer(tb testing.TB, code dnsmessage.RCode, name string, resources ...dnsmessage.Resource) []byte {
	message := dnsmessage.Message{
		Header: dnsmessage.Header{Response: true, RCode: code}, Answers: resources,
		Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}},
	}
	packed, err := message.Pack()
	if err != nil {
		tb.Fatal(err)
	}
	return packed
}

func TestAnswerFollowsOnlyTheAliasesOfItsQuestion(t *testing.T) {
	first, second := &dnsmessage.AResource{A: server.As4()}, &dnsmessage.AResource{A: server.Next().As4()}
	hinted := &dnsmessage.HTTPSResource{SVCBResource: dnsmessage.SVCBResource{Priority: 1, Target: dnsmessage.MustNewName(".")}}
	hinted.SetParam(dnsmessage.SVCParamIPv4Hint, server.AsSlice())
	two := packAnswer(t, 0, "a.", newResource("a.", first), newResource("a.", second))
	for name, testCase := range map[string]struct {
		message  []byte
		expected string
	}{
		"unordered chain": {
			packAnswer(t, 0, "A.", newResource("c.", first), newAlias("b.", "C."), newAlias("a.", "b."), newResource("other.", second)),
			"{[a b c] [203.0.113.1] 1m0s}",
		},
		"address beside an alias": {packAnswer(t, 0, "a.", newResource("a.", first), newAlias("a.", "b.")), "{[a b] [] 0s}"},
		"loop":                    {packAnswer(t, 0, "a.", newAlias("a.", "b."), newAlias("b.", "a.")), "{[a b] [] 0s}"},
		"failure":                 {packAnswer(t, dnsmessage.RCodeNameError, "a.", newResource("a.", first)), "{[] [] 0s}"},
		"cut short":               {two[:len(two)-1], "{[a] [203.0.113.1] 1m0s}"},
		"hint":                    {packAnswer(t, 0, "a.", newResource("a.", hinted)), "{[a] [203.0.113.1] 1m0s}"},
		"Kelvin sign":             {packAnswer(t, 0, "\u212a."), "{[\u212a] [] 0s}"},
	} {
		if actual := fmt.Sprint(dnsnames.ParseAnswer(testCase.message)); actual != testCase.expected {
			t.Errorf("%s: %s, expected %s", name, actual, testCase.expected)
		}
	}
}

func FuzzParseAnswer(f *testing.F) {
	f.Add(packAnswer(f, 0, "a.example.", newAlias("a.example.", "b.example."), newResource("b.example.", &dnsmessage.AAAAResource{})))
	applications := newConfig(f, 1).Policies.Applications()
	f.Fuzz(func(t *testing.T, message []byte) {
		answer, table := dnsnames.ParseAnswer(message), dnsnames.NewTable(func() mesh.Time { return 1 })
		table.Learn(0, resolver, answer, applications)
		if len(answer.Names) > 16 || len(answer.Addresses) > len(message)/4 || table.CountEntries() > 8*len(answer.Addresses) {
			t.Errorf("%d bytes gave %v and %d entries", len(message), answer, table.CountEntries())
		}
	})
}

// newConfig has a policy and an application for each of 200 names, from "0" on. Application 0 has *.example too.
func newConfig(tb testing.TB, domainCount int) *config.Config {
	inventory, specs := configtest.NewInventory(5), []policy.Spec(nil)
	for index := range 200 {
		application := policy.ApplicationSpec{Name: fmt.Sprint(index), Resolvers: []policy.Resolver{policy.Resolver(netip.PrefixFrom(resolver, 32))}}
		for number := range domainCount {
			application.Domains = append(application.Domains, policy.Domain(fmt.Sprintf("*.d%d.a%d.test", number, index)))
		}
		inventory.Applications = append(inventory.Applications, application)
		specs = append(specs, policy.Spec{Name: application.Name, Match: &policy.MatchSpec{Applications: []string{application.Name}}})
	}
	inventory.Applications[0].Domains = append(inventory.Applications[0].Domains, "*.example")
	genesis, err := config.NewGenesis(inventory, specs)
	if err != nil {
		tb.Fatal(err)
	}
	return genesis
}

type fixture struct {
	*dnsnames.Table
	config *config.Config
	now    mesh.Time
}

func newFixture(tb testing.TB, domainCount int) *fixture {
	f := &fixture{config: newConfig(tb, domainCount), now: mesh.Time(time.Hour)}
	f.Table = dnsnames.NewTable(func() mesh.Time { return f.now })
	return f
}

func (f *fixture) learnName(segment mesh.SegmentID, name string, address netip.Addr) {
	answer := dnsnames.Answer{Names: []string{name}, Addresses: []netip.Addr{address}, TimeToLive: time.Minute}
	f.Learn(segment, resolver, answer, f.config.Policies.Applications())
}

func (f *fixture) classifyAddress(segment mesh.SegmentID, address netip.Addr) string {
	tuple := policy.FiveTuple{Protocol: policy.ProtocolTCP, Destination: netip.AddrPortFrom(address, 443)}
	return f.config.ClassifyByNames(segment, 1, tuple, 0, f).Name
}

func (f *fixture) expectPolicy(t *testing.T, segment mesh.SegmentID, expected string) {
	t.Helper()
	if actual := f.classifyAddress(segment, server); actual != expected {
		t.Errorf("segment %d: policy %q, expected %q", segment, actual, expected)
	}
}

func TestAddressesArePerSegmentFollowEditsAndExpire(t *testing.T) {
	f := newFixture(t, 1)
	f.learnName(1, "www.d0.a199.test", server)
	f.expectPolicy(t, 0, "default")
	f.expectPolicy(t, 1, "199")
	for index := range 100 { // The address is shared, and the first policy wins.
		f.learnName(1, fmt.Sprint(index, ".d0.a70.test"), server)
	}
	f.expectPolicy(t, 1, "70")
	f.config = configtest.ApplyText(t, f.config, "delete policy 70; delete application 70")
	f.expectPolicy(t, 1, "199")

	f.now = f.now.Add(31*time.Minute - time.Second)
	entries := f.ListEntries()
	f.Table = dnsnames.NewTable(func() mesh.Time { return f.now })
	f.Restore(entries)
	f.expectPolicy(t, 1, "199")
	f.now = f.now.Add(time.Second)
	f.expectPolicy(t, 1, "default")
}

func TestFloodOfAnswersIsBoundedAndSparesOtherSegments(t *testing.T) {
	f := newFixture(t, 1)
	f.learnName(1, "www.example", server)
	for index, address := 0, server; index < 2*dnsnames.MaxEntryCount; index, address = index+1, address.Next() {
		f.learnName(2, "www.example", address)
	}
	f.learnName(3, "www.example", server)
	for segment, expected := range map[mesh.SegmentID]string{1: "0", 2: "default", 3: "0"} {
		f.expectPolicy(t, segment, expected)
	}
	if count := f.CountEntries(); count != dnsnames.MaxEntryCount {
		t.Errorf("entry count is %d, expected %d", count, dnsnames.MaxEntryCount)
	}
}

// BenchmarkNewFlow classifies with 200 applications, 10,000 domains and a full table. No later packet of a flow is classified.
func BenchmarkNewFlow(b *testing.B) {
	f := newFixture(b, 50)
	var addresses []netip.Addr
	for address := server; len(addresses) < 2*dnsnames.MaxEntryCount; address = address.Next() {
		f.learnName(0, fmt.Sprintf("www.d%d.a%d.test", len(addresses)%50, len(addresses)%200), address)
		addresses = append(addresses, address)
	}
	for name, candidates := range map[string][]netip.Addr{"unknown": addresses[:dnsnames.MaxEntryCount], "learned": addresses[dnsnames.MaxEntryCount:]} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				f.classifyAddress(0, candidates[index%len(candidates)])
			}
		})
	}
}
