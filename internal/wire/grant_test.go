package wire

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

var (
	sampleGrantRequest = GrantRequest{SendTime: 0xabcdef, Demands: [mesh.PriorityCount]Demand{
		3: {Uplinks: 0b0110, Alternatives: 0b1110, LowestHash: 17, Rate: 300 * units.Kbit, FlowCount: 3},
		7: {Uplinks: 0b1000, Rate: 40 * units.Gbit, FlowCount: 2_000_000},
	}}
	sampleGrant = Grant{RequestTime: 0xabcdef, HoldTime: 120 * time.Millisecond, Age: 7 * time.Second, Uplink: 3, Level: 8 * GrantLevelsPerPriority}
)

func TestGrantMessagesRoundTrip(t *testing.T) {
	if request, err := ParseGrantRequest(sampleGrantRequest.Append(nil)); err != nil || request != sampleGrantRequest {
		t.Errorf("request %+v (error %v), expected %+v", request, err, sampleGrantRequest)
	}
	if grant, err := ParseGrant(sampleGrant.Append(nil)); err != nil || grant != sampleGrant {
		t.Errorf("grant %+v (error %v), expected %+v", grant, err, sampleGrant)
	}
}

func TestGrantNeverSeemsYoungerThanItIs(t *testing.T) {
	sent := Grant{HoldTime: 19 * time.Millisecond, Age: 51 * time.Millisecond}
	if grant, err := ParseGrant(sent.Append(nil)); err != nil || grant.HoldTime > sent.HoldTime || grant.Age < sent.Age {
		t.Errorf("grant %+v (error %v), expected at most the hold time and at least the age of %+v", grant, err, sent)
	}
}

func TestMalformedGrantMessagesAreRejected(t *testing.T) {
	request, grant := sampleGrantRequest.Append(nil), sampleGrant.Append(nil)
	for name, message := range map[string][]byte{"truncated": request[:len(request)-1], "priority 8": append(request, 0x81, 0, 0, 1, 1)} {
		if _, err := ParseGrantRequest(message); !errors.Is(err, ErrMalformed) {
			t.Errorf("request, %s: error %v, expected %v", name, err, ErrMalformed)
		}
	}
	for name, message := range map[string][]byte{"truncated": grant[:len(grant)-1], "uplink 4": Grant{Uplink: mesh.MaxUplinks}.Append(nil)} {
		if _, err := ParseGrant(message); !errors.Is(err, ErrMalformed) {
			t.Errorf("grant, %s: error %v, expected %v", name, err, ErrMalformed)
		}
	}
}

func FuzzParseGrantMessages(f *testing.F) {
	f.Add(sampleGrantRequest.Append(nil))
	f.Add(sampleGrant.Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		if request, err := ParseGrantRequest(message); err == nil {
			if again, err := ParseGrantRequest(request.Append(nil)); err != nil || again != request {
				t.Errorf("request %+v (error %v) after another encoding, expected %+v", again, err, request)
			}
		}
		if grant, err := ParseGrant(message); err == nil {
			if again, err := ParseGrant(grant.Append(nil)); err != nil || again != grant {
				t.Errorf("grant %+v (error %v) after another encoding, expected %+v", again, err, grant)
			}
		}
	})
}
