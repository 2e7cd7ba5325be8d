# Real sizes, losing in turn a gateway, the largest operator, and a site with the ledger's leader and a fifth of all other nodes. Then every node restarts.
# From 72 to 90 s nothing happens, which leaves room to cut the power on ledger hosts. The gateways' turns take 2 s each after that.
extends: kestrel-real-size-site.yaml
duration_s: 220
faults:
  gateway: {do: [kill], on: [gateway-2], at_s: 5, for_s: 10}
  operator: {do: [pause], on: [operator-1], at_s: 15, for_s: 10}
  ledgers-restart: {do: [stop], on: [all-ledger], at_s: 58, for_s: 0, in_turn_s: 3}
  gateways-restart: {do: [stop], on: [all-gateway], at_s: 90, for_s: 0, in_turn_s: 2}
  workers-restart: {do: [stop], on: [all-worker], at_s: 90, for_s: 0, in_turn_s: 0.15}
