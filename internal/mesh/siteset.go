package mesh

import (
	"iter"
	"math/bits"
)

// SiteSet is a bitmap in which bit id%8 of byte id/8 stands for each site ID. The zero value is empty.
type SiteSet []byte

// Contains reports whether site is in s.
func (s SiteSet) Contains(site SiteID) bool {
	return int(site/8) < len(s) && s[site/8]&(1<<(site%8)) != 0
}

// Add adds site to s.
func (s *SiteSet) Add(site SiteID) {
	if missingLength := int(site/8) + 1 - len(*s); missingLength > 0 {
		*s = append(*s, make([]byte, missingLength)...)
	}
	(*s)[site/8] |= 1 << (site % 8)
}

// Count returns the number of sites in s.
func (s SiteSet) Count() (count int) {
	for _, octet := range s {
		count += bits.OnesCount8(octet)
	}
	return count
}

// UpTo yields the sites of s whose IDs do not exceed maxSite, in ascending order.
func (s SiteSet) UpTo(maxSite SiteID) iter.Seq[SiteID] {
	return func(yield func(SiteID) bool) {
		for site := SiteID(1); site <= maxSite && int(site/8) < len(s); site++ {
			if s.Contains(site) && !yield(site) {
				return
			}
		}
	}
}
