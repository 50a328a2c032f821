package serializability

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// graph has an edge from each node to those that follow it in every valid serial order. Its first nodes are the
// transactions. The others are instants, through which n transactions precede m others with n+m edges instead of n*m.
type graph struct {
	transactionCount, nodeCount int
	edges                       []edge
	// labels has the keys of the edges. The first is for real time.
	labels []string
}

// edge belongs to the last label that was added before it. The flags describe the transactions at its ends.
type edge struct {
	from, to, label      int32
	isFromRead, isToRead bool
}

// initialize adds the transactions, and an order from each to all that have started after its end.
func (g *graph) initialize(transactions []Transaction) {
	*g = graph{transactionCount: len(transactions), nodeCount: len(transactions), labels: []string{""}}
	var ended []int
	for index := range transactions {
		if !transactions[index].IsUnknown {
			ended = append(ended, index)
		}
	}
	slices.SortFunc(ended, func(a, b int) int { return cmp.Compare(transactions[a].EndTime, transactions[b].EndTime) })
	firstInstant := g.addInstants(len(ended))
	for rank, index := range ended {
		g.addEdge(index, firstInstant+rank)
		if rank > 0 {
			g.addEdge(firstInstant+rank-1, firstInstant+rank)
		}
	}
	for index := range transactions {
		startTime := transactions[index].StartTime
		if count := sort.Search(len(ended), func(rank int) bool { return transactions[ended[rank]].EndTime >= startTime }); count > 0 {
			g.addEdge(firstInstant+count-1, index)
		}
	}
}

// addInstants returns the first of count new nodes.
func (g *graph) addInstants(count int) int {
	g.nodeCount += count
	return g.nodeCount - count
}

func (g *graph) addEdge(from, to int) { g.addReadEdge(from, to, false, false) }

func (g *graph) addReadEdge(from, to int, isFromRead, isToRead bool) {
	g.edges = append(g.edges, edge{int32(from), int32(to), int32(len(g.labels) - 1), isFromRead, isToRead})
}

func (g *graph) isTransaction(node int32) bool { return int(node) < g.transactionCount }

// stateChain is two instants for each state of a key or list: an entry before its writer, and an exit after its readers.
type stateChain struct {
	graph                 *graph
	firstNode, stateCount int
}

// addChain orders stateCount states, and labels the edges that follow with name.
func (g *graph) addChain(name string, stateCount int) stateChain {
	g.labels = append(g.labels, name)
	chain := stateChain{g, g.addInstants(2 * stateCount), stateCount}
	for node := chain.firstNode + 1; node < g.nodeCount; node++ {
		g.addEdge(node-1, node)
	}
	return chain
}

func (c stateChain) getEntry(state int) int { return c.firstNode + 2*state }
func (c stateChain) getExit(state int) int  { return c.firstNode + 2*state + 1 }

// addBetween puts a transaction after the states before firstState, and before those from lastState on.
func (c stateChain) addBetween(transaction, firstState, lastState int, isRead bool) {
	if firstState > 0 {
		c.graph.addReadEdge(c.getExit(firstState-1), transaction, false, isRead)
	}
	if lastState < c.stateCount {
		c.graph.addReadEdge(transaction, c.getEntry(lastState), isRead, false)
	}
}

// findCycle returns the transactions of a cycle in order, with a description, or nil.
func (g *graph) findCycle() (indexes []int, description string) {
	offsets := g.sortEdges()
	inDegrees := g.removeAcyclicNodes(offsets)
	// Each remaining node has a remaining predecessor, so a walk through those ends in a cycle.
	predecessors, node := make([]int32, g.nodeCount), int32(-1)
	for _, e := range g.edges {
		if inDegrees[e.from] > 0 {
			predecessors[e.to], node = e.from, e.to
		}
	}
	if node < 0 {
		return nil, ""
	}
	for range g.nodeCount {
		node = predecessors[node]
	}
	for !g.isTransaction(node) {
		node = predecessors[node]
	}
	return g.describeCycle(g.findShortestCycle(node, offsets))
}

// sortEdges orders the edges by their source. Those of a node start at its offset.
func (g *graph) sortEdges() (offsets []int32) {
	offsets = make([]int32, g.nodeCount+1)
	for _, e := range g.edges {
		offsets[e.from]++
	}
	for node := range g.nodeCount {
		offsets[node+1] += offsets[node]
	}
	sorted := make([]edge, len(g.edges))
	for _, e := range g.edges {
		offsets[e.from]--
		sorted[offsets[e.from]] = e
	}
	g.edges = sorted
	return offsets
}

// removeAcyclicNodes is a topological sort. It returns a positive degree for each node that is on a cycle or follows one.
func (g *graph) removeAcyclicNodes(offsets []int32) (inDegrees []int32) {
	inDegrees = make([]int32, g.nodeCount)
	for _, e := range g.edges {
		inDegrees[e.to]++
	}
	var sources []int32
	for node, inDegree := range inDegrees {
		if inDegree == 0 {
			sources = append(sources, int32(node))
		}
	}
	for index := 0; index < len(sources); index++ {
		for _, e := range g.edges[offsets[sources[index]]:offsets[sources[index]+1]] {
			inDegrees[e.to]--
			if inDegrees[e.to] == 0 {
				sources = append(sources, e.to)
			}
		}
	}
	return inDegrees
}

// findShortestCycle returns the edges of the cycle through start that has the fewest transactions.
func (g *graph) findShortestCycle(start int32, offsets []int32) (cycle []edge) {
	arrivals := make([]*edge, g.nodeCount)
	for level := []int32{start}; arrivals[start] == nil; {
		var nextLevel []int32
		for index := 0; index < len(level); index++ {
			for edgeIndex := offsets[level[index]]; edgeIndex < offsets[level[index]+1]; edgeIndex++ {
				switch e := &g.edges[edgeIndex]; {
				case arrivals[e.to] != nil:
				case g.isTransaction(e.to):
					arrivals[e.to], nextLevel = e, append(nextLevel, e.to)
				default:
					arrivals[e.to], level = e, append(level, e.to)
				}
			}
		}
		level = nextLevel
	}
	for node := start; len(cycle) == 0 || node != start; node = arrivals[node].from {
		cycle = append(cycle, *arrivals[node])
	}
	slices.Reverse(cycle)
	return cycle
}

// describeCycle names each dependency between two transactions, such as "write-read".
func (g *graph) describeCycle(cycle []edge) (indexes []int, description string) {
	roleNames := map[bool]string{false: "write", true: "read"}
	var text strings.Builder
	var first edge
	fmt.Fprintf(&text, "T%d", cycle[0].from)
	for _, e := range cycle {
		if g.isTransaction(e.from) {
			first, indexes = e, append(indexes, int(e.from))
		}
		switch {
		case !g.isTransaction(e.to):
		case e.label == 0:
			fmt.Fprintf(&text, " -(real time)-> T%d", e.to)
		default:
			fmt.Fprintf(&text, " -(%s-%s %q)-> T%d", roleNames[first.isFromRead], roleNames[e.isToRead], g.labels[e.label], e.to)
		}
	}
	return indexes, text.String()
}
