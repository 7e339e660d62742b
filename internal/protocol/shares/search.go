package shares

// search returns the last of a shelf's volumes that does not reach far enough, and the first that does. It goes only by those
// that it can read, so either may be nil, and others may lie between them.
func search(shelf Shelf, reaches func(*Volume) bool) (short, enough *Volume) {
	for low, high := uint64(0), shelf.Volumes(); low < high; {
		switch v := probe(shelf, low, high-1); {
		case v == nil:
			return short, enough
		case reaches(v):
			enough, high = v, v.Number
		default:
			short, low = v, v.Number+1
		}
	}
	return short, enough
}

// probe returns the volume in the middle of a range. Failing that, it closes in on the middle and on both ends, so that a long
// gap, as during a repair, costs few reads.
func probe(shelf Shelf, first, last uint64) *Volume {
	middle := first + (last-first)/2
	numbers := []uint64{middle}
	for step := (last - first + 1) / 2; step > 0; {
		step /= 2
		numbers = append(numbers, last-step, first+step, middle+step, middle-step)
	}
	for _, number := range numbers {
		if v, err := shelf.Volume(number); err == nil {
			return v
		}
	}
	return nil
}
