"""The replica supervisor, which decides every start of an etcd member."""
