"""The replicated store: a client for the JSON gateway of etcd 3.4 and later."""
