"""The replicated store: a gRPC client for etcd 3.4 and later."""
