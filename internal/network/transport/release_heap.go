package transport

// releaseHeap is a binary min-heap by due time. Unlike container/heap, it does
// not allocate for each element.
type releaseHeap []release

func (h *releaseHeap) add(r release) {
	*h = append(*h, r)
	elements := *h
	for index := len(elements) - 1; index > 0; {
		parent := (index - 1) / 2
		if elements[parent].due <= elements[index].due {
			return
		}
		elements[parent], elements[index] = elements[index], elements[parent]
		index = parent
	}
}

func (h *releaseHeap) removeEarliest() release {
	elements, last := *h, len(*h)-1
	earliest := elements[0]
	elements[0] = elements[last]
	elements[last] = release{}
	*h = elements[:last]
	for index, child := 0, 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && elements[child+1].due < elements[child].due {
			child++
		}
		if elements[index].due <= elements[child].due {
			break
		}
		elements[index], elements[child] = elements[child], elements[index]
	}
	return earliest
}
