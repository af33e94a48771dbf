package observe

// IsObservation reports whether k is the key of an observation. With a delta, that reads only the window of its tile.
func (k Key) IsObservation() bool { return k.Stage == observationStage && k.Part != outlinePart }
