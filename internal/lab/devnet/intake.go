package devnet

import (
	"bytes"
	"context"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Intake is what a validator has taken in since it started, in bytes.
type Intake struct {
	Started  float64           // in Unix seconds
	Sealed   uint64            // of bundles
	Messages map[string]uint64 // by kind
}

// Intakes reads many validators' metrics at once. The intake of one that does not answer is nil.
func Intakes(ctx context.Context, validators []Validator) []*Intake {
	intakes := make([]*Intake, len(validators))
	_ = each(len(validators), func(i int) error {
		if text, err := get(ctx, strings.TrimSuffix(validators[i].StatusURL, "/status")+"/metrics"); err == nil {
			intakes[i] = parseIntake(text)
		}
		return nil
	})
	return intakes
}

func parseIntake(text []byte) *Intake {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil
	}
	intake := &Intake{Messages: map[string]uint64{}}
	for _, m := range families["process_start_time_seconds"].GetMetric() {
		intake.Started = m.GetGauge().GetValue()
	}
	for _, m := range families["tidewater_sealed_bytes_total"].GetMetric() {
		intake.Sealed = uint64(m.GetCounter().GetValue())
	}
	for _, m := range families["tidewater_message_bytes_total"].GetMetric() {
		if label(m, "direction") == "in" {
			intake.Messages[label(m, "kind")] = uint64(m.GetCounter().GetValue())
		}
	}
	return intake
}

func label(m *dto.Metric, name string) string {
	for _, pair := range m.GetLabel() {
		if pair.GetName() == name {
			return pair.GetValue()
		}
	}
	return ""
}
