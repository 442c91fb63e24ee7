package simulator

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// linkStepper turns the load that the workers collected into link states. A step is a task of the
// window that begins at the step's time, and its states take effect when that window ends.
// It is not safe for concurrent use.
type linkStepper struct {
	network   *underlay.Network
	dynamics  *underlay.Dynamics
	shaper    *shaping.Shaper
	throttles []history.Throttle // of the whole run

	stepTime     time.Duration
	flowLoads    []shaping.FlowLoad      // not added to dynamics yet
	limitChanges []shaping.LimitChange   // likewise
	paddingBytes []underlay.LinkBytes    // likewise
	transmitters []*underlay.Transmitter // by worker index: the one that the worker does not use at present
	linkBytes    []underlay.LinkBytes    // reused by runWindow
	states       []underlay.LinkState    // computed and not published yet
}

func newLinkStepper(network *underlay.Network, dynamics *underlay.Dynamics, workerCount int) *linkStepper {
	stepper := &linkStepper{network: network, dynamics: dynamics, shaper: shaping.NewShaper(dynamics)}
	for range workerCount {
		stepper.transmitters = append(stepper.transmitters, underlay.NewTransmitter(network))
	}
	return stepper
}

// collectLoad takes the input of the step at stepTime from workers. No window may be running.
func (l *linkStepper) collectLoad(stepTime time.Duration, workers []*worker) {
	l.stepTime = stepTime
	for index, worker := range workers {
		l.flowLoads = append(l.flowLoads, worker.flowLoads...)
		worker.flowLoads = worker.flowLoads[:0]
		l.limitChanges = append(l.limitChanges, worker.limitChanges...)
		worker.limitChanges = worker.limitChanges[:0]
		l.paddingBytes = append(l.paddingBytes, worker.paddingBytes...)
		worker.paddingBytes = worker.paddingBytes[:0]
		if stepTime%underlay.SampleInterval == 0 {
			worker.transmitter, l.transmitters[index] = l.transmitters[index], worker.transmitter
		}
	}
}

// runWindow implements task. It only reads the network. Queues stay empty until run time 0.
func (l *linkStepper) runWindow(*worker) error {
	l.throttles = l.shaper.Apply(l.stepTime, l.flowLoads, l.limitChanges, l.throttles)
	l.dynamics.AddControlBytes(l.paddingBytes)
	l.flowLoads, l.limitChanges, l.paddingBytes = l.flowLoads[:0], l.limitChanges[:0], l.paddingBytes[:0]
	for _, transmitter := range l.transmitters {
		l.linkBytes = transmitter.DrainBytes(l.linkBytes[:0])
		if l.stepTime > 0 {
			l.dynamics.AddControlBytes(l.linkBytes)
		}
	}
	if l.stepTime > 0 {
		l.states = l.dynamics.Step(l.stepTime)
	}
	return nil
}

// String implements task.
func (l *linkStepper) String() string { return "link model" }

// publishStates applies the states of the last step at now, and appends them to samples. No window may be running.
func (l *linkStepper) publishStates(now time.Duration, samples []history.LinkSample) []history.LinkSample {
	for _, state := range l.states {
		l.network.RecordLinkState(now, state)
		samples = append(samples, history.LinkSample{Time: now, LinkState: state})
	}
	l.states = nil
	return samples
}
