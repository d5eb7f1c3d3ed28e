package history

import (
	"slices"
	"strings"
)

const listSeparator = " "

// AppendElement returns the list with one more element, which must not be empty
// or contain a space. The list of an absent key is empty.
func AppendElement(list, element string) string { return list + listSeparator + element }

func removeLastElement(list string) string {
	return list[:max(0, strings.LastIndex(list, listSeparator))]
}

// listAppend is the net effect of one committed transaction on one list.
type listAppend struct {
	key, before, after string
	writer             *transaction
}

// dependencyChecker builds the serialization graph of the list keys. A list
// names all its predecessors, so the version order needs no timestamps.
type dependencyChecker struct {
	*checker
	graph *graph
	// listKeys holds the sorted key indexes of the lists.
	listKeys []int
	// authors maps a list to the transaction that wrote it, and successors to the
	// transaction that extended it.
	authors, successors map[keyValue]*transaction
	// firstTreeVertex is the offset of a segment tree of auxiliary vertices over
	// listKeys. Each leaf has an edge to the creator of its list, so a scan needs
	// only a logarithmic number of edges to precede all lists that it did not see.
	firstTreeVertex int
}

// checkDependencies requires the graph of write-write, write-read and read-write
// dependencies to be acyclic. An aborted transaction takes part as a reader.
func (c *checker) checkDependencies() {
	d := &dependencyChecker{checker: c, authors: map[keyValue]*transaction{}, successors: map[keyValue]*transaction{}}
	for _, t := range c.transactions {
		for key, operation := range t.walkOperations() {
			if operation.Type == OperationAppend {
				d.listKeys = append(d.listKeys, key)
			}
		}
	}
	if len(d.listKeys) == 0 {
		return
	}
	slices.Sort(d.listKeys)
	d.listKeys = slices.Compact(d.listKeys)
	d.firstTreeVertex = c.transactions[len(c.transactions)-1].index + 1
	d.graph = newGraph(d.firstTreeVertex + 2*len(d.listKeys))
	d.addWriteEdges()
	d.addTreeEdges()
	for _, t := range c.transactions {
		for read, known := range c.walkReads(t) {
			d.addReadEdges(t, read, known)
		}
	}
	for _, cycle := range d.graph.findCycles(d.firstTreeVertex) {
		position, _ := slices.BinarySearchFunc(c.transactions, cycle[0], func(t *transaction, index int) int { return t.index - index })
		c.addViolation(KindDependency, c.transactions[position], "each of transactions=%v must precede the next, and the last the first", cycle)
	}
}

func (d *dependencyChecker) addWriteEdges() {
	var appends []listAppend
	for _, t := range d.writers {
		firstOwn := len(appends)
		for _, operation := range t.Operations {
			if operation.Type != OperationAppend {
				continue
			}
			own := appends[firstOwn:]
			if position := slices.IndexFunc(own, func(a listAppend) bool { return a.key == operation.Key }); position >= 0 {
				own[position].after = operation.Value
				continue
			}
			appends = append(appends, listAppend{operation.Key, removeLastElement(operation.Value), operation.Value, t})
		}
	}
	for _, a := range appends {
		if other := d.successors[keyValue{a.key, a.before}]; other != nil {
			d.addViolation(KindDependency, a.writer, "lost update: transaction=%d also extended key=%q from list=%.80q", other.index, a.key, a.before)
		}
		d.authors[keyValue{a.key, a.after}] = a.writer
		d.successors[keyValue{a.key, a.before}] = a.writer
	}
	for _, a := range appends {
		d.addObservation(a.writer, keyValue{a.key, a.before})
	}
}

// addObservation orders t after the author of the list and before its successor.
func (d *dependencyChecker) addObservation(t *transaction, list keyValue) {
	if author := d.authors[list]; author != nil {
		d.graph.addEdge(author.index, t.index)
	} else if list.value != "" {
		d.addViolation(KindDependency, t, "saw key=%q with list=%.80q, which no transaction committed", list.key, list.value)
	}
	if successor := d.successors[list]; successor != nil {
		d.graph.addEdge(t.index, successor.index)
	}
}

func (d *dependencyChecker) addTreeEdges() {
	leafCount := len(d.listKeys)
	for node := 2; node < 2*leafCount; node++ {
		d.graph.addEdge(d.firstTreeVertex+node/2, d.firstTreeVertex+node)
	}
	for position, key := range d.listKeys {
		if creator := d.successors[keyValue{key: d.keys.sorted[key]}]; creator != nil {
			d.graph.addEdge(d.firstTreeVertex+leafCount+position, creator.index)
		}
	}
}

func (d *dependencyChecker) addReadEdges(t *transaction, read indexedRead, known *keySet) {
	var seenPositions []int
	for index, row := range read.Rows {
		key := read.rowKeys[index]
		position, isList := slices.BinarySearch(d.listKeys, key)
		if !isList {
			continue
		}
		seenPositions = append(seenPositions, position)
		if !known.containsKey(key) {
			d.addObservation(t, keyValue{row.Key, row.Value})
		}
	}
	if read.Scan == nil {
		return
	}
	covered := d.keys.findScanInterval(read)
	first, _ := slices.BinarySearch(d.listKeys, covered.first)
	end, _ := slices.BinarySearch(d.listKeys, covered.end)
	slices.Sort(seenPositions)
	for _, position := range append(seenPositions, end) {
		d.addAbsenceEdges(t, first, min(position, end))
		first = max(first, position+1)
	}
}

// addAbsenceEdges orders t before the creators of listKeys[first:end].
func (d *dependencyChecker) addAbsenceEdges(t *transaction, first, end int) {
	leafCount := len(d.listKeys)
	for first, end = first+leafCount, end+leafCount; first < end; first, end = (first+1)/2, end/2 {
		if first%2 == 1 {
			d.graph.addEdge(t.index, d.firstTreeVertex+first)
		}
		if end%2 == 1 {
			d.graph.addEdge(t.index, d.firstTreeVertex+end-1)
		}
	}
}
