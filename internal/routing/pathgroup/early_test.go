package pathgroup_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/wire"
)

func TestMembersOfOtherPathsFillTheLastEarlyUpdate(t *testing.T) {
	for name, testCase := range map[string]struct{ otherCount, minJoinCount, maxJoinCount int }{
		"few members":  {otherCount: 3, minJoinCount: 4, maxJoinCount: 4},
		"many members": {otherCount: 1000, minJoinCount: 20, maxJoinCount: 200},
	} {
		f := newFixture(t)
		f.addMember(f.openGroup(remoteClass, paths[0]), 0)
		other := f.openGroup(remoteClass, paths[1])
		for port := range testCase.otherCount {
			f.addMember(other, 1+port)
		}
		messageCount, joinCount := 0, 0
		for message := range f.owner.Table.EncodeEarlyMessages(paths[0]) {
			_, records, err := wire.ParseGroupMessage(message, f.owner.Site, nil)
			if messageCount++; err != nil || len(message) > wire.MaxMessageSize {
				t.Fatalf("%s: a message has %d bytes and the error %v", name, len(message), err)
			}
			for _, record := range records {
				if record.Kind == wire.RecordJoin {
					joinCount++
				}
			}
		}
		if messageCount != 1 || joinCount < testCase.minJoinCount || joinCount > testCase.maxJoinCount {
			t.Errorf("%s: %d members in %d messages, expected %d to %d in one", name, joinCount, messageCount, testCase.minJoinCount, testCase.maxJoinCount)
		}
	}
}
