package localcluster

// GetExecutable returns the binary with which this handle launches nodes.
func (c *Cluster) GetExecutable() string { return c.executable }

// SetExecutable selects the binary for the nodes that this handle launches from now on. No launch may be in progress.
func (c *Cluster) SetExecutable(path string) { c.executable = path }
