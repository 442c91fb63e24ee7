# A small cluster with traffic and no events, for the operator commands.
name: operator
extends: processes.yaml
events: []
