package steering

import "pathmesh.example/pathmesh/internal/routing/grant"

// SetGrantHolder replaces Options.Grants.
func (s *Steering) SetGrantHolder(holder *grant.Holder) { s.grants = holder }
