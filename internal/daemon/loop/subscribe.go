package loop

import (
	"slices"
	"sync"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// SubscribeFlowEvents calls handler for each flow event. The handler runs on the
// loop's goroutine, inside the core, so it must neither block nor call the core.
// A call that is in progress may complete after unsubscribe returns.
func (l *Loop) SubscribeFlowEvents(handler func(flow.Event)) (unsubscribe func()) {
	return l.flowSubscribers.add(handler)
}

// SubscribeEvents is SubscribeFlowEvents for gateway events.
func (l *Loop) SubscribeEvents(handler func(gateway.Event)) (unsubscribe func()) {
	return l.eventSubscribers.add(handler)
}

// SubscribeForwarderEvents is SubscribeFlowEvents for the flows of the built-in forwarder, which no client of the Flow API sees.
func (l *Loop) SubscribeForwarderEvents(handler func(flow.Event)) (unsubscribe func()) {
	return l.forwarderSubscribers.add(handler)
}

// SubscribeFlush runs task at the end of every wake-up, and so at least once per tick.
func (l *Loop) SubscribeFlush(task Task) (unsubscribe func()) {
	return l.flushSubscribers.add(task)
}

// PublishFlowEvent is the gateway's OnFlowEvent callback.
func (l *Loop) PublishFlowEvent(event flow.Event) {
	for handler := range l.flowSubscribers.all {
		handler(event)
	}
}

// PublishForwarderEvent is the forwarder's OnEvent callback.
func (l *Loop) PublishForwarderEvent(event flow.Event) {
	for handler := range l.forwarderSubscribers.all {
		handler(event)
	}
}

// PublishEvent is the gateway's OnEvent callback.
func (l *Loop) PublishEvent(event gateway.Event) {
	for handler := range l.eventSubscribers.all {
		handler(event)
	}
}

// subscriberList is a copy-on-write list, so a subscriber may change it while being called.
type subscriberList[Subscriber any] struct {
	mutex       sync.Mutex
	subscribers []*Subscriber
}

func (s *subscriberList[Subscriber]) add(subscriber Subscriber) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscribers = append(slices.Clip(s.subscribers), &subscriber)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.subscribers = slices.DeleteFunc(slices.Clone(s.subscribers), func(entry *Subscriber) bool { return entry == &subscriber })
	}
}

func (s *subscriberList[Subscriber]) all(yield func(Subscriber) bool) {
	s.mutex.Lock()
	subscribers := s.subscribers
	s.mutex.Unlock()
	for _, subscriber := range subscribers {
		if !yield(*subscriber) {
			return
		}
	}
}
