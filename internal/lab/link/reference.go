package link

import "github.com/nuvola-mesh/nuvola/internal/netsim"

// Reference is the link of the simulator.
var Reference = netsim.Reference
