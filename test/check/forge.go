package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// alterations gives the receipt once for each value in it, with that value changed, by the value's path.
func alterations(text []byte) (map[string][]byte, error) {
	var whole map[string]any
	in := json.NewDecoder(bytes.NewReader(text))
	in.UseNumber()
	if err := in.Decode(&whole); err != nil {
		return nil, err
	}
	all := map[string][]byte{}
	var walk func(path string, value any, set func(any))
	walk = func(path string, value any, set func(any)) {
		switch value := value.(type) {
		case map[string]any:
			for _, field := range slices.Sorted(maps.Keys(value)) {
				walk(path+"."+field, value[field], func(v any) { value[field] = v })
			}
		case []any:
			for i := range value {
				walk(fmt.Sprint(path, ".", i), value[i], func(v any) { value[i] = v })
			}
		default:
			set(nudged(value))
			all[strings.TrimPrefix(path, ".")], _ = json.Marshal(whole) // it was decoded from JSON
			set(value)
		}
	}
	walk("", whole, nil)
	return all, nil
}

// nudged takes one from a number, or makes 0 into 1, and changes a text's last digit.
func nudged(value any) any {
	if number, ok := value.(json.Number); ok {
		if n, _ := strconv.ParseUint(number.String(), 10, 64); n > 0 {
			return n - 1
		}
		return 1
	}
	text := fmt.Sprint(value)
	if rest, zero := strings.CutSuffix(text, "0"); zero {
		return rest + "1"
	}
	return text[:max(0, len(text)-1)] + "0"
}

// rehailed adds a nonce to the header's hailed ones, which JSON leaves out if there are none.
func rehailed(text []byte) []byte {
	nonce := strings.Repeat("5a", 16)
	if field := []byte(`"hailed":"`); bytes.Contains(text, field) {
		return bytes.Replace(text, field, append(field, nonce...), 1)
	}
	return bytes.Replace(text, []byte(`"header":{`), []byte(`"header":{"hailed":"`+nonce+`",`), 1)
}

func forge(text []byte, field string) ([]byte, error) {
	var r receipt
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, err
	}
	another := func(s *string, a, b string) {
		if *s == a {
			a = b
		}
		*s = a
	}
	switch payer := processorOf(r.Transfer.From); field {
	case "key":
		another(&r.Transfer.Key, "1", "2")
	case "from":
		another(&r.Transfer.From, fmt.Sprint(payer, ":0"), fmt.Sprint(payer, ":2"))
	case "to":
		another(&r.Transfer.To, "0:0", "1:0")
	case "amount":
		another(&r.Transfer.Amount, "1", "2")
	case "position":
		r.Position++
	case "outcome":
		another(&r.Outcome, "posted", "insufficient_funds")
	case "hailed":
		return rehailed(text), nil
	case "field":
		return append([]byte(`{"note":"paid",`), text[1:]...), nil
	case "outcome in front": // readers differ on which of two copies they take
		return append([]byte(`{"outcome":"overflow",`), text[1:]...), nil
	}
	return json.Marshal(r)
}
