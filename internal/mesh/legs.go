package mesh

// JoinLegs returns the relayed path whose FirstLeg and SecondLeg are the given tunnels.
func JoinLegs(firstLeg, secondLeg Path) Path {
	return Path{
		Site: secondLeg.Site, Relay: firstLeg.Site,
		Local: firstLeg.Local, RelayIn: firstLeg.Remote, RelayOut: secondLeg.Local, Remote: secondLeg.Remote,
	}
}
