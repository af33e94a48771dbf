package observe

// IsIntermediate reports whether k is the key of a result that only the observations of its host's adjacent tiles usually read.
func (k Key) IsIntermediate() bool {
	switch k.Stage {
	case resolutionStage, tapStage, tapHoleStage, neighbourStage, agreementStage, repairStage, pairingStage, lossStage:
		return true
	}
	return false
}
