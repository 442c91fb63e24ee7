package dnsnames

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// maxNameCount bounds a chain of aliases, as resolvers do. maxRecordCount bounds the time for which an answer is held.
const maxNameCount, maxRecordCount = 16, 256

// Answer is what a DNS response says about the name in its question.
type Answer struct {
	// Names holds that name and the aliases that it leads to, in lower case and without the trailing dot.
	Names     []string
	Addresses []netip.Addr
	// TimeToLive is the longest of the addresses' records.
	TimeToLive time.Duration
}

// record is an alias or an address of owner.
type record struct {
	owner, alias string
	address      netip.Addr
	timeToLive   uint32
}

// ParseAnswer returns no addresses for anything but a successful response. Of a message that is cut short, it takes the complete records.
func ParseAnswer(message []byte) (answer Answer) {
	var parser dnsmessage.Parser
	header, err := parser.Start(message)
	if err != nil || !header.Response || header.OpCode != 0 || header.RCode != dnsmessage.RCodeSuccess {
		return Answer{}
	}
	question, err := parser.Question()
	if err != nil || question.Class != dnsmessage.ClassINET || parser.SkipAllQuestions() != nil {
		return Answer{}
	}
	records := readRecords(&parser)
	for name := formatName(question.Name); name != "" && len(answer.Names) < maxNameCount && !slices.Contains(answer.Names, name); {
		owner := name
		// Only the last name has addresses. Those beside an alias are the choice of its owner, and say nothing about its target.
		answer, name = Answer{Names: append(answer.Names, owner)}, ""
		for _, entry := range records {
			if entry.owner == owner && entry.address.IsValid() {
				answer.Addresses = append(answer.Addresses, entry.address)
				answer.TimeToLive = max(answer.TimeToLive, time.Duration(entry.timeToLive)*time.Second)
			} else if entry.owner == owner {
				name = entry.alias
			}
		}
	}
	return answer
}

func readRecords(parser *dnsmessage.Parser) (records []record) {
	for {
		resource, err := parser.Answer()
		if err != nil || len(records) == maxRecordCount {
			return records
		}
		entry := record{owner: formatName(resource.Header.Name), timeToLive: resource.Header.TTL}
		addAddresses := func(data []byte, size int) {
			for octets := range slices.Chunk(data, size) {
				if address, _ := netip.AddrFromSlice(octets); len(octets) == size && len(records) < maxRecordCount {
					entry.address = address.Unmap()
					records = append(records, entry)
				}
			}
		}
		switch body := resource.Body.(type) {
		case *dnsmessage.CNAMEResource:
			entry.alias = formatName(body.CNAME)
			records = append(records, entry)
		case *dnsmessage.AResource:
			addAddresses(body.A[:], len(body.A))
		case *dnsmessage.AAAAResource:
			addAddresses(body.AAAA[:], len(body.AAAA))
		case *dnsmessage.HTTPSResource: // A browser may connect to a hint before it has any other answer.
			for key, size := range map[dnsmessage.SVCParamKey]int{dnsmessage.SVCParamIPv4Hint: 4, dnsmessage.SVCParamIPv6Hint: 16} {
				hints, _ := body.GetParam(key)
				addAddresses(hints, size)
			}
		}
	}
}

// formatName folds only ASCII letters, as DNS does. The Kelvin sign must not become a k.
func formatName(name dnsmessage.Name) string {
	for index, character := range name.Data[:name.Length] {
		if 'A' <= character && character <= 'Z' {
			name.Data[index] += 'a' - 'A'
		}
	}
	return strings.TrimSuffix(name.String(), ".")
}
