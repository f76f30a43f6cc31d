package byzantine

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// BehaviorFlag is the flag of the node command that selects a Behavior.
const BehaviorFlag = "behavior"

// groups are the names that spread a share over several behaviors.
var groups = map[string][]Behavior{
	"forge":      {ForgePayload, ForgeRange, ForgeBlock, ForgeKind, ForgeHeader, ForgeProof, ForgeBomb, ForgeSize, ForgeOffer},
	"withhold":   {WithholdPayload, ClaimAbsence},
	"refer":      {ReferDistant, ReferInvented},
	"checkpoint": {StaleCheckpoint, ForgedCheckpoint},
	"mixed":      ListBehaviors(),
}

type share struct {
	name      string
	behaviors []Behavior
	fraction  float64
}

// Mix is the fractions of a group's nodes that misbehave, in the text form
// "forge=0.1,mute=5%". The zero value is "none". It implements pflag.Value.
type Mix struct {
	shares []share
}

// Set implements pflag.Value.
func (m *Mix) Set(text string) error {
	const roundingTolerance = 1e-9
	text = strings.ToLower(strings.TrimSpace(text))
	if text == "none" {
		m.shares = nil
		return nil
	}
	var shares []share
	total := 0.0
	for field := range strings.SplitSeq(text, ",") {
		parsed, err := parseShare(field)
		if err != nil {
			return err
		}
		shares, total = append(shares, parsed), total+parsed.fraction
	}
	if total > 1+roundingTolerance {
		return fmt.Errorf("the fractions add up to %.3g, expected at most 1", total)
	}
	m.shares = shares
	return nil
}

func parseShare(field string) (share, error) {
	name, value, _ := strings.Cut(field, "=")
	name = strings.TrimSpace(name)
	behaviors := groups[name]
	if installers[Behavior(name)] != nil {
		behaviors = []Behavior{Behavior(name)}
	}
	if behaviors == nil {
		return share{}, fmt.Errorf("unknown name %q: expected a group %v or a behavior %v", name, slices.Sorted(maps.Keys(groups)), ListBehaviors())
	}
	number, isPercent := strings.CutSuffix(strings.TrimSpace(value), "%")
	fraction, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if isPercent {
		fraction /= 100
	}
	if err == nil && fraction >= 0 && fraction <= 1 {
		return share{name, behaviors, fraction}, nil
	}
	return share{}, fmt.Errorf("%s has the fraction %q: expected a value from 0 to 1, such as %[1]s=0.1", name, value)
}

// String implements pflag.Value.
func (m *Mix) String() string {
	if len(m.shares) == 0 {
		return "none"
	}
	var fields []string
	for _, current := range m.shares {
		fields = append(fields, fmt.Sprintf("%s=%g", current.name, current.fraction))
	}
	return strings.Join(fields, ",")
}

// Type implements pflag.Value.
func (*Mix) Type() string { return "mix" }

// AssignBehaviors returns the behavior of each misbehaving node by its index.
// The behaviors of a group take turns, so their counts differ by at most 1.
func (m *Mix) AssignBehaviors(nodeCount int, seed uint64) map[int]Behavior {
	random := rand.New(rand.NewPCG(seed, 3))
	indexes, assigned, total := random.Perm(nodeCount), map[int]Behavior{}, 0.0
	for _, current := range m.shares {
		// Rounding the running total keeps small shares from adding up to too many nodes.
		total += current.fraction
		order := random.Perm(len(current.behaviors))
		for turn := 0; len(assigned) < int(math.Round(total*float64(nodeCount))); turn++ {
			assigned[indexes[len(assigned)]] = current.behaviors[order[turn%len(order)]]
		}
	}
	return assigned
}

// FindBehavior returns the behavior that the argv of a node selects.
func FindBehavior(argv []string) Behavior {
	if index := slices.Index(argv, "--"+BehaviorFlag); index >= 0 {
		return Behavior(argv[index+1])
	}
	return Honest
}

// AddFlag binds m to --byzantine.
func (m *Mix) AddFlag(flags *pflag.FlagSet) {
	flags.Var(m, "byzantine", "fractions of the nodes that misbehave, such as forge=0.1,withhold=0.1 or mixed=0.3")
}
