// Package fade gives measurements less weight as they age.
package fade

import (
	"math"
	"time"
)

// Kept returns the share of its weight that something keeps at an age. It loses 63% in each window.
func Kept(age, window time.Duration) float64 { return math.Exp(-float64(age) / float64(window)) }

// A Sum is about what was added in the last Window. Its times are readings of any one clock that never goes back.
type Sum struct {
	Window time.Duration

	value float64
	at    time.Duration
}

// Add counts an amount in full.
func (s *Sum) Add(now time.Duration, amount float64) { s.value, s.at = s.At(now)+amount, now }

// At returns what is left of the amounts.
func (s *Sum) At(now time.Duration) float64 { return s.value * Kept(now-s.at, s.Window) }
