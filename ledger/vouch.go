package ledger

// Vouched returns a copy of a batch whose logged bundles pass for authentic, without a check. There must be a result for each
// bundle. The copy is good only for an execution that is then compared with a sealed header, whose voters checked the signatures.
func (b *Batch) Vouched(results []Result) *Batch {
	batch, bundles := *b, make([]Bundle, len(b.Bundles))
	batch.Bundles = nil
	for i, bundle := range b.Bundles {
		if bundles[i] = *bundle; results[i].Skip == NotSkipped {
			bundles[i].checked, bundles[i].authentic = true, true
		}
		batch.Bundles = append(batch.Bundles, &bundles[i])
	}
	return &batch
}
