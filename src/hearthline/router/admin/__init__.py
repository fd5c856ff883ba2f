"""The operator's HTTP port. docs/openapi/admin.yaml describes its routes.

The port refuses cross-origin requests, and on loopback any `Host` other than `localhost` or a
loopback address.
"""
