package collector

// HasCopiedWatermarks is ingest.Service.HasCopiedWatermarks.
func (n *Node) HasCopiedWatermarks() bool { return n.ingest.HasCopiedWatermarks() }
