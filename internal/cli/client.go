package cli

import "pathmesh.example/pathmesh/client"

// newClient returns a client of the gateway that --socket selects.
func (o *globalOptions) newClient() *client.Client { return client.New(o.socketPath) }
