package link

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Impairment acts on each sent packet, in addition to its link. The zero value has no effect.
type Impairment struct {
	Delay       time.Duration `json:"delay_ns,omitempty"`
	LossPercent float64       `json:"loss_percent,omitempty"`
}

// Impairer holds the replaceable Impairment of any number of links. The zero
// value and nil have none.
type Impairer struct {
	impairment atomic.Pointer[Impairment]
}

// SetImpairment replaces the current impairment.
func (i *Impairer) SetImpairment(impairment Impairment) { i.impairment.Store(&impairment) }

func (i *Impairer) impairPacket(due time.Duration, isDelivered bool) (time.Duration, bool) {
	if i != nil {
		if current := i.impairment.Load(); current != nil {
			return due + current.Delay, isDelivered && 100*rand.Float64() >= current.LossPercent
		}
	}
	return due, isDelivered
}
