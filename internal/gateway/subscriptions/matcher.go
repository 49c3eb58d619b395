package subscriptions

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A matcher is a filter that takes the same short time for an event, however many values it lists.
// Matching holds the hub's lock, so every subscription waits for it.
type matcher struct {
	addresses choices[common.Address]
	topics    []choices[common.Hash]
}

// choices are the values that a field may have. If there are none, it may have any.
type choices[T comparable] struct {
	few  []T
	many map[T]struct{}
}

// fewChoices are as quick to search as a map.
const fewChoices = 8

func choicesOf[T comparable](values []T) choices[T] {
	if len(values) <= fewChoices {
		return choices[T]{few: values}
	}
	many := make(map[T]struct{}, len(values))
	for _, value := range values {
		many[value] = struct{}{}
	}
	return choices[T]{many: many}
}

func (c *choices[T]) allow(value T) bool {
	if c.many == nil {
		return len(c.few) == 0 || slices.Contains(c.few, value)
	}
	_, ok := c.many[value]
	return ok
}

func matcherOf(filter *protocol.Filter) matcher {
	m := matcher{addresses: choicesOf(filter.Addresses)}
	for _, topics := range filter.Topics {
		m.topics = append(m.topics, choicesOf(topics))
	}
	return m
}

func (m *matcher) matches(log *entry.Log) bool {
	if len(m.topics) > len(log.Topics) || !m.addresses.allow(log.Address) {
		return false
	}
	for i := range m.topics {
		if !m.topics[i].allow(log.Topics[i]) {
			return false
		}
	}
	return true
}
