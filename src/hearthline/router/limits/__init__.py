"""The limits of tenants, projects and keys, for the whole fleet. See journal/fleet-limits.md.

| Role        | Router                                      | Class          |
|-------------|---------------------------------------------|----------------|
| Entry       | The one that has the client's connection    | `TenantLimits` |
| Holder      | One in each metro, by the tenant's name     | `LeaseHolder`  |
| Coordinator | One in the fleet, by the tenant's name      | `Coordinator`  |

A request waits only for the holder, which decides from its leases and renews them afterwards.
One that its lease would refuse below the limit waits briefly for the next.
`hearthline.budget` divides each router's own resources.
"""
