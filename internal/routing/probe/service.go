package probe

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// SetServiceState sets the state of a local service that every probe announces.
func (p *Shard) SetServiceState(service mesh.ServiceID, state mesh.ServiceState) {
	p.withdrawals = slices.DeleteFunc(p.withdrawals, func(w wire.Withdrawal) bool { return w.Service == service })
	if state != mesh.ServiceAvailable {
		p.withdrawals = append(p.withdrawals, wire.Withdrawal{Service: service, State: state})
		slices.SortStableFunc(p.withdrawals, func(a, b wire.Withdrawal) int { return cmp.Compare(b.State, a.State) })
	}
}

// listWithdrawals returns the withdrawals for one probe. If there are many, a standby is
// announced as a drain, which takes half the space. If not all fit, the last stands for every other service.
func (p *Shard) listWithdrawals() []wire.Withdrawal {
	if 2*len(p.withdrawals) <= wire.MaxWithdrawalCount {
		return p.withdrawals
	}
	listed := slices.Clone(p.withdrawals[:min(len(p.withdrawals), wire.MaxWithdrawalCount)])
	for index := range listed {
		listed[index].State = max(listed[index].State, mesh.ServiceDraining)
	}
	if len(listed) < len(p.withdrawals) {
		listed[len(listed)-1].Service = 0
	}
	return listed
}

// ServiceState returns the state of service that the peer reported within the window. p may be nil.
func (p *Peer) ServiceState(now mesh.Time, service mesh.ServiceID) mesh.ServiceState {
	if p == nil || now.Sub(p.lastRoundTripTime) >= estimator.WindowDuration {
		return mesh.ServiceAvailable
	}
	return findServiceState(p.withdrawals, service)
}

// recoveryGracePeriod is the time within which the sites of a service count as recovering together.
const recoveryGracePeriod = time.Second

// IsWithdrawalConfirmed reports whether flows may leave the peer for other, which has a better state of service. That resets
// connections, so the peer must have withdrawn after the recovery of other, or repeated its withdrawal recoveryGracePeriod later.
func (p *Peer) IsWithdrawalConfirmed(now mesh.Time, service mesh.ServiceID, other *Peer) bool {
	recoveryTime := other.FindRecoveryTime(service, p.ServiceState(now, service))
	return recoveryTime < p.WithdrawalTime() || p.StatusSendTime().Sub(recoveryTime) >= recoveryGracePeriod
}

// FindRecoveryTime returns since when the peer has been known to be reachable, with a state of service that is better than state.
func (p *Peer) FindRecoveryTime(service mesh.ServiceID, state mesh.ServiceState) mesh.Time {
	if findServiceState(p.previousWithdrawals, service) >= state {
		return max(p.reachableTime, p.withdrawalTime)
	}
	return p.reachableTime
}

// StatusSendTime returns a time after which the peer sent the newest report of its services.
func (p *Peer) StatusSendTime() mesh.Time { return p.statusSendTime }

func findServiceState(withdrawals []wire.Withdrawal, service mesh.ServiceID) mesh.ServiceState {
	for _, withdrawal := range withdrawals {
		if withdrawal.Service == service || withdrawal.Service == 0 {
			return withdrawal.State
		}
	}
	return mesh.ServiceAvailable
}

// WithdrawalTime returns when the peer last changed the state of a service, or 0 if all are available.
func (p *Peer) WithdrawalTime() mesh.Time {
	if len(p.withdrawals) == 0 {
		return 0
	}
	return p.withdrawalTime
}
