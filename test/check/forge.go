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
// Under the empty path it is written out in the same way, with nothing changed.
func alterations(text []byte) (map[string][]byte, error) {
	whole, err := decodeAny(text)
	if err != nil {
		return nil, err
	}
	all := map[string][]byte{}
	all[""], _ = json.Marshal(whole) // it was decoded from JSON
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

func decodeAny(text []byte) (whole map[string]any, err error) {
	in := json.NewDecoder(bytes.NewReader(text))
	in.UseNumber()
	err = in.Decode(&whole)
	return whole, err
}

// nudged takes one from a number, or makes 0 into 1, and changes a text's last digit. What it gives stays well formed.
func nudged(value any) any {
	if truth, ok := value.(bool); ok {
		return !truth
	}
	if number, ok := value.(json.Number); ok {
		if n, _ := strconv.ParseUint(number.String(), 10, 64); n > 0 {
			return n - 1
		}
		return 1
	}
	text := fmt.Sprint(value)
	if instant(text) != 0 {
		return stamp(instant(text) + 1)
	}
	if other := otherWord[text]; other != "" {
		return other
	}
	if rest, zero := strings.CutSuffix(text, "0"); zero {
		return rest + "1"
	}
	return text[:max(0, len(text)-1)] + "0"
}

var otherWord = map[string]string{
	"posted": "insufficient_funds", "held": "posted", "released": "posted", "lapsed": "released", "expired": "posted",
	"insufficient_funds": "posted", "unknown_account": "posted", "linked_failed": "posted", "account_frozen": "posted",
	"unknown_hold": "posted", "accept": "refuse", "refuse": "accept", "lapse": "refuse", "attest": "freeze",
	"freeze": "unfreeze", "unfreeze": "freeze",
}

// rehailed adds a nonce to the header's hailed ones, which JSON leaves out if there are none.
func rehailed(text []byte) []byte {
	nonce := strings.Repeat("5a", 16)
	if field := []byte(`"hailed":"`); bytes.Contains(text, field) {
		return bytes.Replace(text, field, append(field, nonce...), 1)
	}
	return bytes.Replace(text, []byte(`"header":{`), []byte(`"header":{"hailed":"`+nonce+`",`), 1)
}

// forge changes one field in plain sight, or adds one, and leaves all the others as they are.
func forge(text []byte, field string) ([]byte, error) {
	switch field {
	case "hailed":
		return rehailed(text), nil
	case "field":
		return append([]byte(`{"note":"paid",`), text[1:]...), nil
	case "outcome in front": // readers differ on which of two copies they take
		return append([]byte(`{"outcome":"overflow",`), text[1:]...), nil
	}
	altered, err := alterations(text)
	for _, path := range []string{field, "transfer." + field, "entry." + field, "resolved." + field} {
		if altered[path] != nil {
			return altered[path], nil
		}
	}
	return altered["position"], err // this kind of entry has no such field
}
