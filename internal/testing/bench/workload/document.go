package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"
)

// DocumentFormat selects the documents of the Edits workload.
type DocumentFormat string

const (
	// JSONPolicies have the rules of the other workloads. An edit replaces fields of rules.
	JSONPolicies DocumentFormat = "json"
	// YAMLRoutes are indented text with comments. An edit also inserts, deletes and moves routes.
	// They test whether a result for JSONPolicies carries over, so do not tune the product to them.
	YAMLRoutes DocumentFormat = "yaml"
)

const (
	// maxChangesPerEdit bounds the number of changes in one write, which is uniform from 1.
	maxChangesPerEdit = 20
	// meanRuleSize and meanRouteSize are the mean sizes of an encoded element, in bytes.
	meanRuleSize, meanRouteSize = 176, 247
	// yamlPrefix has the length of valuePrefix.
	yamlPrefix = "# revision 0x"
)

// element is a rule or a route. Each byte of fields selects the content of one field.
type element struct {
	id      [2]uint64
	fields  uint64
	service uint64
}

func drawElement(random *rand.PCG) element {
	fields := random.Uint64()
	return element{fields: fields, id: [2]uint64{random.Uint64(), random.Uint64()}, service: random.Uint64() % serviceCount}
}

// changeField replaces one of the element's six fields. The new content may equal the old one.
func (e *element) changeField(random *rand.PCG) {
	bits := random.Uint64()
	if field := bits >> 32 % 6; field == 0 {
		e.service = bits % serviceCount
	} else {
		e.fields ^= (1 + bits%255) << (8 * field)
	}
}

func (e element) chooseOption(field int, options []string) string {
	return options[uint8(e.fields>>(8*field))%uint8(len(options))]
}

// generateDocument overwrites buffer with the value of the write with history[0]. The last ID of history is that of the
// write that created the document, and each other one edited the version of the ID after it.
func (d Dataset) generateDocument(buffer []byte, history []uint32) []byte {
	elementSize := meanRuleSize
	if d.Edits == YAMLRoutes {
		elementSize = meanRouteSize
	}
	var random rand.PCG
	elements := make([]element, 0, 128)
	for _, writeID := range slices.Backward(history) {
		random.Seed(d.Seed, mixBits(uint64(writeID)))
		if len(elements) == 0 {
			for range max(1, d.ValueSize/elementSize) {
				elements = append(elements, drawElement(&random))
			}
			continue
		}
		for range 1 + random.Uint64()%maxChangesPerEdit {
			elements = d.changeDocument(elements, &random)
		}
	}
	value := slices.Grow(buffer[:0], len(elements)*(elementSize+8)+maxRuleSize)
	if d.Edits == YAMLRoutes {
		return appendRoutes(appendHex(append(value, yamlPrefix...), uint64(history[0]), 4), elements)
	}
	value = append(appendHex(append(value, valuePrefix...), uint64(history[0]), 4), `","rules":[`...)
	for _, rule := range elements {
		value = append(rule.appendRule(value), ',')
	}
	return append(value[:len(value)-1], `]}`...)
}

// changeDocument makes one change. In YAMLRoutes, one in 16 each is an insertion, a deletion and a move.
func (d Dataset) changeDocument(elements []element, random *rand.PCG) []element {
	bits := random.Uint64()
	index := int(bits >> 32 % uint64(len(elements)))
	switch kind := bits % 16; {
	case d.Edits != YAMLRoutes || kind > 2 || len(elements) == 1:
		elements[index].changeField(random)
		return elements
	case kind == 0:
		return slices.Insert(elements, index, drawElement(random))
	case kind == 1:
		return slices.Delete(elements, index, index+1)
	default:
		moved := elements[index]
		return slices.Insert(slices.Delete(elements, index, index+1), int(random.Uint64()%uint64(len(elements))), moved)
	}
}

var routeComments = []string{
	"", "", "  # Reviewed by the owning team.\n", "  # Remove once the migration has finished.\n",
	"  # Raised after the last incident; ask the on-call engineer before lowering it.\n",
}

func appendRoutes(value []byte, routes []element) []byte {
	value = append(value, "\napiVersion: routing.dosmark.example/v1\nkind: RouteTable\nroutes:\n"...)
	for _, route := range routes {
		value = append(value, route.chooseOption(1, routeComments)...)
		value = appendHex(append(value, "  - name: route-"...), route.id[0], 5)
		value = append(append(value, "\n    match:\n      prefix: /api/"...), route.chooseOption(4, resources)...)
		value = append(append(value, "\n      methods: ["...), route.chooseOption(3, methods)...)
		value = append(value, "]\n    backends:\n"...)
		for backend := range 1 + route.id[1]%2 {
			value = strconv.AppendUint(append(value, "      - host: service-"...), route.service+backend, 10)
			value = append(append(value, '.'), route.chooseOption(2, namespaces)...)
			value = strconv.AppendUint(append(value, ".svc\n        port: "...), 8000+route.id[1]>>(16*backend+8)%1000, 10)
			value = append(value, '\n')
		}
		value = strconv.AppendUint(append(value, "    timeout: "...), 50*(1+route.fields>>40&0xff), 10)
		value = append(value, "ms\n"...)
	}
	return value
}
