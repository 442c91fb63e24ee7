package pathgroup

import (
	"hash/maphash"

	"pathmesh.example/pathmesh/internal/mesh"
)

// membersPerPage consecutive IDs share a map entry. IDs count up, so most opens and closes then miss no cache.
const membersPerPage = 16

type memberPage [membersPerPage]*Member

// memberIndex finds members. If several have one tuple, or its 64-bit hash, it finds the newest.
type memberIndex struct {
	count  int
	pages  map[memberKey]*memberPage // by the first ID of the page
	seed   maphash.Seed
	byHash map[uint64]*Member
}

func newMemberIndex() memberIndex {
	return memberIndex{pages: make(map[memberKey]*memberPage), seed: maphash.MakeSeed(), byHash: make(map[uint64]*Member)}
}

func (k memberKey) getPageKey() memberKey { return memberKey{k.owner, k.id - k.id%membersPerPage} }

// findMember returns nil if no member has key.
func (x *memberIndex) findMember(key memberKey) *Member {
	if page := x.pages[key.getPageKey()]; page != nil {
		return page[key.id%membersPerPage]
	}
	return nil
}

// findTuple returns nil if no member has the tuple key.
func (x *memberIndex) findTuple(key mesh.ConnectionKey) *Member {
	if len(x.byHash) > 0 {
		if member := x.byHash[maphash.Comparable(x.seed, key)]; member != nil && member.Key == key {
			return member
		}
	}
	return nil
}

func (x *memberIndex) addMember(member *Member) {
	pageKey := member.getMemberKey().getPageKey()
	page := x.pages[pageKey]
	if page == nil {
		page = new(memberPage)
		x.pages[pageKey] = page
	}
	page[member.ID%membersPerPage] = member
	if x.count++; !member.Key.IsZero() {
		x.byHash[maphash.Comparable(x.seed, member.Key)] = member
	}
}

func (x *memberIndex) removeMember(member *Member) {
	pageKey := member.getMemberKey().getPageKey()
	page := x.pages[pageKey]
	if page[member.ID%membersPerPage] = nil; *page == (memberPage{}) {
		delete(x.pages, pageKey)
	}
	if x.count--; !member.Key.IsZero() {
		if hash := maphash.Comparable(x.seed, member.Key); x.byHash[hash] == member {
			delete(x.byHash, hash)
		}
	}
}
