package enrollclient

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxHubCount covers two home relays and three replicas, of which one runs whenever there is a quorum.
const maxHubCount = 5

// Token is all that a machine needs to become one site: the permission, where to ask, and how to recognize the mesh. It is a secret.
type Token struct {
	Grant *config.Grant
	tokenFields
}

// tokenFields is the CBOR form of a Token.
type tokenFields struct {
	EncodedGrant []byte            `cbor:"1,keyasint"`
	Key          config.PrivateKey `cbor:"2,keyasint"`
	ReplicaKeys  wire.ReplicaKeys  `cbor:"3,keyasint"` // as of the grant's version
	Uplinks      []Uplink          `cbor:"4,keyasint"` // of the site
	Hubs         []Hub             `cbor:"5,keyasint"`
}

// Uplink is an uplink of the token's site or of a Hub.
type Uplink struct {
	Network   config.NetworkID `cbor:"1,keyasint"`
	Endpoint  netip.AddrPort   `cbor:"2,keyasint,omitzero"`
	Name      string           `cbor:"3,keyasint,omitzero"` // only for the token's site
	IsMetered bool             `cbor:"4,keyasint,omitzero"`
}

// Hub is a relay or a replica, with the uplinks on which the token's site can reach it.
type Hub struct {
	Name        string   `cbor:"1,keyasint"`
	ExchangeKey [32]byte `cbor:"2,keyasint"`
	Uplinks     []Uplink `cbor:"3,keyasint"`
}

// IssueToken returns a token for the site of current with name, signed with operatorKey.
func IssueToken(current *config.Config, operatorKey config.PrivateKey, name string, expiry time.Time) (*Token, error) {
	key := config.GeneratePrivateKey()
	grant, err := current.SignGrant(operatorKey, name, expiry, key.Public())
	if err != nil {
		return nil, err
	}
	token := &Token{grant, tokenFields{EncodedGrant: grant.Encode(), Key: key, ReplicaKeys: gossip.GetReplicaKeys(current)}}
	site := current.SiteByName(name)
	for _, uplink := range site.Uplinks {
		if !uplink.IsVacant() {
			token.Uplinks = append(token.Uplinks, Uplink{uplink.NetworkID, uplink.Endpoint, uplink.Name, uplink.Metered})
		}
	}
	candidates := slices.Concat(current.HomeRelays(site.ID), current.Replicas(), current.Relays())
	for index, id := range candidates {
		if id != site.ID && !slices.Contains(candidates[:index], id) && len(token.Hubs) < maxHubCount {
			token.addHub(current.Site(id))
		}
	}
	if len(token.Hubs) == 0 {
		return nil, fmt.Errorf("no relay or replica has an endpoint without NAT on a network of site %q", site.Name)
	}
	return token, nil
}

// addHub does nothing if the token's site cannot reach site.
func (t *Token) addHub(site *config.Site) {
	hub := Hub{Name: site.Name, ExchangeKey: site.PublicKey.Exchange}
	for _, uplink := range site.Uplinks {
		isOnNetwork := slices.ContainsFunc(t.Uplinks, func(local Uplink) bool { return local.Network == uplink.NetworkID })
		if isOnNetwork && uplink.Endpoint.IsValid() && !uplink.NAT {
			hub.Uplinks = append(hub.Uplinks, Uplink{Network: uplink.NetworkID, Endpoint: uplink.Endpoint, IsMetered: uplink.Metered})
		}
	}
	if len(hub.Uplinks) > 0 {
		t.Hubs = append(t.Hubs, hub)
	}
}

// Format returns the text form of t, which includes its secret.
func (t *Token) Format() string {
	data, err := cbor.Marshal(t.tokenFields)
	if err != nil {
		panic(fmt.Sprintf("encode the token of site %q: %v", t.Grant.Site, err)) // every field type is encodable
	}
	return encodeText(data)
}

// ParseToken decodes the one result of Format that text holds. Errors omit text, which is a secret.
func ParseToken(text []byte) (*Token, error) {
	data, err := decodeText(text)
	if err != nil {
		return nil, err
	}
	token := &Token{}
	if err = cbor.Unmarshal(data, &token.tokenFields); err == nil {
		token.Grant, err = config.DecodeGrant(token.EncodedGrant)
	}
	if err == nil && (!token.isWithinLimits() || len(slices.Concat(token.groupContacts())) == 0) {
		err = fmt.Errorf("expected 1 to %d hubs on the site's networks, and at most %d uplinks each", maxHubCount, mesh.MaxUplinks)
	}
	if err != nil {
		return nil, fmt.Errorf("invalid token: %w", err)
	}
	return token, nil
}

func (t *Token) isWithinLimits() bool {
	return len(t.Hubs) <= maxHubCount && len(t.Uplinks) <= mesh.MaxUplinks &&
		!slices.ContainsFunc(t.Hubs, func(hub Hub) bool { return len(hub.Uplinks) > mesh.MaxUplinks })
}

// contact is one way to reach a hub.
type contact struct {
	hub           *Hub
	local, remote Uplink
}

func (c contact) String() string {
	return fmt.Sprintf("%s at %v over %s", c.hub.Name, c.remote.Endpoint, c.local.Name)
}

// listContacts returns the contacts with a metered uplink last, and otherwise in random order, which spreads a rollout over the hubs.
func (t *Token) listContacts(random *rand.Rand) []contact {
	unmetered, metered := t.groupContacts()
	for _, contacts := range [][]contact{unmetered, metered} {
		random.Shuffle(len(contacts), reflect.Swapper(contacts))
	}
	return append(unmetered, metered...)
}

func (t *Token) groupContacts() (unmetered, metered []contact) {
	for index := range t.Hubs {
		for _, local := range t.Uplinks {
			for _, remote := range t.Hubs[index].Uplinks {
				switch added := (contact{&t.Hubs[index], local, remote}); {
				case local.Network != remote.Network || !remote.Endpoint.IsValid():
				case local.IsMetered || remote.IsMetered:
					metered = append(metered, added)
				default:
					unmetered = append(unmetered, added)
				}
			}
		}
	}
	return unmetered, metered
}
