// Package churn draws the times at which volunteers join, leave and return. A
// schedule starts in the stationary state, so it needs no warm-up of its own.
//
// Uptimes and downtimes are Weibull distributed. The reference parameters are the fits
// to six months of the KAD network in Steiner, En-Najjary and Biersack, "Analyzing
// Peer Behavior in KAD" (2007). Only the uptime's scale differs: it follows from the churn rate.
package churn

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	kadUptimeShape       = 0.61511
	kadDowntimeShape     = 0.47648
	kadDowntimeScaleHour = 413.6765 / 60
	// Never is the end of a session that outlasts its schedule.
	Never = time.Duration(math.MaxInt64 / 2)
)

// Model describes the churn of a mesh.
type Model struct {
	// ChurnPercent is the departures per hour, as a percentage of the live nodes.
	ChurnPercent float64 `json:"churn_percent"`
	// UptimeShape is the Weibull shape of uptimes: 1 is exponential, and a lower value has a heavier tail.
	UptimeShape float64 `json:"uptime_shape"`
	// ReturnPercent of the departures are followed by a return with the same key and disk.
	ReturnPercent float64 `json:"return_percent"`
}

// GetReferenceModel returns the churn that the product is designed for.
func GetReferenceModel() Model {
	return Model{ChurnPercent: 20, UptimeShape: kadUptimeShape, ReturnPercent: 50}
}

// Session is an interval [Start, End) in which a node is live. Times are relative to the start of the schedule.
type Session struct {
	Start, End time.Duration
}

// Sessions is the life of one node, in ascending order. Its key and disk last from the first session to the last.
type Sessions []Session

// FindLatest returns the last session that has started at now.
func (s Sessions) FindLatest(now time.Duration) (latest Session, hasStarted bool) {
	for _, session := range s {
		if session.Start > now {
			break
		}
		latest, hasStarted = session, true
	}
	return latest, hasStarted
}

// IsLive reports whether a session contains now.
func (s Sessions) IsLive(now time.Duration) bool {
	latest, hasStarted := s.FindLatest(now)
	return hasStarted && now < latest.End
}

// GenerateSchedule returns every node that is live at some time in [0, duration). The
// first nodeCount nodes are live at time 0, and the expected live count stays at nodeCount.
// A node that is between two sessions at time 0 has a first session that ends before 0.
// ReturnPercent must be below 100.
func (m Model) GenerateSchedule(random *rand.Rand, nodeCount int, duration time.Duration) (nodes []Sessions) {
	if m.ChurnPercent == 0 {
		for range nodeCount {
			nodes = append(nodes, Sessions{{End: Never}})
		}
		return nodes
	}
	g := generator{
		random: random, endHour: duration.Hours(), returnShare: m.ReturnPercent / 100,
		uptime:   weibull{shape: m.UptimeShape, scale: 100 / m.ChurnPercent / weibull{shape: m.UptimeShape, scale: 1}.computeMean()},
		downtime: weibull{shape: kadDowntimeShape, scale: kadDowntimeScaleHour},
	}
	for range nodeCount {
		nodes = append(nodes, g.drawSessions(g.uptime.drawCurrentInterval(random)))
	}
	departuresPerHour := float64(nodeCount) * m.ChurnPercent / 100
	for range int(departuresPerHour * g.returnShare * g.downtime.computeMean()) {
		if leaveHour, returnHour := g.downtime.drawCurrentInterval(random); returnHour < g.endHour {
			previous := Session{Start: g.convertHour(leaveHour - g.uptime.drawLength(random)), End: g.convertHour(leaveHour)}
			nodes = append(nodes, append(Sessions{previous}, g.drawSessions(returnHour, returnHour+g.uptime.drawLength(random))...))
		}
	}
	arrivalsPerHour := departuresPerHour * (1 - g.returnShare)
	for hour := random.ExpFloat64() / arrivalsPerHour; hour < g.endHour; hour += random.ExpFloat64() / arrivalsPerHour {
		nodes = append(nodes, g.drawSessions(hour, hour+g.uptime.drawLength(random)))
	}
	return nodes
}

// generator measures time in hours.
type generator struct {
	random               *rand.Rand
	uptime, downtime     weibull
	endHour, returnShare float64
}

// drawSessions returns the session [startHour, leaveHour) and the later ones of the same node.
func (g generator) drawSessions(startHour, leaveHour float64) (sessions Sessions) {
	for {
		sessions = append(sessions, Session{Start: g.convertHour(startHour), End: g.convertHour(leaveHour)})
		startHour = leaveHour + g.downtime.drawLength(g.random)
		if g.random.Float64() >= g.returnShare || startHour >= g.endHour {
			return sessions
		}
		leaveHour = startHour + g.uptime.drawLength(g.random)
	}
}

func (g generator) convertHour(hour float64) time.Duration {
	if hour >= g.endHour {
		return Never
	}
	return time.Duration(max(hour, -Never.Hours()) * float64(time.Hour))
}

type weibull struct {
	shape, scale float64
}

func (w weibull) computeMean() float64 {
	return w.scale * math.Gamma(1+1/w.shape)
}

func (w weibull) drawLength(random *rand.Rand) float64 {
	return w.scale * math.Pow(random.ExpFloat64(), 1/w.shape)
}

// drawCurrentInterval returns the interval that contains time 0 in a stationary process.
// An interval contains it with a probability proportional to its length, which turns the
// exponential variate of drawLength into a gamma variate, drawn here by rejection.
func (w weibull) drawCurrentInterval(random *rand.Rand) (start, end float64) {
	for {
		if variate := random.ExpFloat64(); random.Float64() < math.Pow(variate*math.Exp(1-variate), 1/w.shape) {
			length := w.scale * math.Pow(variate*(1+1/w.shape), 1/w.shape)
			start = -length * random.Float64()
			return start, start + length
		}
	}
}
