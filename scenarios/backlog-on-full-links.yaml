# Links are about 60% full. Half of the senders stall together for 2.5 s and then send their backlog, three times.
# The second time, the ledger's leader dies too. The third time, a gateway restarts.
extends: real-size-base.yaml
network: {mtu: 9000}
channels:
  main: {count: 12}
  stalling: {count: 12, bytes: {median: 1500000, sigma: 0.25}, stall_at_s: 10, stall_for_s: 2.5, stall_every_s: 20}
viewers: {count: 0, oldest_share: 0}
links:
  gateways: {on: [all-gateway], up_mbit_s: 250, down_mbit_s: 250, round_trip_ms: 2}
faults:
  leader: {do: [kill], on: [money-leader], at_s: 32, for_s: 5}
  restart: {do: [stop], on: [gateway-1], at_s: 51, for_s: 1}
targets:
  incomplete: null
  lost: {max: 0}
  after: {field: incomplete, max: 0, from_s: 62}
