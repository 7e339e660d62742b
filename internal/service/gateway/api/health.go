package api

import "github.com/go-json-experiment/json"

// MarshalJSON leaves out the position of a gateway that is learning, which may be before one that it has given.
func (h Health) MarshalJSON() ([]byte, error) {
	type Fields Health
	if h.State != "learning" {
		return json.Marshal(Fields(h))
	}
	return json.Marshal(struct {
		Fields
		Position uint64 `json:"position,omitzero"`
	}{Fields: Fields(h)})
}
