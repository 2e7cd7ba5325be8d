# Real sizes, losing in turn a gateway, the largest operator and the site with the ledger's leader. Then every gateway restarts.
# From 60 to 75 s nothing happens, which leaves room to cut the power on ledger hosts.
extends: kestrel-real-size-site.yaml
duration_s: 210
faults:
  gateway: {do: [kill], on: [gateway-2], at_s: 5, for_s: 10}
  operator: {do: [pause], on: [operator-1], at_s: 15, for_s: 10}
  gateways-restart: {do: [stop], on: [all-gateway], at_s: 80, for_s: 0, in_turn_s: 2}
